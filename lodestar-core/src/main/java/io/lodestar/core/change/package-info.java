/** The encoding of changes, which the log, streams and history share. */
package io.lodestar.core.change;
