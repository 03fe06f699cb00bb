package io.lodestar.history.cut;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.plan.RangeIndex;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Moves the restore point of a table that has had transactions back to a cut. Blocks. */
public final class RestoreCuts {
  /** A restore that would lose older changes needs the user's decision. */
  private static final long MAX_LOSS_MICROS = TimeUnit.MINUTES.toMicros(5);

  private static final String OVERRIDE_ADVICE =
      "--ignore-transactions (RestoreOptions.ignoresTransactions) also restores parts of transactions";

  private RestoreCuts() {}

  /**
   * Returns {@code point} at the cut {@code cutId}, or at the newest up to {@code maxTimestamp}.
   *
   * @throws IllegalArgumentException if that cut is missing, has expired, or is much older than
   *     {@code point}
   */
  public static RestorePoint moveToCut(
      HistoryStore histories, RestorePoint point, @Nullable Long cutId, long maxTimestamp) {
    RangeIndex index = point.openIndex(histories);
    Head head = index.getHead();
    UUID logId = requireNonNull(head.cutLogId());
    PublishedCut cut =
        cutId == null
            ? CutSelector.selectCut(histories, logId, List.of(head), maxTimestamp)
            : new CutLog(histories, logId)
                .findCut(cutId)
                .orElseThrow(() -> new IllegalArgumentException("cut " + cutId + " is not stored"));
    long[] cutOffsets = cut.findEndOffsets(head);
    checkArgument(
        cutOffsets != null && head.tiered().contains(cutOffsets),
        "the newest commit of table '%s' does not contain cut %s",
        head.table().name(),
        cut.id());
    // Only the position before the first transaction can be after maxTimestamp.
    long[] endOffsets =
        IntStream.range(0, cutOffsets.length)
            .mapToLong(bucket -> Math.min(cutOffsets[bucket], point.endOffsets()[bucket]))
            .toArray();
    long cutTimestamp = cut.getMaxTimestamp(head);
    checkArgument(
        cutTimestamp == 0 || Arrays.equals(endOffsets, cutOffsets),
        "cut %s of table '%s' has changes after the requested time; use an earlier one",
        cut.id(),
        head.table().name());
    if (!Arrays.equals(endOffsets, point.endOffsets())) {
      checkLoss(index, cut, endOffsets, maxTimestamp);
    }
    return point.withCut(endOffsets, cutTimestamp == 0 ? null : cutTimestamp);
  }

  /** A restored table has the changes of its source, but not its cuts. */
  public static void checkAfterOwnRestore(TableInfo table, long maxTimestamp) {
    String cutTime = table.options().get(TableInfo.RESTORED_CUT_OPTION);
    checkArgument(
        cutTime == null || maxTimestamp >= Timestamps.toMicros(Instant.parse(cutTime)),
        "table '%s' was restored, and has no cut before %s; restore its source %s instead; %s",
        table.name(),
        cutTime,
        table.options().get(TableInfo.RESTORED_OPTION),
        OVERRIDE_ADVICE);
  }

  private static void checkLoss(
      RangeIndex index, PublishedCut cut, long[] endOffsets, long maxTimestamp) {
    Head head = index.getHead();
    String name = head.table().name();
    checkArgument(
        new Frontier(endOffsets, head.tiered().timestamps()).contains(head.earliestOffsets()),
        "retention has removed the last cut of table '%s' before that time; use a later one; %s",
        name,
        OVERRIDE_ADVICE);
    long cutTimestamp = cut.getMaxTimestamp(head);
    long endTimestamp = Math.max(cut.id(), Longs.max(head.tiered().timestamps()));
    // Without a cut, a backup may lack the whole log.
    boolean isRecent =
        (cutTimestamp != 0 || maxTimestamp != Long.MAX_VALUE)
            && !CutLag.omitsChangeBefore(
                index, endOffsets, Math.min(maxTimestamp, endTimestamp) - MAX_LOSS_MICROS);
    if (!isRecent) {
      throw new IllegalArgumentException(
          cutTimestamp == 0
              ? "history has no suitable cut of table '%s'; --as-of restores a state before its first transaction; %s"
                  .formatted(name, OVERRIDE_ADVICE)
              : "the nearest cut of table '%s' lacks more than five minutes of changes; --as-of %s restores it; %s"
                  .formatted(name, Timestamps.toInstant(cutTimestamp), OVERRIDE_ADVICE));
    }
  }
}
