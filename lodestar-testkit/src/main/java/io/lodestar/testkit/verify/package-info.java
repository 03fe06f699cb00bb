/** The offline checks of a recording. */
package io.lodestar.testkit.verify;
