package io.lodestar.core.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.core.metadata.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The epochs that a table's buckets have started after a loss of replicas. Each is published in
 * history before it has a change.
 *
 * @param starts by bucket, oldest first
 */
public record EpochHistory(SortedMap<Integer, List<Start>> starts) {
  public static final EpochHistory EMPTY = new EpochHistory(new TreeMap<>());

  /** From {@code offset} on, {@code epoch} may have other changes than the earlier epochs. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Start(int epoch, long offset) {}

  /** Returns the first epoch that readers of {@code table} can observe. It is never recorded. */
  public static int getFirstEpoch(TableInfo table) {
    return table.options().containsKey(TableInfo.RESTORED_OPTION) ? 1 : 0;
  }

  /** Returns the newest recorded epoch of {@code bucket}, or 0. */
  public int getLastEpoch(int bucket) {
    return listStarts(bucket).stream().mapToInt(Start::epoch).max().orElse(0);
  }

  /** Returns the offset below which all later epochs have the same changes as {@code epoch}. */
  public long getCommonEndOffset(int bucket, int epoch) {
    return listStarts(bucket).stream()
        .filter(start -> start.epoch() > epoch)
        .mapToLong(Start::offset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Adds those of {@code newStarts}, by bucket, that follow their bucket's last epoch. */
  public EpochHistory withStarts(SortedMap<Integer, Start> newStarts) {
    SortedMap<Integer, List<Start>> result = new TreeMap<>(starts);
    newStarts.forEach(
        (bucket, start) -> {
          if (start.epoch() > getLastEpoch(bucket)) {
            List<Start> extended = new ArrayList<>(listStarts(bucket));
            extended.add(start);
            result.put(bucket, extended);
          }
        });
    return new EpochHistory(result);
  }

  private List<Start> listStarts(int bucket) {
    return starts.getOrDefault(bucket, List.of());
  }
}
