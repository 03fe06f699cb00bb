/** Checks acknowledgments, lookups, streams and history against each other, in bounded memory. */
package io.lodestar.bench.check;
