/** The source, which reads a table's rows, its changes, or the one and then the other. */
package io.lodestar.flink.source;
