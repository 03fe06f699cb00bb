/** One process of a run: its clients, readers and checkers. */
package io.lodestar.bench.load;
