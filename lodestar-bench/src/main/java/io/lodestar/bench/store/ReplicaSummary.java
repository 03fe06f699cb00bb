package io.lodestar.bench.store;

/**
 * The index of one replica of a bucket, at the exclusive {@code endOffset}. Replicas with equal
 * rows have an equal {@code digest}.
 */
public record ReplicaSummary(int nodeId, long endOffset, long rowCount, long digest) {}
