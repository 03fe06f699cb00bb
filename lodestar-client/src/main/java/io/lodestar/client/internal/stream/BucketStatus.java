package io.lodestar.client.internal.stream;

/**
 * What a bucket's leader reports.
 *
 * @param endOffset exclusive; it covers every write that was acknowledged before the request
 * @param lastReplacingEpoch the last epoch whose log may differ from earlier ones at any offset
 * @param term the term of the change before {@code endOffset}, or before the requested offset
 */
public record BucketStatus(
    int bucket,
    int leaderId,
    long hotStartOffset,
    long tieredOffset,
    long endOffset,
    int epoch,
    int lastReplacingEpoch,
    int term) {}
