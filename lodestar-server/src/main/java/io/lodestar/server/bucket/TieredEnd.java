package io.lodestar.server.bucket;

/**
 * The end of a bucket's history in a commit that has a marker.
 *
 * @param timestampMicros the timestamp of the change before {@code offset}, or 0
 * @param epoch the newest epoch that history records for the bucket, or 0
 */
public record TieredEnd(long offset, long timestampMicros, int epoch) {}
