package io.lodestar.testkit.verify;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Event.Delivery;
import io.lodestar.testkit.event.Event.WriteAttempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that all requests to one bucket are linearizable, which implies that those to each key
 * are.
 *
 * <p>The changelog fixes the order of the applied writes, so only reads and failed writes need a
 * position: an end offset at which the rows explain their result. In order of submission, each
 * takes the lowest one that is not below that of any request which ended before it started. A lower
 * position never constrains a later request more, so this finds a linearization if one exists.
 */
final class LinearizabilityChecker {
  /** A request that changed nothing. {@code matchesAt} tests an exclusive end offset. */
  record Read(Event event, long startNanos, long endNanos, LongPredicate matchesAt) {}

  private record Completion(long endNanos, long endOffset, Event event) {}

  private record Submission(long startNanos, Runnable check) {}

  private final BucketLog bucket;
  private final Report report;
  private final PriorityQueue<Completion> completions =
      new PriorityQueue<>(Comparator.comparingLong(Completion::endNanos));
  private final List<Submission> submissions = new ArrayList<>();
  private final Map<String, Long> endOffsetsByClient = new HashMap<>();

  /** The highest position among the requests that have ended, and the request that has it. */
  private long minEndOffset;

  private @Nullable Event minEndOffsetCause;

  LinearizabilityChecker(BucketLog bucket, Report report) {
    this.bucket = bucket;
    this.report = report;
  }

  void addWrite(ResolvedWrite write) {
    submissions.add(new Submission(write.attempt().startNanos(), () -> checkWrite(write)));
  }

  void addRead(Read read) {
    submissions.add(new Submission(read.startNanos(), () -> findPosition(read, minEndOffset)));
  }

  void addDelivery(Delivery delivery) {
    if (delivery.change().equals(bucket.findChange(delivery.change().offset()))) {
      completions.add(
          new Completion(delivery.endNanos(), delivery.change().offset() + 1, delivery));
    }
  }

  void checkRequests() {
    submissions.sort(Comparator.comparingLong(Submission::startNanos));
    for (Submission submission : submissions) {
      while (!completions.isEmpty() && completions.element().endNanos() < submission.startNanos()) {
        Completion completion = completions.remove();
        if (completion.endOffset() > minEndOffset) {
          minEndOffset = completion.endOffset();
          minEndOffsetCause = completion.event();
        }
      }
      submission.check().run();
    }
  }

  private void checkWrite(ResolvedWrite write) {
    WriteAttempt attempt = write.attempt();
    // A write with an unknown outcome may take effect "now or later", so it has no order.
    boolean ordered = attempt.ordered() && attempt.outcome().isEvaluated();
    long clientEndOffset = ordered ? endOffsetsByClient.getOrDefault(attempt.client(), 0L) : 0;
    long endOffset;
    if (write.offset() < 0) {
      var read =
          new Read(
              attempt,
              attempt.startNanos(),
              attempt.endNanos(),
              end ->
                  WriteModel.evaluateWrite(attempt, bucket, end).status()
                      == attempt.outcome().status());
      endOffset = findPosition(read, Math.max(minEndOffset, clientEndOffset));
    } else {
      if (write.offset() < minEndOffset) {
        report.addViolation(
            Violation.Rule.LINEARIZABILITY,
            "%s is below end offset %s, which was seen earlier by %s",
            write,
            minEndOffset,
            minEndOffsetCause);
      } else if (write.offset() < clientEndOffset) {
        report.addViolation(
            Violation.Rule.WRITE_ORDER,
            "%s is below end offset %s of the client's previous write",
            write,
            clientEndOffset);
      }
      endOffset = write.getEndOffset();
      completions.add(new Completion(attempt.endNanos(), endOffset, attempt));
    }
    if (ordered) {
      endOffsetsByClient.put(attempt.client(), endOffset);
    }
  }

  /**
   * Returns the lowest end offset from {@code lowest} that matches, or else reports a violation.
   */
  @CanIgnoreReturnValue
  private long findPosition(Read read, long lowest) {
    long highest = bucket.getMaxEndOffset(read.endNanos());
    for (long endOffset = lowest; endOffset <= highest; endOffset++) {
      if (read.matchesAt().test(endOffset)) {
        completions.add(new Completion(read.endNanos(), endOffset, read.event()));
        return endOffset;
      }
    }
    report.addViolation(
        Violation.Rule.LINEARIZABILITY,
        "no end offset in %s..%s explains %s; end offset %s was seen earlier by %s",
        lowest,
        highest,
        read.event(),
        minEndOffset,
        minEndOffsetCause);
    return lowest;
  }
}
