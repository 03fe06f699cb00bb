/** Changelog and base files: writers, readers and as-of evaluation. */
package io.lodestar.parquet;
