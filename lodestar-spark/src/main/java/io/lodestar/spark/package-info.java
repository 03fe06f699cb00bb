/** Reads Lodestar's Iceberg catalog in Spark; see docs/guides/iceberg.md. */
package io.lodestar.spark;
