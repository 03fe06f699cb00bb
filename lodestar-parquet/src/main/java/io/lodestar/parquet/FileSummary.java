package io.lodestar.parquet;

import java.util.List;

/**
 * What a finished file holds.
 *
 * @param rowGroupOffsets the position of each row group, which Iceberg calls split offsets
 * @param ranges in file order
 */
public record FileSummary(
    long length,
    long rowCount,
    List<Long> rowGroupOffsets,
    List<BucketRange> ranges,
    List<ColumnSummary> columns) {}
