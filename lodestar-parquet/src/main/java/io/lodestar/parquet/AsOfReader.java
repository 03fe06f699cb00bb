package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.row.Projection;
import io.lodestar.core.schema.Schema;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of some buckets as of their end offsets, without merging by key. The first pass
 * collects the {@code _previous_offset} of every change since the base. The second returns the rows
 * of the base and the changes that were not named, with filter and projection pushed down.
 *
 * <p>It works in rounds that fit its memory: several small buckets, or a window of the versions of
 * a large one. After a failure, both passes continue where they were under a new plan. After an
 * exception from {@link #next} the reader must be closed.
 */
public final class AsOfReader implements RowCursor {
  private static final int MAX_PLAN_BUCKET_COUNT = 1024;

  private final FileOpener opener;
  private final RowSelection selection;
  private final ScanSource source;
  private final ScanMemory memory;

  /** In request order. A finished bucket is removed at the end of its round. */
  private final Int2ObjectLinkedOpenHashMap<BucketProgress> buckets =
      new Int2ObjectLinkedOpenHashMap<>();

  /** The plan for the first of {@link #buckets}. */
  private List<BucketHistory> plan = List.of();

  /** The prefix of {@link #plan} that is in the current or last round. */
  private List<BucketHistory> roundHistories = List.of();

  private @Nullable FooterCache footers;
  private @Nullable ScanRound round;
  private @Nullable RowCursor rows;
  private @Nullable BucketProgress rowBucket;
  private boolean hasProgressed;
  private long roundStartPosition;

  /** Reads all columns and rows of buckets whose files reach their end offsets. */
  public AsOfReader(FileOpener opener, Schema schema, List<BucketHistory> histories) {
    this(
        opener,
        RowSelection.selectAll(schema),
        histories.stream().map(BucketHistory::getAllRows).toList(),
        ScanSource.ofHistories(histories),
        ScanMemory.DEFAULT);
  }

  /** Creates a reader of {@code ranges}, which have at most one element for each bucket. */
  public AsOfReader(
      FileOpener opener,
      RowSelection selection,
      List<VersionRange> ranges,
      ScanSource source,
      ScanMemory memory) {
    this.opener = opener;
    this.selection = selection;
    this.source = source;
    this.memory = memory;
    for (VersionRange range : ranges) {
      checkArgument(
          !buckets.containsKey(range.bucket()), "bucket %s is listed twice", range.bucket());
      if (range.startVersion() < range.endVersion()) {
        buckets.put(range.bucket(), new BucketProgress(range));
      }
    }
  }

  @Override
  public boolean next() throws IOException {
    while (true) {
      try {
        RowCursor cursor = rows;
        if (cursor != null && cursor.next()) {
          recordRow(cursor);
          return true;
        }
        if (round != null) {
          advanceRound(round);
        } else if (buckets.isEmpty()) {
          return false;
        } else {
          beginRound();
        }
      } catch (IOException e) {
        prepareRetry(e);
      }
    }
  }

  /** Returns exactly the rows after the current one, also after an exception. */
  public List<VersionRange> getRemainingRanges() {
    return buckets.values().stream()
        .filter(bucket -> !bucket.isFinished())
        .map(BucketProgress::getRemainingRange)
        .toList();
  }

  @Override
  public Projection getProjection() {
    return requireNonNull(rows).getProjection();
  }

  @Override
  public int getBucket() {
    return requireNonNull(rows).getBucket();
  }

  @Override
  public long getVersion() {
    return requireNonNull(rows).getVersion();
  }

  @Override
  public long getTimestampMicros() {
    return requireNonNull(rows).getTimestampMicros();
  }

  @Override
  public byte[] getArray() {
    return requireNonNull(rows).getArray();
  }

  @Override
  public int getKeyOffset() {
    return requireNonNull(rows).getKeyOffset();
  }

  @Override
  public int getKeyLength() {
    return requireNonNull(rows).getKeyLength();
  }

  @Override
  public int getValueOffset() {
    return requireNonNull(rows).getValueOffset();
  }

  @Override
  public int getValueLength() {
    return requireNonNull(rows).getValueLength();
  }

  @Override
  public void close() throws IOException {
    ScanRound closed = round;
    round = null;
    rows = null;
    if (closed != null) {
      closed.close();
    }
  }

  private void recordRow(RowCursor cursor) {
    if (rowBucket == null || rowBucket.getBucket() != cursor.getBucket()) {
      rowBucket = buckets.get(cursor.getBucket());
    }
    rowBucket.recordExamined(cursor.getVersion() + 1);
  }

  private void beginRound() throws IOException {
    if (plan.isEmpty()) {
      plan =
          source.planHistories(
              buckets.values().stream()
                  .limit(MAX_PLAN_BUCKET_COUNT)
                  .map(BucketProgress::getRemainingRange)
                  .toList());
    }
    long maxBytes = memory.getSupersededBytes();
    long byteCount = 0;
    int bucketCount = 0;
    for (BucketHistory history : plan) {
      long bucketBytes = buckets.get(history.bucket()).computeMaxBytes(history);
      if (bucketCount > 0 && byteCount + bucketBytes > maxBytes) {
        break;
      }
      byteCount += bucketBytes;
      bucketCount++;
    }
    selectRound(plan.subList(0, bucketCount));
    roundHistories.forEach(history -> buckets.get(history.bucket()).openWindow(history, maxBytes));
    roundStartPosition = sumRoundPositions();
    round =
        new ScanRound(
            requireNonNull(footers),
            FetchBudget.forScan(memory),
            selection,
            source,
            roundHistories,
            buckets::get);
    rows = round.collectSuperseded(/* hasFixedWindows= */ byteCount <= maxBytes);
  }

  private void selectRound(List<BucketHistory> histories) {
    Set<Integer> previous = listBuckets(roundHistories);
    Set<Integer> selected = listBuckets(histories);
    // A new plan may have left no capacity for a bucket of the failed round.
    Sets.difference(previous, selected).stream()
        .map(bucket -> buckets.get((int) bucket))
        .filter(Objects::nonNull)
        .forEach(BucketProgress::closeWindow);
    if (footers == null || !previous.containsAll(selected)) {
      footers = new FooterCache(opener, selected::contains, memory.getFooterBytes());
    }
    roundHistories = histories;
  }

  private void advanceRound(ScanRound current) throws IOException {
    rows = current.advanceCursor();
    if (rows != null) {
      return;
    }
    round = null;
    hasProgressed = true;
    for (BucketHistory history : roundHistories) {
      BucketProgress bucket = buckets.get(history.bucket());
      bucket.recordExamined(bucket.getSuperseded().getEndVersion());
      bucket.closeWindow();
    }
    removeFinishedBuckets();
  }

  private void prepareRetry(IOException failure) throws IOException {
    boolean hadProgressed = hasProgressed || sumRoundPositions() != roundStartPosition;
    hasProgressed = false;
    try {
      close();
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    requireNonNull(footers).forgetPendingReads();
    removeFinishedBuckets();
    plan = List.of();
    source.handleFailure(failure, roundHistories, hadProgressed);
  }

  private void removeFinishedBuckets() {
    for (BucketHistory history : roundHistories) {
      if (buckets.get(history.bucket()).isFinished()) {
        buckets.remove(history.bucket());
      }
    }
    plan = plan.stream().filter(history -> buckets.containsKey(history.bucket())).toList();
  }

  /** Returns a number that changes whenever a pass of the round advances. */
  private long sumRoundPositions() {
    return roundHistories.stream()
        .mapToLong(history -> buckets.get(history.bucket()).sumPositions())
        .sum();
  }

  private static Set<Integer> listBuckets(List<BucketHistory> histories) {
    return histories.stream().map(BucketHistory::bucket).collect(Collectors.toSet());
  }
}
