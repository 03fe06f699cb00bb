/**
 * Copies committed changes from the WAL to Parquet files, and tells replicas what they may delete.
 */
package io.lodestar.server.tiering;
