package io.lodestar.server.bucket;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Detects gaps between the cluster times of applied entries. A log without one shows that some
 * leader served throughout, even if this replica applied the entries late. It is not stored.
 */
final class EntryGaps {
  /** Longer than a failover, and well below the shortest long stall. */
  static final long MIN_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private OptionalLong lastEntryMicros = OptionalLong.empty();

  /** When this replica applied the entry that followed the last gap. */
  private long gapAppliedNanos;

  /** An unknown {@code entryMicros} counts as a gap, and so does the time before the first call. */
  void recordEntry(OptionalLong entryMicros, long nowNanos) {
    if (entryMicros.isEmpty()
        || lastEntryMicros.isEmpty()
        || Math.abs(entryMicros.getAsLong() - lastEntryMicros.getAsLong())
            >= TimeUnit.NANOSECONDS.toMicros(MIN_GAP_NANOS)) {
      gapAppliedNanos = nowNanos;
    }
    lastEntryMicros = entryMicros;
  }

  /** Returns whether an entry that was applied from {@code startNanos} on may follow a gap. */
  boolean hasGapSince(long startNanos) {
    return lastEntryMicros.isEmpty() || gapAppliedNanos - startNanos >= 0;
  }
}
