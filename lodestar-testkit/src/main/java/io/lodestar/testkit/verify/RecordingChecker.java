package io.lodestar.testkit.verify;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Event.ClocksBehind;
import io.lodestar.testkit.event.Event.ClocksCorrected;
import io.lodestar.testkit.event.Event.DeclaredLoss;
import io.lodestar.testkit.event.Event.Delivery;
import io.lodestar.testkit.event.Event.EarliestOffset;
import io.lodestar.testkit.event.Event.ExpiringWrite;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.Event.Fault;
import io.lodestar.testkit.event.Event.Header;
import io.lodestar.testkit.event.Event.Lookup;
import io.lodestar.testkit.event.Event.ProjectedDelivery;
import io.lodestar.testkit.event.Event.ProjectedScan;
import io.lodestar.testkit.event.Event.ReaderCommit;
import io.lodestar.testkit.event.Event.ReaderOffsets;
import io.lodestar.testkit.event.Event.Scan;
import io.lodestar.testkit.event.Event.StockEvent;
import io.lodestar.testkit.event.Event.StreamFinished;
import io.lodestar.testkit.event.Event.StreamOpened;
import io.lodestar.testkit.event.Event.TieredOffset;
import io.lodestar.testkit.event.Event.Trailer;
import io.lodestar.testkit.event.Event.TransactionInDoubt;
import io.lodestar.testkit.event.Event.WriteAttempt;
import io.lodestar.testkit.event.Event.WrongClockMajority;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.StreamedChange;
import io.lodestar.testkit.event.TableEvent;
import io.lodestar.testkit.event.TtlEvent;
import io.lodestar.testkit.transaction.TransactionChecker;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Runs all checks on a recording. The changelog that was read last is their reference. */
public final class RecordingChecker {
  /** The time for nodes to compare their corrected clocks, and for earlier refusals to arrive. */
  private static final Duration CLOCK_RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration MAX_HISTORY_LAG = Duration.ofMinutes(5);

  private final List<Event> events;
  private final Report report;
  private final ChangelogChecker requests;
  private final FinalChangelog changelog;

  /** What a named reader's offsets may be: the last acknowledged commit, or any failed one. */
  private final Set<Map<Integer, Long>> failedCommits = new HashSet<>();

  private Map<Integer, Long> acknowledgedCommit = Map.of();

  private RecordingChecker(List<Event> events, ChangelogChecker requests, Report report) {
    this.events = events;
    this.requests = requests;
    changelog = requests.changelog;
    this.report = report;
  }

  public static Report checkEvents(List<Event> events) {
    var header = (Header) events.getFirst();
    checkArgument(
        header.formatVersion() == EventLog.FORMAT_VERSION,
        "formatVersion=%s is not %s",
        header.formatVersion(),
        EventLog.FORMAT_VERSION);
    var report = new Report();
    var epochRefusals = new EpochRefusals(events);
    RangeSet<Long> wrongClockPeriods = findWrongClockPeriods(events);
    selectEvents(events, Failure.class)
        .forEach(failure -> checkFailure(failure, wrongClockPeriods, epochRefusals, report));
    ReusedNameChecker.checkEvents(events, report);
    checkTransactions(events, report);
    selectEvents(events, TtlEvent.class).forEach(new TtlChecker(report)::checkEvent);
    report.updateMaximum("columns", header.schema().getColumnCount());
    report.updateMaximum("key columns", header.schema().getKeyColumnCount());
    Optional<Trailer> trailer = selectEvents(events, Trailer.class).findFirst();
    if (trailer.isEmpty()) {
      report.addViolation(Violation.Rule.STREAM_END, "the final changelog was not read");
      return report;
    }
    List<StreamedChange> changes =
        selectEvents(events, Delivery.class)
            .filter(delivery -> delivery.streamId() == trailer.get().streamId())
            .map(Delivery::change)
            .toList();
    List<WriteAttempt> writes = selectEvents(events, WriteAttempt.class).toList();
    ChangelogChecker.checkWrites(header.bucketCount(), changes, writes, report)
        .ifPresent(
            requests -> new RecordingChecker(events, requests, report).checkRequests(header));
    return report;
  }

  static <T> Stream<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }

  private static void checkTransactions(List<Event> events, Report report) {
    TransactionChecker.Findings findings =
        TransactionChecker.checkEvents(
            selectEvents(events, StockEvent.class).map(StockEvent::event).toList());
    findings
        .statistics()
        .forEach((name, count) -> report.updateMaximum("transactions: " + name, count));
    findings
        .violations()
        .forEach(text -> report.addViolation(Violation.Rule.TRANSACTION, "%s", text));
    selectEvents(
            events.stream().takeWhile(event -> !(event instanceof DeclaredLoss)).toList(),
            TransactionInDoubt.class)
        .forEach(doubt -> report.addViolation(Violation.Rule.TRANSACTION, "%s", doubt));
  }

  private static void checkFailure(
      Failure failure,
      RangeSet<Long> wrongClockPeriods,
      EpochRefusals epochRefusals,
      Report report) {
    boolean expected =
        failure.message().contains(Failure.NEW_EPOCH_MESSAGE)
            ? epochRefusals.isJustified(failure)
            : failure.expected() || isKeyRefusalOfWrongClocks(failure, wrongClockPeriods);
    if (expected) {
      report.incrementCount(
          "unavailable: "
              + failure.client()
              + ": "
              + Ascii.truncate(
                  failure
                      .message()
                      .replaceAll("promises_\\w+|[0-9a-f-]{36}|\\d+", "#")
                      .replace('\n', ' '),
                  110,
                  "..."));
    } else {
      report.addViolation(Violation.Rule.UNEXPECTED_FAILURE, "%s", failure);
    }
  }

  /** Returns the times at which a correct idempotency key may seem ahead of the cluster time. */
  private static RangeSet<Long> findWrongClockPeriods(List<Event> events) {
    RangeSet<Long> periods = TreeRangeSet.create();
    for (Event event : events) {
      if (event instanceof ClocksBehind behind) {
        periods.add(Range.atLeast(behind.startNanos()));
      } else if (event instanceof ClocksCorrected corrected) {
        periods.remove(Range.greaterThan(corrected.endNanos() + CLOCK_RECOVERY_TIMEOUT.toNanos()));
      }
    }
    return periods;
  }

  private static boolean isKeyRefusalOfWrongClocks(
      Failure failure, RangeSet<Long> wrongClockPeriods) {
    return wrongClockPeriods.contains(failure.endNanos())
        && failure.message().contains("over a minute ahead of the cluster time");
  }

  private void checkRequests(Header header) {
    var times = new TimeChecker(header.originMicros(), report);
    var streams = new StreamChecker(changelog, header.schema(), times, report);
    var scans =
        new ScanChecker(changelog, header.schema(), times, requests.linearizability, report);
    for (Event event : events) {
      switch (event) {
        case WriteAttempt write ->
            report.incrementCount(
                "write attempts: " + write.client() + " " + write.outcome().status());
        case Lookup lookup -> {
          report.incrementCount("lookups: " + lookup.client());
          requests.addLookup(lookup);
        }
        case Scan scan -> {
          report.incrementCount(
              (scan.query().owner() == null ? "scans: " : "bucket key scans: ") + scan.client());
          scans.checkScan(scan);
        }
        case ProjectedScan scan -> {
          report.incrementCount("scans: " + scan.client());
          report.incrementCount("projected scans: " + scan.client());
          scans.checkScan(scan);
        }
        case StreamOpened opened -> streams.addStream(opened);
        case Delivery delivery -> {
          streams.checkDelivery(delivery);
          requests.addDelivery(delivery);
        }
        case ProjectedDelivery delivery -> streams.checkDelivery(delivery);
        case StreamFinished finished -> streams.checkEnd(finished);
        case ReaderCommit commit -> addCommit(commit);
        case ReaderOffsets offsets -> checkReaderOffsets(offsets);
        case TieredOffset sample -> checkHistoryLag(sample);
        case ExpiringWrite write -> times.addWrite(write);
        case EarliestOffset sample -> times.checkExpiry(sample);
        case WrongClockMajority _ -> times.allowWrongTimes();
        case Fault fault ->
            report.incrementCount("faults: " + fault.description().replaceAll(" .*", ""));
        case Header _,
            ClocksBehind _,
            ClocksCorrected _,
            DeclaredLoss _,
            Failure _,
            Trailer _,
            StockEvent _,
            TransactionInDoubt _,
            TableEvent _,
            TtlEvent _ -> {}
      }
    }
    requests.checkLinearizability();
  }

  private void addCommit(ReaderCommit commit) {
    if (commit.acknowledged()) {
      acknowledgedCommit = commit.offsets();
    } else {
      failedCommits.add(commit.offsets());
    }
  }

  private void checkReaderOffsets(ReaderOffsets read) {
    report.incrementCount("named reader offsets read");
    if (!read.offsets().equals(acknowledgedCommit) && !failedCommits.contains(read.offsets())) {
      report.addViolation(
          Violation.Rule.NAMED_READER, "%s after the commit of %s", read, acknowledgedCommit);
    }
  }

  /** The lag is the age, in whole seconds, of the oldest acknowledged write that is not tiered. */
  private void checkHistoryLag(TieredOffset sample) {
    BucketLog log = changelog.getBucket(sample.bucket());
    Duration lag = Duration.ZERO;
    while (sample.offset() >= 0
        && log.getMinEndOffset(sample.startNanos() - lag.toNanos()) > sample.offset()) {
      lag = lag.plusSeconds(1);
    }
    report.updateMaximum("max history lag in seconds", lag.toSeconds());
    if (lag.compareTo(MAX_HISTORY_LAG) > 0 || sample.offset() > log.getEndOffset()) {
      report.addViolation(
          Violation.Rule.HISTORY_LAG,
          "%s has a lag of %s; the end offset is %s",
          sample,
          lag,
          log.getEndOffset());
    }
  }
}
