package io.lodestar.testkit.verify;

import io.lodestar.testkit.event.Event;
import io.lodestar.testkit.event.Event.EarliestOffset;
import io.lodestar.testkit.event.Event.ExpiringWrite;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Checks reads by time and retention against the recorder's clock. */
final class TimeChecker {
  private static final long MAX_SKEW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long originMicros;
  private final Report report;
  private final NavigableMap<Long, ExpiringWrite> expiringWrites = new TreeMap<>();
  private boolean hasRightClockMajority = true;

  TimeChecker(long originMicros, Report report) {
    this.originMicros = originMicros;
    this.report = report;
  }

  /** Exempts all later reads, but not retention. */
  void allowWrongTimes() {
    hasRightClockMajority = false;
  }

  /**
   * Returns the end offset that the timestamps give for a time that {@code read} was answered for.
   */
  long resolveTime(BucketLog log, long timeMicros, Event read) {
    long endOffset = log.findEndOffsetAsOf(timeMicros);
    if (hasRightClockMajority) {
      report.incrementCount("bucket offsets checked against true time");
      long nanos = TimeUnit.MICROSECONDS.toNanos(timeMicros - originMicros);
      long lowest = log.getMinEndOffset(nanos - MAX_SKEW_NANOS);
      long highest = log.getMaxEndOffset(nanos + MAX_SKEW_NANOS);
      if (endOffset < lowest || endOffset > highest) {
        report.addViolation(
            Violation.Rule.TRUE_TIME,
            "nanos=%s resolves to end offset %s, outside %s..%s: %s",
            nanos,
            endOffset,
            lowest,
            highest,
            read);
      }
    }
    return endOffset;
  }

  void addWrite(ExpiringWrite write) {
    expiringWrites.put(write.offset(), write);
  }

  void checkExpiry(EarliestOffset sample) {
    report.updateMaximum("expired changes", sample.offset());
    var newestExpired = expiringWrites.lowerEntry(sample.offset());
    if (newestExpired != null) {
      ExpiringWrite write = newestExpired.getValue();
      if (sample.endNanos() - write.startNanos() < write.retentionNanos()) {
        report.addViolation(Violation.Rule.EARLY_EXPIRY, "%s is above %s", sample, write);
      }
    }
  }
}
