package io.lodestar.testkit.event;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a scan. Without {@code timeMicros} and {@code endOffsets}, it reads the current
 * rows.
 *
 * @param endOffsets exclusive; only these buckets are read
 * @param columns null for all
 * @param filter a conjunction
 * @param owner a bucket key, whose rows are read from the index
 */
public record ScanParameters(
    @Nullable Long timeMicros,
    @Nullable Map<Integer, Long> endOffsets,
    @Nullable List<String> columns,
    List<FilterTerm> filter,
    @Nullable Long owner) {
  public static final ScanParameters CURRENT =
      new ScanParameters(null, null, null, List.of(), null);
}
