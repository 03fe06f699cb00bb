/** The stages in which a request spends its time. */
package io.lodestar.core.trace;
