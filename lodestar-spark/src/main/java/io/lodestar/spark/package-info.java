/** Reads Lodestar's Iceberg catalog in Spark; see docs/iceberg.md. */
package io.lodestar.spark;
