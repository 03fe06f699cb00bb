/** Loads CSV, JSON Lines and Parquet files into a table. */
package io.lodestar.cli.load;
