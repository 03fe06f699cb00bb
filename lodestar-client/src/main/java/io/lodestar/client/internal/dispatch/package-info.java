/** Batches writes and lookups per shard, and retries them until their deadlines. */
package io.lodestar.client.internal.dispatch;
