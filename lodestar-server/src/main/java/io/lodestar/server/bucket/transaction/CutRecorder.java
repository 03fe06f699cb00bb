package io.lodestar.server.bucket.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A leader's logical clock for cuts. A transaction belongs to the cuts from its number on, which is
 * the greatest that its prepares were given. So this bucket's end offset is in cut {@code c} while
 * its number exceeds {@code c}, it has no prepare up to {@code c}, and no resolution above it.
 */
final class CutRecorder {
  /** A resolution waits this long for a prepare of a lower cut, and then invalidates that cut. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Each advance delays some resolutions, so a bucket with prepares allows few. */
  private static final long MIN_ADVANCE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Shorter than a client's call, which therefore learns what blocks it. */
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int MAX_RECORDED_RANGE_COUNT = 16;

  /** The cuts from {@code start} to just before {@code end} have this end offset. */
  private record RecordedRange(long start, long end, long offset) {}

  private record Request(long cutNumber, long deadlineNanos, Consumer<CutOutcome> callback) {}

  private final LeaderScope scope;
  private final Collection<Participation> participations;
  private final ArrayDeque<RecordedRange> recordedRanges = new ArrayDeque<>(0);
  private final List<Request> requests = new ArrayList<>(0);

  /** The requests whose answers wait for an entry. */
  private final Set<Request> answeredRequests = new LinkedHashSet<>(0);

  private long cutNumber;
  private long resolvedCutNumber;
  private long nextAdvanceNanos;

  CutRecorder(LeaderScope scope, Collection<Participation> participations) {
    this.scope = scope;
    this.participations = participations;
    cutNumber = scope.table().getCutNumber();
    resolvedCutNumber = scope.table().getResolvedCutNumber();
    nextAdvanceNanos = scope.getNanoTime();
  }

  long getCutNumber() {
    return cutNumber;
  }

  boolean isIdle() {
    return requests.isEmpty();
  }

  void raiseCutNumber(long newCutNumber) {
    if (newCutNumber > cutNumber) {
      cutNumber = newCutNumber;
      nextAdvanceNanos = scope.getNanoTime() + MIN_ADVANCE_INTERVAL_NANOS;
    }
  }

  /** Returns whether {@link #tryCloseCutsBelow} must precede a resolution with this number. */
  boolean opensCut(long number) {
    return number > resolvedCutNumber;
  }

  /** Records or invalidates the cuts below {@code number}, unless a young prepare is in one. */
  boolean tryCloseCutsBelow(long number, long nowNanos) {
    long recordedEnd = number;
    for (Participation participation : participations) {
      if (participation.holdsRows() && participation.cutNumber < number) {
        if (nowNanos - participation.startNanos < MAX_DEFERRAL_NANOS) {
          return false;
        }
        recordedEnd = Math.min(recordedEnd, participation.cutNumber);
      }
    }
    if (recordedEnd > resolvedCutNumber) {
      recordedRanges.addLast(
          new RecordedRange(resolvedCutNumber, recordedEnd, scope.entry().getEndOffset()));
      if (recordedRanges.size() > MAX_RECORDED_RANGE_COUNT) {
        recordedRanges.removeFirst();
      }
    }
    resolvedCutNumber = Math.max(resolvedCutNumber, number);
    return true;
  }

  void addRequest(long number, Consumer<CutOutcome> callback) {
    // Real numbers grow far more slowly than this limit, so no request can use them up.
    checkArgument(
        number >= 0 && number <= Math.max(cutNumber, scope.context().readTimeMicros()),
        "cutNumber=%s is out of range",
        number);
    requests.add(new Request(number, scope.getNanoTime() + REQUEST_TIMEOUT_NANOS, callback));
  }

  /** Called while an entry is filled, which then proves the answers. */
  void answerRequests(long nowNanos) {
    if (!requests.isEmpty()) {
      requests.removeIf(request -> tryAnswer(request, nowNanos));
    }
  }

  void abandonRequests() {
    answeredRequests.addAll(requests);
    requests.clear();
    answeredRequests.forEach(request -> request.callback().accept(new CutOutcome.NotLeader()));
    answeredRequests.clear();
  }

  private boolean tryAnswer(Request request, long nowNanos) {
    long number = request.cutNumber();
    if (number >= cutNumber) {
      if (!participations.isEmpty() && nowNanos - nextAdvanceNanos < 0) {
        return false;
      }
      raiseCutNumber(number + 1);
    }
    CutOutcome outcome = findOutcome(number);
    if (outcome instanceof CutOutcome.Blocked && nowNanos - request.deadlineNanos() < 0) {
      return false;
    }
    TransactionTable.logCutNumber(scope.entry().getRecords(), cutNumber);
    answeredRequests.add(request);
    scope
        .leader()
        .runAfterEntry(
            () -> {
              answeredRequests.remove(request);
              request.callback().accept(outcome);
            });
    return true;
  }

  private CutOutcome findOutcome(long number) {
    for (RecordedRange range : recordedRanges) {
      if (number >= range.start() && number < range.end()) {
        return new CutOutcome.Recorded(range.offset());
      }
    }
    for (Participation participation : participations) {
      if (participation.holdsRows() && participation.cutNumber <= number) {
        return new CutOutcome.Blocked(
            "transaction "
                + participation.attempt
                + ", whose coordinator is bucket "
                + TransactionInspector.formatBucket(
                    scope.getRouter().getMetadata(), participation.attempt.groupId()));
      }
    }
    return number < resolvedCutNumber
        ? new CutOutcome.Invalid()
        : new CutOutcome.Recorded(scope.entry().getEndOffset());
  }
}
