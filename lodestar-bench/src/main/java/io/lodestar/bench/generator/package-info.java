/** Generates keys, rows and operations without allocating. */
package io.lodestar.bench.generator;
