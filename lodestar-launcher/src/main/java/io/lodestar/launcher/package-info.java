/** Clusters of server processes on one machine, and the faults that benchmarks and tests inject. */
package io.lodestar.launcher;
