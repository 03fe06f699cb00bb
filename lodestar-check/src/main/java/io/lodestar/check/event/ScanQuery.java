package io.lodestar.check.event;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a scan. Without {@code timeMicros} and {@code endOffsets}, it reads the current
 * rows.
 *
 * @param endOffsets exclusive; only these buckets are read
 * @param minStock a filter
 * @param owner a bucket key, whose rows are read from the index
 */
public record ScanQuery(
    @Nullable Long timeMicros,
    @Nullable Map<Integer, Long> endOffsets,
    @Nullable Long minStock,
    @Nullable Long owner) {
  public static final ScanQuery CURRENT = new ScanQuery(null, null, null, null);
}
