package io.lodestar.server.bucket;

import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.history.UnreliableTimes.Range;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.clock.ClusterClock;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Chooses the timestamps of a leader's entries. A write never waits for a right time: if there is
 * none, its entry records which times have become {@link UnreliableTimes unreliable}.
 */
final class Timestamper {
  private final ClusterClock clock;
  private final EntryBuilder entry;

  /** As of the last sealed entry. */
  private UnreliableTimes loggedTimes;

  private long regressionStartMicros = UnreliableTimes.UNKNOWN_START;
  private boolean searching;

  Timestamper(ClusterClock clock, EntryBuilder entry, UnreliableTimes loggedTimes) {
    this.clock = clock;
    this.entry = entry;
    this.loggedTimes = loggedTimes;
  }

  byte[] sealEntry() {
    ClusterClock.Reading now = clock.readTime();
    UnreliableTimes times =
        now.verified() || !entry.hasChanges()
            ? computeTimes(now)
            : loggedTimes.openRange(Math.max(entry.getLastTimestampMicros(), now.micros()));
    if (!times.equals(loggedTimes)) {
      entry.addUnreliableTimes(times);
      loggedTimes = times;
    }
    return entry.seal(now.micros());
  }

  /** Returns whether {@link #sealEntry} has something to record even without a write. */
  boolean needsEntry() {
    return !computeTimes(clock.readTime()).equals(loggedTimes);
  }

  /** Returns whether {@code appliedTimes} are known to be exactly the unreliable ones. */
  boolean isComplete(UnreliableTimes appliedTimes) {
    ClusterClock.Reading now = clock.readTime();
    return (now.verified() || !now.isInFuture(entry.getLastTimestampMicros()))
        && !needsSearch(appliedTimes)
        && computeTimes(now).equals(appliedTimes);
  }

  /**
   * Starts to find the start of a regression, if it is unknown. Changes with future timestamps may
   * have happened at any time after the last one with a past timestamp.
   *
   * @param search returns the log's last timestamp that is at most its argument, or an earlier one
   */
  void searchRegressionStart(LongFunction<CompletableFuture<Long>> search) {
    Range regression = loggedTimes.regression();
    if (regression != null && needsSearch(loggedTimes) && !searching) {
      searching = true;
      search
          .apply(regression.endMicros())
          .whenComplete(
              (startMicros, failure) -> {
                searching = false;
                if (failure == null && regression.equals(loggedTimes.regression())) {
                  regressionStartMicros = startMicros;
                }
              });
    }
  }

  private UnreliableTimes computeTimes(ClusterClock.Reading now) {
    if (!now.verified()) {
      return loggedTimes;
    }
    long lastMicros = entry.getLastTimestampMicros();
    UnreliableTimes times = loggedTimes;
    Range regression = times.regression();
    // A further step back can put timestamps before a regression's start into the future too.
    long reachedMicros = regression == null ? lastMicros : regression.endMicros();
    if (now.isInFuture(reachedMicros)) {
      regressionStartMicros = UnreliableTimes.UNKNOWN_START;
      return times
          .openRange(lastMicros)
          .withRegression(new Range(regressionStartMicros, now.micros()));
    }
    if (regression != null && needsSearch(times)) {
      times = times.withRegression(new Range(regressionStartMicros, regression.endMicros()));
    }
    if (!times.hasOpenRange() || now.micros() < lastMicros) {
      return times;
    }
    if (clock.hasSteppedOver(lastMicros)) {
      // The clocks were behind, so the timestamps before the open range were right.
      return times.withRegression(null).closeRange(now.micros());
    }
    return needsSearch(times) ? times : times.confirmRegression().closeRange(now.micros());
  }

  private static boolean needsSearch(UnreliableTimes times) {
    Range regression = times.regression();
    return regression != null && regression.startMicros() == UnreliableTimes.UNKNOWN_START;
  }
}
