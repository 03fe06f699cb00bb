/** Coordinates a run across processes, and observes and disturbs its servers. */
package io.lodestar.bench.run;
