package io.lodestar.storage.index;

/**
 * Sizes and counters of one shard's index. Counters start at zero when the index is opened.
 *
 * @param dirtyBytes rows in memory that are not durable yet
 * @param cacheBytes memory of the write buffer, the row cache and their hash table
 * @param metadataBytes memory of the engine's block indexes and filters
 * @param diskBytes the size of the engine's files
 * @param missCount lookups that went to the engine
 * @param blockReadCount blocks that the engine read for those lookups
 * @param flushedBytes bytes written by flushes
 * @param mergedBytes bytes written by merges
 */
public record IndexStatistics(
    long dirtyBytes,
    long cacheBytes,
    long metadataBytes,
    long diskBytes,
    long missCount,
    long blockReadCount,
    long flushCount,
    long flushedBytes,
    long mergedBytes) {}
