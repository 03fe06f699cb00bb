package io.lodestar.testkit.verify;

import static java.util.Objects.requireNonNull;

import io.lodestar.testkit.event.Event.WriteAttempt;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.StreamedChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Matches the writes of one bucket with its changes, one to one. */
final class WriteChecker {
  private final BucketLog bucket;
  private final Report report;
  private final List<ResolvedWrite> resolvedWrites = new ArrayList<>();
  private final BitSet explainedOffsets = new BitSet();

  private WriteChecker(BucketLog bucket, Report report) {
    this.bucket = bucket;
    this.report = report;
  }

  /** Returns the writes that were evaluated, or that took effect without their client knowing. */
  static List<ResolvedWrite> resolveWrites(
      BucketLog bucket, List<WriteAttempt> attempts, Report report) {
    var checker = new WriteChecker(bucket, report);
    List<WriteAttempt> unknownWrites = new ArrayList<>();
    for (List<WriteAttempt> group :
        attempts.stream().collect(Collectors.groupingBy(WriteAttempt::writeId)).values()) {
      WriteAttempt write = checker.mergeAttempts(group);
      switch (write.outcome().status()) {
        case APPLIED -> checker.claimChanges(write, write.outcome().offset());
        case CONDITION_FAILED, NOT_FOUND ->
            checker.resolvedWrites.add(new ResolvedWrite(write, -1));
        case UNKNOWN -> unknownWrites.add(write);
        case REJECTED -> {}
      }
    }
    checker.explainRemainingChanges(unknownWrites);
    return checker.resolvedWrites;
  }

  /** A write can take effect from its first submission until its first result. */
  private WriteAttempt mergeAttempts(List<WriteAttempt> attempts) {
    WriteAttempt first =
        Collections.min(attempts, Comparator.comparingLong(WriteAttempt::startNanos));
    List<WriteAttempt> evaluated =
        attempts.stream()
            .filter(attempt -> attempt.outcome().isEvaluated())
            .sorted(Comparator.comparingLong(WriteAttempt::endNanos))
            .toList();
    if (evaluated.stream().map(WriteAttempt::outcome).distinct().count() > 1) {
      report.addViolation(
          Violation.Rule.RETRY_RESULT, "one idempotency key got different results: %s", evaluated);
    }
    Outcome outcome =
        attempts.stream().anyMatch(attempt -> attempt.outcome().equals(Outcome.UNKNOWN))
            ? Outcome.UNKNOWN
            : Outcome.REJECTED;
    return new WriteAttempt(
        first.client(),
        first.startNanos(),
        evaluated.isEmpty() ? Long.MAX_VALUE : evaluated.getFirst().endNanos(),
        first.writeId(),
        first.operations(),
        first.ordered(),
        evaluated.isEmpty() ? outcome : evaluated.getFirst().outcome());
  }

  private void claimChanges(WriteAttempt write, long offset) {
    StreamedChange first = bucket.findChange(offset);
    if (first == null || explainedOffsets.get((int) offset) || !canHaveCaused(write, first)) {
      report.addViolation(Violation.Rule.LOST_WRITE, "%s, but that offset has %s", write, first);
      return;
    }
    var resolved = new ResolvedWrite(write, offset);
    resolvedWrites.add(resolved);
    WriteModel.Evaluation expected = WriteModel.evaluateWrite(write, bucket, offset);
    if (expected.status() != Outcome.Status.APPLIED) {
      report.addViolation(
          Violation.Rule.CONDITION,
          "%s made %s, but should be %s",
          write,
          first,
          expected.status());
    }
    for (int index = 0; index < expected.afterImages().size(); index++) {
      StreamedChange change = bucket.findChange(offset + index);
      if (change == null
          || explainedOffsets.get((int) offset + index)
          || !change.findKey().equals(write.operations().get(index).key())
          || !expected.afterImages().get(index).equals(Optional.ofNullable(change.after()))) {
        report.addViolation(
            Violation.Rule.WRITE_EFFECT,
            "operation %s of %s should give %s, but gave %s",
            index,
            write,
            expected.afterImages().get(index),
            change);
      }
    }
    explainedOffsets.set((int) offset, (int) resolved.getEndOffset());
  }

  private static boolean canHaveCaused(WriteAttempt write, StreamedChange change) {
    Operation operation = write.operations().getFirst();
    return change.findKey().equals(operation.key())
        && (change.after() == null
            ? operation.kind() == Operation.Kind.DELETE
            : change.after().writeId() == write.writeId());
  }

  /**
   * A delete stores no write id, so several unknown ones may fit a change. The one that names the
   * version is used up first, because it fits no other change. The change counts as submitted with
   * the earliest of them.
   */
  private void explainRemainingChanges(List<WriteAttempt> unknownWrites) {
    unknownWrites.sort(
        Comparator.comparing(
                (WriteAttempt write) ->
                    write.operations().getFirst().condition() == Operation.Condition.NONE)
            .thenComparingLong(WriteAttempt::startNanos));
    Map<Key, List<WriteAttempt>> candidates =
        unknownWrites.stream()
            .collect(
                Collectors.groupingBy(
                    write -> write.operations().getFirst().key(),
                    Collectors.toCollection(ArrayList::new)));
    for (int offset = explainedOffsets.nextClearBit(0);
        offset < bucket.getEndOffset();
        offset = explainedOffsets.nextClearBit(offset + 1)) {
      StreamedChange change = requireNonNull(bucket.findChange(offset));
      List<WriteAttempt> writes = candidates.getOrDefault(change.findKey(), new ArrayList<>());
      List<WriteAttempt> causes =
          writes.stream()
              .filter(write -> canHaveCaused(write, change))
              .filter(
                  write ->
                      change.after() != null
                          || WriteModel.evaluateWrite(write, bucket, change.offset()).status()
                              == Outcome.Status.APPLIED)
              .toList();
      if (!causes.isEmpty()) {
        writes.remove(causes.getFirst());
        claimChanges(
            Collections.min(causes, Comparator.comparingLong(WriteAttempt::startNanos)), offset);
        report.incrementCount("unknown writes that took effect");
      } else {
        report.addViolation(
            Violation.Rule.UNEXPLAINED_CHANGE,
            "%s is a duplicate, or from a write that failed or was never sent",
            change);
      }
    }
  }
}
