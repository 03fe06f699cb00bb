/** Compares the indexes, the stream and the history of a bucket at equal offsets. */
package io.lodestar.server.audit;
