/** Production nodes and clients in a simulation, with a workload whose results are recorded. */
package io.lodestar.testkit.simulation.cluster;
