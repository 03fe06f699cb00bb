package io.lodestar.flink.source;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.PlannedTable;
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
import org.apache.flink.table.data.utils.JoinedRowData;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * Reads a subtask's buckets on its fetcher thread: first what remains of their snapshots, then all
 * of their changes through one stream.
 */
final class BucketFetcher implements SplitReader<Element, BucketSplit> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_BATCH_ROW_COUNT = 1024;

  /** The buckets of one scan share requests, but none finishes before the others. */
  private static final int MAX_SCAN_BUCKET_COUNT = 256;

  private final TableConnection connection;
  private final RowDataCodec codec;
  private final boolean followsChanges;
  private final List<MetadataColumn> metadata;
  private final Deque<BucketSplit> waitingSplits = new ArrayDeque<>();
  private final List<BucketSplit> scannedSplits = new ArrayList<>();

  /** The splits that are past their snapshot, by bucket, as of the opening of the stream. */
  private final Map<Integer, BucketSplit> streamedSplits = new TreeMap<>();

  /** The splits as they were assigned, by bucket. */
  private final BucketSplit[] assignedSplits;

  private final @Nullable Runnable roundListener;
  private @Nullable CatchUpDetector catchUp;
  private @Nullable ScanReader scan;
  private @Nullable ChangeStream stream;

  /** Without a {@code roundListener}, it detects no {@linkplain CatchUpDetector rounds}. */
  BucketFetcher(
      TableBinding binding,
      boolean followsChanges,
      List<MetadataColumn> metadata,
      @Nullable Runnable roundListener) {
    this.roundListener = roundListener;
    this.metadata = metadata;
    connection = binding.connect();
    codec = connection.codec();
    assignedSplits = new BucketSplit[connection.table().getInfo().bucketCount()];
    this.followsChanges = followsChanges;
  }

  @Override
  public void handleSplitsChanges(SplitsChange<BucketSplit> change) {
    checkArgument(change instanceof SplitsAddition, "unsupported change of splits: %s", change);
    TableInfo table = connection.table().getInfo();
    for (BucketSplit split : change.splits()) {
      PlannedTable.checkSameTable(table.name(), split.tableUuid(), table.uuid());
      assignedSplits[split.bucket()] = split;
      waitingSplits.add(split);
    }
    closeStream();
  }

  @Override
  public FetchedBatch fetch() {
    try {
      return fetchBatch();
    } catch (LodestarException | ArithmeticException e) {
      // An ArithmeticException is a value of a widened column that does not fit the job's type.
      if (e instanceof LodestarException known
          && known.getCode() != ErrorCode.FAILED_PRECONDITION) {
        throw e;
      }
      throw new InvalidJobStateException(
          "the job cannot continue in table '%s': %s"
              .formatted(connection.table().getInfo().name(), e.getMessage()),
          e);
    }
  }

  private FetchedBatch fetchBatch() {
    var batch = new FetchedBatch(requireNonNullElse(roundListener, () -> {}));
    if (scan == null) {
      openNextScan(batch);
    }
    if (scan != null) {
      fetchRows(scan, batch);
    } else if (!streamedSplits.isEmpty()) {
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
      List<VersionRange> ranges =
          scannedSplits.stream()
              .sorted(Comparator.comparingInt(BucketSplit::bucket))
              .map(
                  split ->
                      new VersionRange(
                          split.bucket(),
                          split.position(),
                          split.snapshotEndOffset(),
                          split.snapshotEndOffset()))
              .toList();
      List<Integer> columns =
          IntStream.range(0, codec.getFieldNames().size()).mapToObj(codec::getColumn).toList();
      Table table = connection.table();
      TablePosition end = BucketSplit.getStreamStart(scannedSplits);
      scan =
          new ScanReader(
              table,
              new ScanSplit(
                  table.getInfo().uuid(),
                  columns,
                  List.of(),
                  ranges,
                  end.getEpochs(),
                  end.getTerms(),
                  codec.getSchema().getVersion()));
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
      RowData row =
          appendMetadata(
              codec.decodeRow(rows.getRowReader(), RowKind.INSERT),
              rows.getBucket(),
              rows.getVersion(),
              rows.getTimestampMicros(),
              /* isExpired= */ false);
      batch.addElement(
          new Element(
              rows.getBucket(),
              assignedSplits[rows.getBucket()].epoch(),
              assignedSplits[rows.getBucket()].term(),
              rows.getVersion(),
              ChangeReader.NO_OFFSET,
              rows.getTimestampMicros() / 1000,
              null,
              row));
    }
  }

  private void finishSnapshot(BucketSplit split, FetchedBatch batch) {
    if (followsChanges) {
      streamedSplits.put(split.bucket(), split);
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
                      .withStart(
                          new StreamStart.AtOffsets(
                              BucketSplit.getStreamStart(streamedSplits.values())))
                      .withFixedSchema(codec.getSchema())
                      .withColumns(codec.getFieldNames()));
      catchUp = roundListener == null ? null : new CatchUpDetector(connection.table());
    }
    ChangeCursor change = stream.poll(POLL_TIMEOUT);
    int bucket = -1;
    int epoch = 0;
    while (change.next()) {
      if (change.getBucket() != bucket) {
        bucket = change.getBucket();
        epoch = requireNonNull(stream.getEpoch(bucket));
      }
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
      long offset = change.getOffset();
      long micros = change.getTimestampMicros();
      batch.addElement(
          new Element(
              bucket,
              epoch,
              stream.getTerm(bucket, offset + 1),
              offset,
              change.getPreviousOffset(),
              micros / 1000,
              before == null
                  ? null
                  : appendMetadata(before, bucket, offset, micros, /* isExpired= */ false),
              appendMetadata(row, bucket, offset, micros, change.isExpired())));
    }
    if (catchUp != null && catchUp.tryEndRound(stream)) {
      batch.endRound();
    }
  }

  private RowData appendMetadata(
      RowData row, int bucket, long offset, long timestampMicros, boolean isExpired) {
    if (metadata.isEmpty()) {
      return row;
    }
    var values = new GenericRowData(metadata.size());
    for (int field = 0; field < metadata.size(); field++) {
      values.setField(
          field, metadata.get(field).getValue(bucket, offset, timestampMicros, isExpired));
    }
    return new JoinedRowData(row.getRowKind(), row, values);
  }

  private void closeStream() {
    if (stream != null) {
      TablePosition position = stream.getPositions();
      streamedSplits.replaceAll(
          (bucket, split) ->
              split.withPosition(
                  requireNonNull(position.getEpochs().get(bucket)),
                  position.getTerms().getOrDefault(bucket, TermLog.UNKNOWN),
                  position.getOffset(bucket)));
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
