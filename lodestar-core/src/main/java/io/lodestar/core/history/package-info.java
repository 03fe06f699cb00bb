/** The calls with which readers locate cold history in the blob store. */
package io.lodestar.core.history;
