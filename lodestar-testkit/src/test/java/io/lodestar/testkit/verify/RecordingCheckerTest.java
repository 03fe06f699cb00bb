package io.lodestar.testkit.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Event.ClocksBehind;
import io.lodestar.testkit.event.Event.ClocksCorrected;
import io.lodestar.testkit.event.Event.DeclaredLoss;
import io.lodestar.testkit.event.Event.Delivery;
import io.lodestar.testkit.event.Event.EarliestOffset;
import io.lodestar.testkit.event.Event.ExpiringWrite;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.Event.Header;
import io.lodestar.testkit.event.Event.Lookup;
import io.lodestar.testkit.event.Event.ProjectedDelivery;
import io.lodestar.testkit.event.Event.ProjectedScan;
import io.lodestar.testkit.event.Event.ReaderCommit;
import io.lodestar.testkit.event.Event.ReaderOffsets;
import io.lodestar.testkit.event.Event.Scan;
import io.lodestar.testkit.event.Event.StreamFinished;
import io.lodestar.testkit.event.Event.StreamOpened;
import io.lodestar.testkit.event.Event.TieredOffset;
import io.lodestar.testkit.event.Event.Trailer;
import io.lodestar.testkit.event.Event.WriteAttempt;
import io.lodestar.testkit.event.Event.WrongClockMajority;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.FilterTerm;
import io.lodestar.testkit.event.Item;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ProjectedRow;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import io.lodestar.testkit.event.StreamedChange;
import io.lodestar.testkit.event.TableEvent.PositionUse;
import io.lodestar.testkit.event.TtlEvent;
import io.lodestar.testkit.event.VersionedItem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test alters one correct recording, and expects exactly the rules that this breaks. */
class RecordingCheckerTest {
  private static final Key KEY = new Key(1, 0);
  private static final Key OTHER_KEY = new Key(1, 1);
  private static final Item INSERTED = new Item(KEY, 1, 3L, null);
  private static final Item RESERVED = new Item(KEY, 2, 1L, null);
  private static final Item OTHER = new Item(OTHER_KEY, 2, 9L, null);
  private static final long FINAL_STREAM_ID = 99;

  private static final Operation INSERT =
      new Operation(Operation.Kind.UPSERT, KEY, 3, Operation.Condition.NONE, 0);
  private static final Operation RESERVE =
      new Operation(Operation.Kind.ADD_STOCK, KEY, -2, Operation.Condition.STOCK_AT_LEAST, 2);
  private static final Operation ADD_OTHER =
      new Operation(Operation.Kind.ADD_STOCK, OTHER_KEY, 9, Operation.Condition.NONE, 0);
  private static final Operation DELETE =
      new Operation(Operation.Kind.DELETE, KEY, 0, Operation.Condition.NONE, 0);
  private static final Outcome CONDITION_FAILED = new Outcome(Outcome.Status.CONDITION_FAILED, -1);

  private final List<StreamedChange> changelog =
      new ArrayList<>(
          List.of(
              new StreamedChange(0, 0, 1000, null, INSERTED),
              new StreamedChange(0, 1, 2000, INSERTED, RESERVED),
              new StreamedChange(0, 2, 2000, null, OTHER),
              new StreamedChange(0, 3, 3000, RESERVED, null)));

  private long originMicros;

  /** An insert in 10..20, a batch in 30..40, and a delete from 50 whose outcome is unknown. */
  private final List<Event> events =
      new ArrayList<>(
          List.of(
              createWrite(1, 10, 20, createApplied(0), INSERT),
              createWrite(2, 30, 40, createApplied(1), RESERVE, ADD_OTHER),
              createWrite(3, 50, 55, Outcome.UNKNOWN, DELETE)));

  @Test
  void acceptsACorrectRecordingFromAFile(@TempDir Path directory) throws IOException {
    events.add(createWrite(2, 45, 46, createApplied(1), RESERVE, ADD_OTHER));
    events.add(createWrite(4, 41, 42, CONDITION_FAILED, RESERVE));
    events.add(createWrite(5, 43, 44, Outcome.UNKNOWN, INSERT));
    addLookup(5, 15, null);
    addLookup(31, 32, new VersionedItem(INSERTED, 0));
    addLookup(60, 61, new VersionedItem(RESERVED, 1));
    addLookup(70, 71, null);
    addScan(41, ScanParameters.CURRENT, RESERVED, OTHER);
    addScan(80, new ScanParameters(1999L, null, null, List.of(), null), INSERTED);
    addScan(
        80,
        new ScanParameters(
            null, Map.of(0, 3L), null, List.of(new FilterTerm("stock", ">=", "5")), null),
        OTHER);
    addScan(80, new ScanParameters(null, null, null, List.of(), 1L), OTHER);
    addStream(41, StreamQuery.ofOffsets(Map.of(0, 1L), false), 1, 2);
    addProjectedScan("item", List.of(), 0L, 1L);
    addProjectedScan("owner", List.of(), 1L, 1L);
    addProjectedScan("stock", List.of(new FilterTerm("item", "!=", "0")), 9L);
    addProjectedInsert(1L);
    events.addAll(
        List.of(
            new StreamFinished(41),
            new TieredOffset(90, 0, 1),
            new ExpiringWrite(10, 0, 50),
            new EarliestOffset(59, 0),
            new EarliestOffset(60, 1),
            new PositionUse("http", 1, new UUID(0, 1), false),
            new ReaderCommit(Map.of(0, 1L), false),
            new ReaderOffsets(Map.of(0, 1L)),
            new Failure("java", 1, true, "no leader")));
    Path file = directory.resolve("recording.jsonl.gz");
    try (var log = new EventLog(file)) {
      completeRecording().forEach(log::addEvent);
    }
    assertThat(EventLog.readEvents(file)).isEqualTo(completeRecording());
    assertViolated();
  }

  @Test
  void acceptsADeleteThatALaterUnknownWriteAlsoFits() {
    addLookup(60, 61, null);
    events.add(
        createWrite(
            4,
            70,
            71,
            Outcome.UNKNOWN,
            new Operation(Operation.Kind.DELETE, KEY, 0, Operation.Condition.VERSION_EQUALS, 1)));
    assertViolated();
  }

  @Test
  void detectsALostWrite() {
    events.add(createWrite(4, 60, 70, createApplied(4), INSERT));
    assertViolated(Violation.Rule.LOST_WRITE);
  }

  @Test
  void detectsAnOffsetThatWasAcknowledgedTwice() {
    events.add(createWrite(4, 10, 20, createApplied(0), INSERT));
    assertViolated(Violation.Rule.LOST_WRITE);
  }

  @Test
  void detectsAWriteThatWasAppliedTwice() {
    changelog.add(new StreamedChange(0, 4, 4000, null, INSERTED));
    assertViolated(Violation.Rule.UNEXPLAINED_CHANGE);
  }

  @Test
  void detectsARejectedWriteThatTookEffect() {
    events.set(2, createWrite(3, 50, 55, Outcome.REJECTED, DELETE));
    assertViolated(Violation.Rule.UNEXPLAINED_CHANGE);
  }

  @Test
  void detectsARetryWithAnotherResult() {
    events.add(createWrite(2, 45, 46, CONDITION_FAILED, RESERVE, ADD_OTHER));
    assertViolated(Violation.Rule.RETRY_RESULT);
  }

  @Test
  void detectsAPartialBatch() {
    events.set(1, createWrite(2, 30, 40, Outcome.UNKNOWN, RESERVE, ADD_OTHER));
    changelog.subList(2, 4).clear();
    assertViolated(Violation.Rule.WRITE_EFFECT);
  }

  @Test
  void detectsAWrongIncrement() {
    changelog.set(2, new StreamedChange(0, 2, 2000, null, new Item(OTHER_KEY, 2, 18L, null)));
    assertViolated(Violation.Rule.WRITE_EFFECT);
  }

  @Test
  void detectsAnOversell() {
    events.set(2, createWrite(3, 50, 55, createApplied(3), RESERVE));
    changelog.set(3, new StreamedChange(0, 3, 3000, RESERVED, new Item(KEY, 3, -1L, null)));
    assertViolated(Violation.Rule.CONDITION);
  }

  @Test
  void detectsAConditionThatFailedAlthoughItHeld() {
    events.add(createWrite(4, 21, 29, CONDITION_FAILED, RESERVE));
    assertViolated(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void detectsReorderedWritesOfOneClient() {
    events.set(0, new WriteAttempt("java", 31, 40, 1, List.of(INSERT), true, createApplied(0)));
    events.set(
        1,
        new WriteAttempt("java", 30, 40, 2, List.of(RESERVE, ADD_OTHER), true, createApplied(1)));
    assertViolated(Violation.Rule.WRITE_ORDER);
  }

  @Test
  void detectsAWriteBelowOneThatEndedEarlier() {
    events.set(0, createWrite(1, 41, 42, createApplied(0), INSERT));
    assertViolated(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void detectsAStaleLookup() {
    addLookup(41, 42, new VersionedItem(INSERTED, 0));
    assertViolated(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void detectsALookupOfAWriteThatWasNotYetSent() {
    addLookup(41, 42, null);
    assertViolated(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void detectsAnUnknownWriteThatAppearsAndDisappears() {
    addLookup(60, 61, null);
    addLookup(62, 63, new VersionedItem(RESERVED, 1));
    assertViolated(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void detectsALookupThatIsOlderThanTheStream() {
    addStream(60, StreamQuery.ofOffsets(Map.of(0, 3L), true), 3);
    addLookup(62, 63, new VersionedItem(RESERVED, 1));
    assertViolated(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void detectsAStaleBucketKeyScan() {
    addScan(41, new ScanParameters(null, null, null, List.of(), 1L), INSERTED);
    assertViolated(Violation.Rule.LINEARIZABILITY);
  }

  @Test
  void detectsAGapAndADuplicate() {
    addStream(60, StreamQuery.of(StreamQuery.Start.EARLIEST, true), 0, 2, 2);
    assertViolated(Violation.Rule.STREAM_ORDER, Violation.Rule.STREAM_ORDER);
  }

  @Test
  void detectsAGapInTheFinalChangelog() {
    changelog.remove(2);
    assertViolated(Violation.Rule.STREAM_ORDER);
  }

  @Test
  void detectsADeliveredChangeThatWasTruncated() {
    addStream(60, StreamQuery.ofOffsets(Map.of(0, 3L), true), 3);
    changelog.removeLast();
    assertViolated(Violation.Rule.STREAM_CONTENT);
  }

  @Test
  void detectsWrongStarts() {
    addStream(41, StreamQuery.of(StreamQuery.Start.LATEST, true), 2);
    addStream(60, new StreamQuery(StreamQuery.Start.TIME, Map.of(), 2000, true, null, false), 2);
    addStream(70, StreamQuery.of(StreamQuery.Start.NAMED_READER, true), 0);
    addStream(80, StreamQuery.of(StreamQuery.Start.NAMED_READER, true), 2);
    assertViolated(
        Violation.Rule.STREAM_START, Violation.Rule.STREAM_START, Violation.Rule.STREAM_START);
  }

  @Test
  void detectsAStreamThatEndsEarly() {
    addStream(41, StreamQuery.of(StreamQuery.Start.EARLIEST, false), 0, 1);
    events.add(new StreamFinished(41));
    assertViolated(Violation.Rule.STREAM_END);
  }

  @Test
  void detectsAWrongBeforeImageAndTimestamp() {
    changelog.set(3, new StreamedChange(0, 3, 1999, INSERTED, null));
    assertViolated(Violation.Rule.BEFORE_IMAGE, Violation.Rule.TIMESTAMP_ORDER);
  }

  @Test
  void detectsStaleIncompleteAndDuplicatedScanRows() {
    addScan(41, ScanParameters.CURRENT, INSERTED);
    addScan(80, new ScanParameters(2000L, null, null, List.of(), null), OTHER);
    addScan(80, new ScanParameters(null, Map.of(0, 3L), null, List.of(), null), OTHER, OTHER);
    assertViolated(Violation.Rule.SCAN, Violation.Rule.SCAN, Violation.Rule.SCAN);
  }

  @Test
  void detectsALostReaderCommit() {
    events.addAll(
        List.of(
            new ReaderCommit(Map.of(0, 1L), true),
            new ReaderCommit(Map.of(0, 2L), true),
            new ReaderOffsets(Map.of(0, 1L))));
    assertViolated(Violation.Rule.NAMED_READER);
  }

  @Test
  void detectsHistoryLag() {
    events.add(new TieredOffset(Duration.ofSeconds(301).toNanos(), 0, 1));
    assertViolated(Violation.Rule.HISTORY_LAG);
  }

  @Test
  void detectsKeyThatIsRefusedAsAheadBeforeTheClocksAreWrong() {
    events.add(new Failure("java", 1, false, "over a minute ahead of the cluster time"));
    events.add(new WrongClockMajority(2));
    assertViolated(Violation.Rule.UNEXPECTED_FAILURE);
  }

  @Test
  void acceptsKeyThatIsRefusedAsAheadWhileTheClocksAreBehind() {
    events.add(new ClocksBehind(1));
    events.add(new Failure("java", 2, false, "over a minute ahead of the cluster time"));
    events.add(new ClocksCorrected(3));
    assertViolated();
  }

  @Test
  void detectsKeyThatIsRefusedAsAheadAfterTheClocksHaveRecovered() {
    events.add(new ClocksBehind(1));
    events.add(new ClocksCorrected(2));
    events.add(
        new Failure("java", 31_000_000_000L, false, "over a minute ahead of the cluster time"));
    assertViolated(Violation.Rule.UNEXPECTED_FAILURE);
  }

  @Test
  void detectsKeyThatIsRefusedAsAheadWhileTheClocksAreAhead() {
    events.add(new WrongClockMajority(1));
    events.add(new Failure("java", 2, false, "over a minute ahead of the cluster time"));
    events.add(new ClocksBehind(3));
    assertViolated(Violation.Rule.UNEXPECTED_FAILURE);
  }

  @Test
  void detectsAnUnexpectedFailure() {
    events.add(new Failure("java", 1, false, "internal error"));
    assertViolated(Violation.Rule.UNEXPECTED_FAILURE);
  }

  @Test
  void detectsAProjectedKeyColumnThatIsNull() {
    addProjectedScan("item", List.of(), null, null);
    addProjectedScan("owner", List.of(), null, null);
    addProjectedInsert(null);
    assertViolated(Violation.Rule.SCAN, Violation.Rule.SCAN, Violation.Rule.STREAM_CONTENT);
  }

  @Test
  void detectsAnIgnoredFilterAndMergedEqualRows() {
    addProjectedScan("stock", List.of(new FilterTerm("item", "=", "1")), 1L, 9L);
    addProjectedScan("owner", List.of(), 1L);
    assertViolated(Violation.Rule.SCAN, Violation.Rule.SCAN);
  }

  @Test
  void detectsReadsByTimeThatTrustAClockThatWasAhead() {
    originMicros = -10_000_000;
    addScan(80, new ScanParameters(-5_000_000L, null, null, List.of(), null));
    addStream(
        81, new StreamQuery(StreamQuery.Start.TIME, Map.of(), -5_000_000, true, null, false), 0);
    assertViolated(Violation.Rule.TRUE_TIME, Violation.Rule.TRUE_TIME);
    events.addFirst(new WrongClockMajority(0));
    assertViolated();
  }

  @Test
  void detectsAReadByTimeThatTrustsAClockThatWasBehind() {
    originMicros = 10_000_000;
    addScan(80, new ScanParameters(5_000_000L, null, null, List.of(), null), OTHER);
    assertViolated(Violation.Rule.TRUE_TIME);
  }

  @Test
  void detectsRowThatIsAbsentBeforeItsTtl() {
    events.addAll(
        List.of(new TtlEvent.TtlWrite(1, 10, 50), new TtlEvent.TtlAbsence(List.of(1), 59)));
    assertViolated(Violation.Rule.ROW_EXPIRY);
  }

  @Test
  void detectsRowThatLeftWithoutAnExpiry() {
    events.add(new TtlEvent.TtlChangelog(List.of(new TtlEvent.TtlChange(1, null, 10L, false))));
    assertViolated(Violation.Rule.ROW_EXPIRY);
  }

  @Test
  void detectsEarlyExpiryEvenIfAllClocksAreWrong() {
    events.addAll(
        List.of(
            new WrongClockMajority(0), new ExpiringWrite(10, 0, 50), new EarliestOffset(59, 1)));
    assertViolated(Violation.Rule.EARLY_EXPIRY);
  }

  @Test
  void acceptsAFailureAtANewEpochOnlyAfterADeclaredLoss() {
    events.add(createEpochRefusal(1, 2, 3));
    events.add(new DeclaredLoss(2));
    events.add(createEpochRefusal(3, 2, 3));
    assertViolated(Violation.Rule.UNEXPECTED_FAILURE);
  }

  @Test
  void rejectsAnEpochThatStartsBelowTheTieredOffset() {
    events.addAll(
        List.of(
            new TieredOffset(90, 0, 2),
            new DeclaredLoss(91),
            new TieredOffset(92, 0, 4),
            createEpochRefusal(93, 2, 3)));
    assertViolated();

    events.add(createEpochRefusal(94, 1, 3));
    assertViolated(Violation.Rule.UNEXPECTED_FAILURE);
  }

  @Test
  void rejectsARefusalOfAPositionAtTheStartOfTheEpoch() {
    events.addAll(List.of(new DeclaredLoss(91), createEpochRefusal(92, 2, 2)));
    assertViolated(Violation.Rule.UNEXPECTED_FAILURE);
  }

  private static Failure createEpochRefusal(
      long endNanos, long epochStartOffset, long positionOffset) {
    return new Failure(
        "java",
        endNanos,
        true,
        "bucket 0 %s, and its changes from offset %d on may differ from those already read; the position is at offset %d"
            .formatted(Failure.NEW_EPOCH_MESSAGE, epochStartOffset, positionOffset));
  }

  /** Adds a scan of one column as of end offset 3. */
  private void addProjectedScan(String column, List<FilterTerm> filter, Long... values) {
    events.add(
        new ProjectedScan(
            "http",
            80,
            81,
            new ScanParameters(null, Map.of(0, 3L), List.of(column), filter, null),
            null,
            Arrays.stream(values)
                .map(value -> ProjectedRow.copyOf(Row.of(column, value)))
                .toList()));
  }

  /** Adds a stream of the column {@code item} that delivers offset 2. */
  private void addProjectedInsert(Long item) {
    events.add(
        new StreamOpened(
            "cli",
            90,
            90,
            90,
            new StreamQuery(
                StreamQuery.Start.OFFSETS, Map.of(0, 2L), 0, true, List.of("item"), false)));
    events.add(
        new ProjectedDelivery(90, 0, 2, 2000, null, ProjectedRow.copyOf(Row.of("item", item))));
  }

  private static Outcome createApplied(long offset) {
    return new Outcome(Outcome.Status.APPLIED, offset);
  }

  private static WriteAttempt createWrite(
      long writeId, long startNanos, long endNanos, Outcome outcome, Operation... operations) {
    return new WriteAttempt(
        "http", startNanos, endNanos, writeId, List.of(operations), false, outcome);
  }

  private void addLookup(long startNanos, long endNanos, VersionedItem result) {
    events.add(new Lookup("java", startNanos, endNanos, KEY, result));
  }

  private void addScan(long nanos, ScanParameters query, Item... rows) {
    events.add(new Scan("java", nanos, nanos + 1, query, null, List.of(rows)));
  }

  /** The stream's id is {@code nanos}. */
  private void addStream(long nanos, StreamQuery query, int... offsets) {
    events.add(new StreamOpened("java", nanos, nanos, nanos, query));
    Arrays.stream(offsets)
        .forEach(offset -> events.add(new Delivery(nanos, nanos + 1, changelog.get(offset))));
  }

  private List<Event> completeRecording() {
    List<Event> all =
        new ArrayList<>(
            List.of(
                new Header(
                    EventLog.FORMAT_VERSION, "table", 1, ItemRows.PLAIN_SCHEMA, originMicros)));
    all.addAll(events);
    all.add(
        new StreamOpened(
            "java", 100, 100, FINAL_STREAM_ID, StreamQuery.of(StreamQuery.Start.EARLIEST, false)));
    changelog.forEach(change -> all.add(new Delivery(FINAL_STREAM_ID, 101, change)));
    all.addAll(List.of(new StreamFinished(FINAL_STREAM_ID), new Trailer(FINAL_STREAM_ID)));
    return all;
  }

  private void assertViolated(Violation.Rule... expected) {
    assertThat(RecordingChecker.checkEvents(completeRecording()).getViolations())
        .extracting(Violation::rule)
        .containsExactly(expected);
  }
}
