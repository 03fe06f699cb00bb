package io.lodestar.flink.source;

import java.util.List;

/** The checkpoint of the enumerator. Assigned splits are in their readers' checkpoints. */
public record EnumeratorState(boolean planned, List<BucketSplit> unassignedSplits) {}
