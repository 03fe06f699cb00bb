package io.lodestar.client.internal.history;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.InList;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.KeyMatches;
import io.lodestar.parquet.KeyProbe;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.parquet.RowSelection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Finds where a changelog may have changes of some keys, from its key columns alone. Blocks. */
public final class KeyLocator {
  /** Reading this many changes takes about as long as opening another stream. */
  public static final long MAX_GAP = 250_000;

  private final TableContext table;
  private final RowSelection selection;
  private final Map<Integer, KeyMatches> matches = new TreeMap<>();

  private KeyLocator(TableContext table, RowSelection selection) {
    this.table = table;
    this.selection = selection;
  }

  /**
   * Returns the parts of {@code ranges}, at most one per bucket, outside which no change matches
   * {@code keyFilter}. They include what is not tiered. Fails with {@link LodestarException}.
   */
  public static List<OffsetRange> findRanges(
      Table table, List<InList> keyFilter, List<OffsetRange> ranges) {
    var locator =
        new KeyLocator(getContext(table), new RowSelection(table.getSchema(), null, keyFilter));
    ranges.forEach(
        range ->
            locator.matches.put(
                range.bucket(), new KeyMatches(range.bucket(), range.startOffset(), MAX_GAP)));
    locator.probeRanges(ranges);
    return ranges.stream()
        .flatMap(
            range ->
                locator
                    .getMatches(range)
                    .listRanges(range.startOffset(), range.endOffset())
                    .stream())
        .toList();
  }

  private void probeRanges(List<OffsetRange> ranges) {
    var backoff = new RetryBackoff(table.getClient());
    List<OffsetRange> remaining = listUnprobed(ranges);
    while (!remaining.isEmpty()) {
      List<FileSlice> slices = planSlices(remaining);
      if (slices.isEmpty()) {
        return;
      }
      try {
        KeyProbe.probeSlices(table.getClient().getFileOpener(), slices, selection, matches);
      } catch (IOException e) {
        if (!listUnprobed(ranges).equals(remaining)) {
          backoff.recordProgress();
        }
        HistoryErrors.reportUnreadableFile(table, e);
        if (!HistoryErrors.isRetriable(e) || !backoff.recordFailure()) {
          throw HistoryErrors.convertFailure(table.getInfo(), e);
        }
        backoff.awaitDelay();
      }
      remaining = listUnprobed(ranges);
    }
  }

  /** An expired range has no slices. It stays unprobed, so that its stream reports the failure. */
  private List<FileSlice> planSlices(List<OffsetRange> ranges) {
    ClientContext client = table.getClient();
    var request =
        new HistoryRpcs.PlanRequest(
            HistoryRpcs.TableReference.of(table.getInfo()),
            ranges,
            Math.max(1, HistoryRpcs.MAX_SLICE_COUNT / 2 / ranges.size()));
    HistoryPlan plan = client.await(() -> client.call(HistoryRpcs.PLAN_CHANGES, request));
    table.getDefinition().verifySchema(plan.schema());
    return plan.buckets().stream()
        .flatMap(bucket -> PlanSlices.getChanges(plan, bucket).stream())
        .toList();
  }

  private List<OffsetRange> listUnprobed(List<OffsetRange> ranges) {
    return ranges.stream()
        .map(
            range ->
                new OffsetRange(
                    range.bucket(), getMatches(range).getProbedEndOffset(), range.endOffset()))
        .filter(range -> range.countChanges() > 0)
        .toList();
  }

  private KeyMatches getMatches(OffsetRange range) {
    return requireNonNull(matches.get(range.bucket()));
  }
}
