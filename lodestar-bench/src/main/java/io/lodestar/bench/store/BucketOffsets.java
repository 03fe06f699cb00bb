package io.lodestar.bench.store;

/** The offsets of one bucket. History holds {@code [earliestOffset, tieredOffset)}. */
public record BucketOffsets(long earliestOffset, long tieredOffset, long endOffset) {}
