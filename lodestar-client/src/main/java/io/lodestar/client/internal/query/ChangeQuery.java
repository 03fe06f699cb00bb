package io.lodestar.client.internal.query;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.PositionVerifier;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.json.JsonLinesWriter;
import io.lodestar.core.json.JsonValues.Projection;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.ChangeCursor;
import java.time.Duration;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a table, with the fields {@link #FIELD_NAMES}.
 *
 * @param from {@code earliest}, {@code latest}, a time, or the first offset of each bucket to read;
 *     or {@code snapshot}, for the current rows as inserts and then every later change
 * @param to null, or a position with the exclusive end offsets
 * @param columns null for all
 * @param follow whether to wait for new changes, instead of stopping at the current end
 * @param buckets null for all, or for those that {@code from} names
 * @param readerName resumes from this named reader's offsets instead of {@code from}, where it has
 *     any
 * @param commitsOffsets whether the named reader commits the results that the sink has flushed
 * @param includesExpired see {@link StreamOptions#includesExpired}
 */
public record ChangeQuery(
    String from,
    @Nullable String to,
    @Nullable List<String> columns,
    boolean follow,
    @Nullable List<Integer> buckets,
    @Nullable String readerName,
    boolean commitsOffsets,
    boolean includesExpired) {
  public static final List<String> FIELD_NAMES =
      List.of("bucket", "offset", "timestamp", "op", "before", "after", "expired");

  /** With all six fraction digits, timestamps sort as text. */
  private static final DateTimeFormatter FIXED_WIDTH_TIME =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

  public void run(Table table, ResultSink sink, ScanAdmission admission) {
    checkArgument(columns == null || !columns.isEmpty(), "the column list is empty");
    checkArgument(
        to == null || !(follow || from.equalsIgnoreCase("snapshot")),
        "a stream with an end position can neither follow nor start from a snapshot");
    StreamEnd end = to != null ? parseEnd(table, to) : follow ? StreamEnd.NEVER : StreamEnd.CURRENT;
    List<Integer> selected =
        buckets != null
            ? buckets
            : IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    var formatter =
        new ChangeFormatter(sink, sink.omitsAbsentFields() || table.getSchema().hasEverHadTtl());
    boolean fromSnapshot = false;
    StreamStart start;
    if (from.equalsIgnoreCase("snapshot")) {
      TablePosition position =
          (readerName == null
                  ? TablePosition.ofBareOffsets(Map.of())
                  : table.getReaders().findOffsets(readerName))
              .selectBuckets(selected);
      List<Integer> newBuckets =
          selected.stream().filter(Predicate.not(position.getOffsets()::containsKey)).toList();
      fromSnapshot = position.isEmpty() || !newBuckets.isEmpty();
      if (fromSnapshot) {
        position = emitSnapshot(table, newBuckets, admission, formatter).merge(position);
      }
      start = new StreamStart.AtOffsets(position);
    } else {
      start = parseStart(table);
    }
    StreamOptions options =
        StreamOptions.DEFAULT
            .withStart(readerName == null ? start : new StreamStart.Committed(readerName, start))
            .withEnd(end)
            .withBuckets(buckets)
            .withColumns(columns)
            .withIncludeExpired(includesExpired);
    try (ChangeStream stream = table.openStream(options)) {
      if (!fromSnapshot) {
        if (readerName != null || start instanceof StreamStart.AtOffsets) {
          verifyPosition(table, stream.getPositions());
        }
        formatter.begin();
      }
      emitStream(table, stream, sink, formatter);
    }
  }

  /**
   * Refuses a position of a lost epoch, or beyond the end, before the sink has begun, while HTTP
   * can still give a status. The stream verifies it again, and handles any other failure.
   */
  private static void verifyPosition(Table table, TablePosition position) {
    TableContext context = getContext(table);
    try {
      context.getClient().await(() -> PositionVerifier.verifyStart(context, position));
    } catch (LodestarException e) {
      if (e.getCode() == ErrorCode.FAILED_PRECONDITION
          || e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
    }
  }

  /** Refuses offsets beyond the end, for which the stream could wait forever. */
  private static StreamEnd parseEnd(Table table, String text) {
    TableContext context = getContext(table);
    TablePosition position =
        Positions.parseOffsets(text, "a position").bindToTable(table.getInfo());
    position.getOffsets().keySet().forEach(table.getInfo()::checkBucket);
    context.getClient().await(() -> PositionVerifier.verifyStart(context, position));
    return new StreamEnd.AtOffsets(position);
  }

  private StreamStart parseStart(Table table) {
    StreamStart start = Positions.parseStart(from, "earliest, latest, snapshot, an ISO 8601 time");
    if (!(start instanceof StreamStart.AtOffsets atOffsets)) {
      return start;
    }
    // The sink gets its first position before any leader has served the stream.
    TablePosition position = atOffsets.offsets();
    return new StreamStart.AtOffsets(
        getContext(table)
            .getClient()
            .await(() -> PositionVerifier.fillEpochs(getContext(table), position)));
  }

  private TablePosition emitSnapshot(
      Table table, List<Integer> newBuckets, ScanAdmission admission, ChangeFormatter formatter) {
    ScanPlan plan = new ScanQuery(null, columns, null, newBuckets).plan(table);
    int[] indexes = plan.getColumnIndexes();
    ScanQuery.forEachRow(
        plan,
        admission,
        formatter::begin,
        reader ->
            formatter.emit(
                reader.getBucket(),
                reader.getVersion(),
                reader.getTimestampMicros(),
                ChangeType.INSERT,
                null,
                new Projection(reader.getRowReader(), indexes),
                /* isExpired= */ false));
    return plan.getEndOffsets();
  }

  private void emitStream(
      Table table, ChangeStream stream, ResultSink sink, ChangeFormatter formatter) {
    EventLoop clock = getContext(table).getClient().getLoop();
    var committer = new OffsetCommitter(table, commitsOffsets ? readerName : null, stream);
    Supplier<String> position = () -> stream.getPositions().toString();
    sink.checkpoint(position);
    committer.commitIfDue();
    long checkpointNanos = clock.getNanoTime();
    Duration timeout = CHECKPOINT_INTERVAL;
    while (!stream.isFinished()) {
      ChangeCursor cursor = stream.poll(timeout);
      int[] indexes = stream.getColumns();
      boolean idle = true;
      while (cursor.next()) {
        idle = false;
        ChangeType type = cursor.getType();
        formatter.emit(
            cursor.getBucket(),
            cursor.getOffset(),
            cursor.getTimestampMicros(),
            type,
            type == ChangeType.INSERT ? null : new Projection(cursor.getBefore(), indexes),
            type == ChangeType.DELETE ? null : new Projection(cursor.getAfter(), indexes),
            cursor.isExpired());
      }
      timeout = idle ? CHECKPOINT_INTERVAL : Duration.ZERO;
      if (idle || clock.getNanoTime() - checkpointNanos > CHECKPOINT_INTERVAL.toNanos()) {
        sink.checkpoint(position);
        committer.commitIfDue();
        checkpointNanos = clock.getNanoTime();
      }
    }
    // The stream can finish at any moment after its last change was returned.
    sink.checkpoint(position);
    committer.commitIfDue();
  }

  /** Formats a timestamp once for the consecutive changes that share it. */
  private static final class ChangeFormatter {
    private final ResultSink sink;
    private final boolean hasExpiredField;
    private long lastMicros = Long.MIN_VALUE;
    private String lastTimestamp = "";

    ChangeFormatter(ResultSink sink, boolean hasExpiredField) {
      this.sink = sink;
      this.hasExpiredField = hasExpiredField;
    }

    void begin() {
      sink.begin(hasExpiredField ? FIELD_NAMES : FIELD_NAMES.subList(0, FIELD_NAMES.size() - 1));
    }

    void emit(
        int bucket,
        long offset,
        long timestampMicros,
        ChangeType type,
        @Nullable Projection before,
        @Nullable Projection after,
        boolean isExpired) {
      if (timestampMicros != lastMicros) {
        lastMicros = timestampMicros;
        lastTimestamp = FIXED_WIDTH_TIME.format(Timestamps.toInstant(timestampMicros));
      }
      Object expired = isExpired ? true : JsonLinesWriter.ABSENT;
      @Nullable Object[] values = {
        bucket, offset, lastTimestamp, type.getLabel(), before, after, expired
      };
      sink.accept(hasExpiredField ? values : Arrays.copyOf(values, values.length - 1));
    }
  }
}
