package io.lodestar.client.internal.stream;

/**
 * What a bucket's leader reports.
 *
 * @param endOffset exclusive; it covers every write that was acknowledged before the request
 */
public record BucketStatus(
    int bucket, int leaderId, long hotStartOffset, long tieredOffset, long endOffset, int epoch) {}
