/** The adapter for Lodestar, and the local cluster of a run. */
package io.lodestar.bench.lodestar;
