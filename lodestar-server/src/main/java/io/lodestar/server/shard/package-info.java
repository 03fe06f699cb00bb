/** One event loop with its log, its index, its buckets and its client connections. */
package io.lodestar.server.shard;
