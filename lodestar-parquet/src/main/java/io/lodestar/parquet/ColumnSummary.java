package io.lodestar.parquet;

import org.jspecify.annotations.Nullable;

/**
 * The statistics of one column of a file, as Iceberg defines them. Only columns that are stored as
 * integers have bounds, which are in Iceberg's single-value serialization.
 *
 * @param valueCount the number of values, nulls included
 */
public record ColumnSummary(
    int fieldId,
    long byteCount,
    long valueCount,
    long nullCount,
    byte @Nullable [] lowerBound,
    byte @Nullable [] upperBound) {}
