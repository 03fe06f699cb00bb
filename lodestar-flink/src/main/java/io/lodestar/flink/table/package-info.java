/** The Flink SQL connector {@code lodestar}. */
package io.lodestar.flink.table;
