/** The YAML description of a workload. */
package io.lodestar.bench.workload;
