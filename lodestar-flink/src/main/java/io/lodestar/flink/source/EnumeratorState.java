package io.lodestar.flink.source;

import java.util.List;

/**
 * The checkpoint of the enumerator. Assigned splits are in their readers' checkpoints.
 *
 * @param keyDigest identifies the filter that selected the buckets; empty if all were planned
 */
public record EnumeratorState(
    boolean planned,
    List<BucketSplit> unassignedSplits,
    String keyDigest,
    StateColumns stateColumns) {
  public EnumeratorState(boolean planned, List<BucketSplit> unassignedSplits, String keyDigest) {
    this(planned, unassignedSplits, keyDigest, StateColumns.NONE);
  }
}
