/** The Parquet encodings of one column. Internal to this module. */
package io.lodestar.parquet.column;
