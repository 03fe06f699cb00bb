/** Merges the samples of all processes, applies the limits and writes the report. */
package io.lodestar.bench.report;
