package io.lodestar.server.bucket.transaction;

import io.lodestar.core.admin.ClusterMetadata;

/**
 * How a shard's leaders reach those of other buckets. No method calls a leader before it returns.
 */
public interface TransactionRouter {
  /** Sends {@code message} to the presumed leader of its target, in a frame shared with others. */
  void sendMessage(TransactionMessage message);

  /** Like {@link #sendMessage}, but drops the repetition if the connection is congested. */
  void repeatMessage(TransactionMessage message);

  ClusterMetadata getMetadata();
}
