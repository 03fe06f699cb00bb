package io.lodestar.testkit.transaction;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.FormatMethod;
import io.lodestar.testkit.transaction.TransactionEvent.StockChange;
import io.lodestar.testkit.transaction.TransactionEvent.StockCut;
import io.lodestar.testkit.transaction.TransactionEvent.StockLookup;
import io.lodestar.testkit.transaction.TransactionEvent.TransactionAttempt;
import io.lodestar.testkit.transaction.TransactionOutcome.ChangePosition;
import io.lodestar.testkit.transaction.TransactionOutcome.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks P7 and P8 on the events of the {@link StockTables}, which began empty. */
public final class TransactionChecker {
  /** The descriptions of the violations, and counts that show what was covered. */
  public record Findings(List<String> violations, Map<String, Long> statistics) {}

  /** All attempts of one transaction, and its changes. */
  private static final class Submission {
    final long id;
    final List<StockOperation> operations;
    final Map<Integer, StockChange> changesByIndex = new TreeMap<>();
    long startNanos = Long.MAX_VALUE;

    /** When {@link #outcome} was first received, if it is final. */
    long endNanos = Long.MAX_VALUE;

    TransactionOutcome outcome = TransactionOutcome.UNAVAILABLE;

    Submission(TransactionAttempt attempt) {
      id = attempt.transactionId();
      operations = attempt.operations();
    }

    boolean isPartial() {
      return !changesByIndex.isEmpty() && changesByIndex.size() < operations.size();
    }

    @Override
    public String toString() {
      return "transaction %d (%s, operations %s, changes %s)"
          .formatted(id, outcome, operations, changesByIndex);
    }
  }

  private record TaggedOperation(Submission submission, int index) {}

  private final Findings findings = new Findings(new ArrayList<>(), new TreeMap<>());
  private final Map<Long, Submission> submissions = new TreeMap<>();
  private final Map<Long, TaggedOperation> operationsByTag = new HashMap<>();
  private final Map<StockKey, RowHistory> rows = new HashMap<>();

  private TransactionChecker() {}

  public static Findings checkEvents(List<? extends TransactionEvent> events) {
    var checker = new TransactionChecker();
    selectEvents(events, TransactionAttempt.class).forEach(checker::addAttempt);
    selectEvents(events, StockChange.class).forEach(checker::addChange);
    checker.submissions.values().forEach(checker::checkOutcome);
    selectEvents(events, StockLookup.class).forEach(checker::checkLookup);
    selectEvents(events, StockCut.class).forEach(checker::checkCut);
    return checker.findings;
  }

  /** Returns the changes of each transaction that lacks some, by its id. */
  public static Map<Long, List<StockChange>> findPartialTransactions(
      List<? extends TransactionEvent> events) {
    var checker = new TransactionChecker();
    selectEvents(events, TransactionAttempt.class).forEach(checker::addAttempt);
    selectEvents(events, StockChange.class).forEach(checker::addChange);
    Map<Long, List<StockChange>> changes = new TreeMap<>();
    checker.submissions.values().stream()
        .filter(Submission::isPartial)
        .forEach(partial -> changes.put(partial.id, List.copyOf(partial.changesByIndex.values())));
    return changes;
  }

  private static <T> Stream<T> selectEvents(List<?> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }

  private void addAttempt(TransactionAttempt attempt) {
    TransactionOutcome outcome = attempt.outcome();
    incrementCount(attempt.client() + " " + outcome.status().name().toLowerCase(Locale.ROOT));
    Submission submission =
        submissions.computeIfAbsent(attempt.transactionId(), _ -> new Submission(attempt));
    for (int index = 0; index < submission.operations.size(); index++) {
      operationsByTag.put(
          StockOperation.computeTag(submission.id, index), new TaggedOperation(submission, index));
    }
    submission.startNanos = Math.min(submission.startNanos, attempt.startNanos());
    if (!submission.outcome.hasFinalStatus()) {
      submission.outcome = outcome.status() == Status.UNAVAILABLE ? submission.outcome : outcome;
    } else if (outcome.hasFinalStatus() && !outcome.equals(submission.outcome)) {
      addViolation("a repetition got %s for %s", outcome, submission);
    }
    if (outcome.hasFinalStatus()) {
      submission.endNanos = Math.min(submission.endNanos, attempt.endNanos());
    }
  }

  private void addChange(StockChange change) {
    incrementCount("changes");
    RowHistory row = getHistory(change.key());
    if (!Objects.equals(change.before(), row.getCurrentRow())) {
      addViolation("%s follows the row %s", change, row.getCurrentRow());
    }
    long tag = findTag(change, row);
    TaggedOperation tagged = operationsByTag.get(tag);
    if (tagged == null) {
      addViolation("%s belongs to no operation", change);
      row.addVersion(change.after(), tag, Long.MIN_VALUE, Long.MAX_VALUE);
      return;
    }
    Submission submission = tagged.submission();
    if (submission.changesByIndex.putIfAbsent(tagged.index(), change) != null) {
      addViolation("%s repeats an operation of %s", change, submission);
    }
    StockOperation operation = submission.operations.get(tagged.index());
    if (!operation.isConditionMet(change.before())) {
      addViolation("the condition was false at %s of %s", change, submission);
    }
    if (!operation.key().equals(change.key()) || !hasEffect(operation, tag, change)) {
      addViolation("%s is not the effect of its operation in %s", change, submission);
    }
    if (submission.endNanos < row.getEarliestNanos()) {
      addViolation("%s follows a write that began after the end of %s", change, submission);
    }
    int previousIndex = findPreviousOnRow(submission.operations, tagged.index());
    if (previousIndex >= 0
        && row.getLastTag() != StockOperation.computeTag(submission.id, previousIndex)) {
      addViolation("%s does not follow operation %d of %s", change, previousIndex, submission);
    }
    row.addVersion(change.after(), tag, submission.startNanos, submission.endNanos);
  }

  private static long findTag(StockChange change, RowHistory row) {
    StockRow before = requireNonNullElse(change.before(), StockRow.ZERO);
    StockRow after = change.after();
    if (after == null) {
      return row.getLastTag() + 1;
    }
    return after.writerTag() != before.writerTag()
        ? after.writerTag()
        : after.tagSum() - before.tagSum();
  }

  private static boolean hasEffect(StockOperation operation, long tag, StockChange change) {
    try {
      return Objects.equals(operation.computeRow(change.before(), tag), change.after());
    } catch (ArithmeticException overflow) {
      return false;
    }
  }

  private static int findPreviousOnRow(List<StockOperation> operations, int index) {
    int previousIndex = index - 1;
    while (previousIndex >= 0
        && !operations.get(previousIndex).key().equals(operations.get(index).key())) {
      previousIndex--;
    }
    return previousIndex;
  }

  private void checkOutcome(Submission submission) {
    TransactionOutcome outcome = submission.outcome;
    int changeCount = submission.changesByIndex.size();
    if (submission.isPartial()) {
      addViolation("only some operations applied of %s", submission);
    }
    if (outcome.status() == Status.APPLIED) {
      List<ChangePosition> positions =
          submission.changesByIndex.values().stream()
              .map(change -> new ChangePosition(change.bucket(), change.offset()))
              .toList();
      if (!positions.equals(outcome.positions())) {
        addViolation("the changes are not at the acknowledged offsets of %s", submission);
      }
    } else if (outcome.status() == Status.UNKNOWN) {
      incrementCount(changeCount > 0 ? "unknown, and applied" : "unknown, and not applied");
    } else if (changeCount > 0) {
      addViolation("changes exist although the outcome had no effect: %s", submission);
    } else if (outcome.hasFinalStatus() && !isFailureJustified(submission)) {
      addViolation("no version during the call explains the failure of %s", submission);
    }
  }

  private boolean isFailureJustified(Submission submission) {
    TransactionOutcome outcome = submission.outcome;
    return IntStream.range(0, submission.operations.size())
        .filter(index -> outcome.status() == Status.OVERFLOW || index == outcome.failedIndex())
        .anyMatch(
            index ->
                getHistory(submission.operations.get(index).key())
                    .listVersions(submission.startNanos, submission.endNanos)
                    .stream()
                    .anyMatch(row -> evaluateUpTo(submission, index, row) == outcome.status()));
  }

  /** Evaluates the operations on one row, and returns the status of that at {@code lastIndex}. */
  private static Status evaluateUpTo(Submission submission, int lastIndex, @Nullable StockRow row) {
    StockKey key = submission.operations.get(lastIndex).key();
    for (int index = 0; index <= lastIndex; index++) {
      StockOperation operation = submission.operations.get(index);
      if (!operation.key().equals(key)) {
        continue;
      } else if (!operation.isConditionMet(row)) {
        return index == lastIndex ? Status.CONDITION_FAILED : Status.UNKNOWN;
      }
      try {
        row = operation.computeRow(row, 0);
      } catch (ArithmeticException overflow) {
        return index == lastIndex ? Status.OVERFLOW : Status.UNKNOWN;
      }
    }
    return Status.APPLIED;
  }

  private void checkLookup(StockLookup lookup) {
    incrementCount("lookups");
    List<@Nullable StockRow> versions =
        getHistory(lookup.key()).listVersions(lookup.startNanos(), lookup.endNanos());
    if (!versions.contains(lookup.row())) {
      addViolation("%s returned none of the versions during its call: %s", lookup, versions);
    }
  }

  private void checkCut(StockCut cut) {
    incrementCount("cuts");
    for (Submission submission : submissions.values()) {
      int includedCount = 0;
      int excludedCount = 0;
      for (StockChange change : submission.changesByIndex.values()) {
        Map<Integer, Long> endOffsets = cut.endOffsets().get(change.key().tableIndex());
        if (endOffsets != null && change.offset() < endOffsets.getOrDefault(change.bucket(), 0L)) {
          includedCount++;
        } else if (endOffsets != null) {
          excludedCount++;
        }
      }
      if (excludedCount > 0 && includedCount > 0) {
        addViolation("%s splits %s", cut, submission);
      } else if (excludedCount > 0 && submission.endNanos < cut.startNanos()) {
        addViolation("%s lacks the earlier %s", cut, submission);
      }
    }
  }

  private RowHistory getHistory(StockKey key) {
    return rows.computeIfAbsent(key, _ -> new RowHistory());
  }

  private void incrementCount(String name) {
    findings.statistics().merge(name, 1L, Long::sum);
  }

  @FormatMethod
  private void addViolation(String format, @Nullable Object... arguments) {
    findings.violations().add(String.format(format, arguments));
  }
}
