/** The adapter interface through which the workload runner drives a store. */
package io.lodestar.bench.store;
