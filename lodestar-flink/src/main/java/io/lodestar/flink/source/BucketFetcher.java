package io.lodestar.flink.source;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.client.Table;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.flink.RowDataCodec;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TableConnection;
import io.lodestar.flink.source.FetchedBatch.Element;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.flink.connector.base.source.reader.splitreader.SplitReader;
import org.apache.flink.connector.base.source.reader.splitreader.SplitsAddition;
import org.apache.flink.connector.base.source.reader.splitreader.SplitsChange;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Reads a subtask's buckets on its fetcher thread: first what remains of their snapshots, then all
 * of their changes through one stream.
 */
final class BucketFetcher implements SplitReader<Element, BucketSplit> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_BATCH_ROW_COUNT = 1024;

  /** Bounds a scan's memory, which grows with its buckets. */
  private static final int MAX_SCAN_BUCKET_COUNT = 32;

  private final TableConnection connection;
  private final RowDataCodec codec;
  private final boolean followsChanges;
  private final Deque<BucketSplit> waitingSplits = new ArrayDeque<>();
  private final List<BucketSplit> scannedSplits = new ArrayList<>();

  /** The next offsets of the buckets past their snapshot, as of the opening of the stream. */
  private final Map<Integer, Long> streamPositions = new TreeMap<>();

  private @Nullable ScanReader scan;
  private @Nullable ChangeStream stream;

  BucketFetcher(TableBinding binding, boolean followsChanges) {
    connection = binding.connect();
    codec = connection.codec();
    this.followsChanges = followsChanges;
  }

  @Override
  public void handleSplitsChanges(SplitsChange<BucketSplit> change) {
    checkArgument(change instanceof SplitsAddition, "unsupported change of splits: %s", change);
    TableInfo table = connection.table().getInfo();
    for (BucketSplit split : change.splits()) {
      checkState(
          split.tableUuid().equals(table.uuid()),
          "the job's offsets belong to table %s, but '%s' was created again as %s",
          split.tableUuid(),
          table.name(),
          table.uuid());
      waitingSplits.add(split);
    }
    closeStream();
  }

  @Override
  public FetchedBatch fetch() {
    var batch = new FetchedBatch();
    if (scan == null) {
      openNextScan(batch);
    }
    if (scan != null) {
      fetchRows(scan, batch);
    } else if (!streamPositions.isEmpty()) {
      fetchChanges(batch);
    }
    return batch;
  }

  private void openNextScan(FetchedBatch batch) {
    while (!waitingSplits.isEmpty() && scannedSplits.size() < MAX_SCAN_BUCKET_COUNT) {
      BucketSplit split = waitingSplits.remove();
      if (split.isInSnapshot()) {
        scannedSplits.add(split);
      } else {
        finishSnapshot(split, batch);
      }
    }
    if (!scannedSplits.isEmpty()) {
      List<OffsetRange> ranges =
          scannedSplits.stream()
              .sorted(Comparator.comparingInt(BucketSplit::bucket))
              .map(
                  split ->
                      new OffsetRange(split.bucket(), split.position(), split.snapshotEndOffset()))
              .toList();
      List<Integer> columns =
          IntStream.range(0, codec.getFieldNames().size()).mapToObj(codec::getColumn).toList();
      Table table = connection.table();
      scan =
          new ScanReader(table, new ScanSplit(table.getInfo().uuid(), columns, List.of(), ranges));
    }
  }

  private void fetchRows(ScanReader rows, FetchedBatch batch) {
    while (batch.getElementCount() < MAX_BATCH_ROW_COUNT) {
      if (!rows.next()) {
        rows.close();
        scan = null;
        scannedSplits.forEach(split -> finishSnapshot(split, batch));
        scannedSplits.clear();
        return;
      }
      RowData row = codec.decodeRow(rows.getRowReader(), RowKind.INSERT);
      batch.addElement(
          new Element(
              rows.getBucket(), rows.getVersion(), rows.getTimestampMicros() / 1000, null, row));
    }
  }

  private void finishSnapshot(BucketSplit split, FetchedBatch batch) {
    if (followsChanges) {
      streamPositions.put(split.bucket(), Math.max(split.position(), split.snapshotEndOffset()));
    } else {
      batch.finishedSplits().add(split.splitId());
    }
  }

  private void fetchChanges(FetchedBatch batch) {
    if (stream == null) {
      stream =
          connection
              .table()
              .openStream(
                  StreamOptions.DEFAULT
                      .withStart(new StreamStart.AtOffsets(streamPositions))
                      .withColumns(codec.getFieldNames()));
    }
    ChangeCursor change = stream.poll(POLL_TIMEOUT);
    while (change.next()) {
      RowData before = null;
      RowData row;
      if (change.getType() == ChangeType.UPDATE) {
        RowReader afterImage = change.getAfter();
        GenericRowData after = codec.decodeRow(afterImage, RowKind.UPDATE_AFTER);
        before = codec.decodeBeforeImage(change.getBefore(), afterImage, after);
        row = after;
      } else if (change.getType() == ChangeType.INSERT) {
        row = codec.decodeRow(change.getAfter(), RowKind.INSERT);
      } else {
        row = codec.decodeRow(change.getBefore(), RowKind.DELETE);
      }
      batch.addElement(
          new Element(
              change.getBucket(),
              change.getOffset(),
              change.getTimestampMicros() / 1000,
              before,
              row));
    }
  }

  private void closeStream() {
    if (stream != null) {
      streamPositions.putAll(stream.getPositions());
      stream.close();
      stream = null;
    }
  }

  /** A fetch that finds nothing returns by itself after {@link #POLL_TIMEOUT}. */
  @Override
  public void wakeUp() {}

  @Override
  public void close() {
    closeStream();
    if (scan != null) {
      scan.close();
    }
    connection.close();
  }
}
