package io.lodestar.testkit.event;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.transaction.TransactionEvent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One line of a recording. All times are from the monotonic clock of the one recording process. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Event
    permits Event.Header,
        Event.WriteAttempt,
        Event.Lookup,
        Event.Scan,
        Event.ProjectedScan,
        Event.StreamOpened,
        Event.Delivery,
        Event.ProjectedDelivery,
        Event.StreamFinished,
        Event.ReaderCommit,
        Event.ReaderOffsets,
        Event.TieredOffset,
        Event.ExpiringWrite,
        Event.EarliestOffset,
        Event.WrongClockMajority,
        Event.ClocksBehind,
        Event.ClocksCorrected,
        Event.DeclaredLoss,
        Event.StockEvent,
        Event.TransactionInDoubt,
        Event.Failure,
        Event.Fault,
        Event.Trailer,
        TableEvent,
        TtlEvent {
  /** The first event. {@code originMicros} is the true time at which the monotonic clock was 0. */
  record Header(
      int formatVersion, String tableName, int bucketCount, Schema schema, long originMicros)
      implements Event {}

  /**
   * One submission of a write. Attempts with the same {@code writeId} share an idempotency key.
   *
   * @param ordered whether the interface promises to apply this client's writes in order
   */
  record WriteAttempt(
      String client,
      long startNanos,
      long endNanos,
      long writeId,
      List<Operation> operations,
      boolean ordered,
      Outcome outcome)
      implements Event {}

  /** An answered lookup. */
  record Lookup(
      String client, long startNanos, long endNanos, Key key, @Nullable VersionedItem result)
      implements Event {}

  /** A complete scan, with the exclusive end offsets that the interface reported, if it does. */
  record Scan(
      String client,
      long startNanos,
      long endNanos,
      ScanParameters query,
      @Nullable Map<Integer, Long> endOffsets,
      List<Item> rows)
      implements Event {}

  /** A complete scan of the columns in {@code query}. */
  record ProjectedScan(
      String client,
      long startNanos,
      long endNanos,
      ScanParameters query,
      @Nullable Map<Integer, Long> endOffsets,
      List<ProjectedRow> rows)
      implements Event {}

  /** Precedes the deliveries of {@code streamId}. */
  record StreamOpened(
      String client, long startNanos, long endNanos, long streamId, StreamQuery query)
      implements Event {}

  /** A change that a reader received. */
  record Delivery(long streamId, long endNanos, StreamedChange change) implements Event {}

  /** A change that a reader of some columns received. */
  record ProjectedDelivery(
      long streamId,
      int bucket,
      long offset,
      long timestampMicros,
      @Nullable ProjectedRow before,
      @Nullable ProjectedRow after)
      implements Event {}

  /** A stream reported its end. */
  record StreamFinished(long streamId) implements Event {}

  /** A commit of a named reader. One thread makes all commits and reads of that reader. */
  record ReaderCommit(Map<Integer, Long> offsets, boolean acknowledged) implements Event {}

  /** The committed offsets that were read back. */
  record ReaderOffsets(Map<Integer, Long> offsets) implements Event {}

  /** A bucket's tiered offset. */
  record TieredOffset(long startNanos, int bucket, long offset) implements Event {}

  /** An acknowledged write to the one bucket of a table with a retention. */
  record ExpiringWrite(long startNanos, long offset, long retentionNanos) implements Event {}

  /** The first offset of that bucket that has not expired. */
  record EarliestOffset(long endNanos, long offset) implements Event {}

  /** From now on a majority of clocks may be wrong, so reads by time may be too. */
  record WrongClockMajority(long startNanos) implements Event {}

  /** From now on a majority of clocks may be behind, so that new idempotency keys seem ahead. */
  record ClocksBehind(long startNanos) implements Event {}

  /** The end of the fault that the last {@link ClocksBehind} started. */
  record ClocksCorrected(long endNanos) implements Event {}

  /** From now on a node may be declared lost, so a reader may fail at a new epoch. */
  record DeclaredLoss(long startNanos) implements Event {}

  /** An event of the tables on which the transactions run. */
  record StockEvent(TransactionEvent event) implements Event {}

  /** A transaction that waits for an operator, which only a declared loss may cause. */
  record TransactionInDoubt(long endNanos, String description) implements Event {}

  /** A failed request or node. Only unavailability is {@code expected}. */
  record Failure(String client, long endNanos, boolean expected, String message) implements Event {
    /** Part of the error of a read that had passed the published history when an epoch began. */
    public static final String NEW_EPOCH_MESSAGE = "was recovered after the loss of replicas";

    /** The {@code client} of requests to the tables of the reused name. */
    public static final String REUSED_NAME_CLIENT = "reused name";
  }

  /** The start of an injected fault, for the person who investigates a violation. */
  record Fault(long startNanos, String description) implements Event {}

  /** The last event: {@code streamId} read the whole changelog after all other requests ended. */
  record Trailer(long streamId) implements Event {}
}
