package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.PartialHeads;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.TimeSearch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets at which a table's history, which need not belong to this cluster, passes a
 * time.
 *
 * @param source a table's UUID, or a name that one table in the blob store has
 * @param maxTimestamp the greatest timestamp of the changes to restore
 * @param minEndOffsets by bucket, the offsets that the result must reach, or null. The leaders that
 *     gave them have also checked that the time is reliable.
 * @param nowMicros the cluster time, or a lower bound of it
 */
public record FindRestorePointTask(
    String source, long maxTimestamp, long @Nullable [] minEndOffsets, long nowMicros)
    implements MaintenanceTask {
  /** Returns the UUID that {@code source} gives, or null if it is a name. */
  public static @Nullable UUID parseUuid(String source) {
    if (CharMatcher.is('-').countIn(source) == 4) {
      return UUID.fromString(source);
    }
    Column.checkName("table", source);
    return null;
  }

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    Commit commit = findSource(reader.getStore(), source);
    TableInfo table = commit.head().table();
    RangeIndex index =
        RestoreSourceStore.openIndex(reader.getStore().getTable(table.uuid()), commit.head());
    long[] endOffsets = new long[table.bucketCount()];
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      if (minEndOffsets == null && maxTimestamp != Long.MAX_VALUE) {
        checkTimeReliable(index, bucket);
      }
      endOffsets[bucket] = findEndOffset(index, bucket);
      long minEndOffset = minEndOffsets == null ? 0 : minEndOffsets[bucket];
      checkState(
          endOffsets[bucket] >= minEndOffset,
          "the copy of bucket %s would end at offset %s; its leader reported %s",
          bucket,
          endOffsets[bucket],
          minEndOffset);
    }
    long[] tieredOffsets = commit.head().tiered().offsets();
    boolean hasLaterChanges =
        IntStream.range(0, endOffsets.length)
            .allMatch(bucket -> endOffsets[bucket] < tieredOffsets[bucket]);
    return new Result(
        List.of(),
        List.of(),
        new RestorePoint(
            table,
            commit.headName(),
            endOffsets,
            hasLaterChanges,
            /* skipsOldHistory= */ false,
            commit.head().cutLogId() != null,
            /* cutTimestamp= */ null));
  }

  /** Returns the newest commit of the table with the UUID or the name {@code source}. Blocks. */
  public static Commit findSource(HistoryStore store, String source) {
    UUID sourceUuid = parseUuid(source);
    List<UUID> uuids = sourceUuid != null ? List.of(sourceUuid) : store.findTables(source);
    List<Commit> candidates = new ArrayList<>();
    for (UUID uuid : uuids) {
      // The reader's cached marker may precede a purge, or markers that another cluster collected.
      TableStore table = store.getTable(uuid);
      long sequence = store.isUnregistered(uuid) ? 0 : table.findLatestSequence();
      if (sequence > 0) {
        String headName = table.readMarker(sequence).head();
        candidates.add(new Commit(headName, table.readHead(headName)));
      }
    }
    candidates.removeIf(
        candidate -> PartialHeads.isPartial(candidate.head(), sourceUuid == null ? source : null));
    checkArgument(
        !candidates.isEmpty(), "%s has no history of a table '%s'", store.getBlobStore(), source);
    checkArgument(
        candidates.size() == 1,
        "several tables are named '%s'; give the UUID of one of them as the source (--from): %s",
        source,
        Lists.transform(candidates, candidate -> describeCandidate(candidate.head())));
    return candidates.getFirst();
  }

  private void checkTimeReliable(RangeIndex index, int bucket) {
    Frontier tiered = index.getHead().tiered();
    UnreliableTimes times = tiered.getLog(bucket).unreliableTimes();
    UnreliableTimes.Range regression = times.regression();
    // The leader may not have tiered anything since it noticed future timestamps.
    long noticedMicros =
        regression == null ? nowMicros : Math.min(nowMicros, regression.endMicros());
    if (tiered.timestamps()[bucket] > noticedMicros + ClockRpcs.MAX_SKEW_MICROS) {
      times =
          times.withRegression(
              new UnreliableTimes.Range(
                  index.findFloorTimestamp(bucket, noticedMicros), noticedMicros));
    }
    Optional<UnreliableTimes.Range> range = times.findRange(maxTimestamp);
    if (range.isPresent()) {
      throw new IllegalArgumentException(range.get().describeRefusal(bucket, maxTimestamp));
    }
  }

  private long findEndOffset(RangeIndex index, int bucket) throws IOException {
    Frontier tiered = index.getHead().tiered();
    if (tiered.offsets()[bucket] == 0 || tiered.timestamps()[bucket] <= maxTimestamp) {
      return tiered.offsets()[bucket];
    }
    Base earliestBase = index.findEarliestBase(bucket);
    if (earliestBase != null && earliestBase.timestamp() > maxTimestamp) {
      throw new IllegalArgumentException(
          String.format(
              "retention has removed the history of bucket %d before %s",
              bucket, Timestamps.toInstant(earliestBase.timestamp())));
    }
    FileRange range = requireNonNull(index.findEntryByTime(bucket, maxTimestamp + 1)).range();
    if (range.minTimestamp() > maxTimestamp) {
      return range.startOffset();
    }
    var offsets = new OffsetRange(bucket, range.startOffset(), range.endOffset());
    return TimeSearch.findOffset(
        index.createOpener(), index.findSlices(offsets).getFirst(), maxTimestamp + 1);
  }

  private static String describeCandidate(Head head) {
    long lastTimestamp = Arrays.stream(head.tiered().timestamps()).max().orElse(0);
    return head.table().uuid()
        + (lastTimestamp == 0
            ? " (no changes)"
            : " (last change " + Timestamps.toInstant(lastTimestamp) + ")");
  }
}
