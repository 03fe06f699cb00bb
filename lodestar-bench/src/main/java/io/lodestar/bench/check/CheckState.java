package io.lodestar.bench.check;

import java.util.Map;

/**
 * What one process recorded about one table, for the comparison across processes. The arrays are
 * indexed by bucket and window.
 *
 * @param acknowledged the sums of {@link WriteLedger} over the process's acknowledgments
 * @param streamed the same sums over the stream; empty if the process did not verify the stream
 * @param unknownWrites the digests of the writes whose outcome is unknown
 * @param projections per projection, the digest of each window that a reader completed, else 0
 */
public record CheckState(
    long[][] acknowledged,
    long[][] streamed,
    long[] unknownWrites,
    Map<String, long[][]> projections) {}
