package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.stream.StreamRpcs;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket's log knew besides its changes, when a range of them was tiered.
 *
 * @param checksum the running checksum of the entry with the range's last change, or 0 if unknown
 * @param terms the last that wrote the changes up to there, and possibly some later ones
 * @param firstPrepareOffset no change below it is part of a transaction between buckets; null if
 *     the bucket has had none
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LogSummary(
    long checksum,
    UnreliableTimes unreliableTimes,
    TermLog terms,
    @Nullable Long firstPrepareOffset) {
  public static final LogSummary EMPTY = new LogSummary(0, UnreliableTimes.NONE, TermLog.EMPTY);

  public LogSummary(long checksum, UnreliableTimes unreliableTimes, TermLog terms) {
    this(checksum, unreliableTimes, terms, null);
  }

  public LogSummary {
    if (Objects.equals(firstPrepareOffset, StreamRpcs.NO_PREPARE_OFFSET)) {
      firstPrepareOffset = null;
    }
    // Format versions before 5 lack the terms.
    terms = Objects.requireNonNullElse(terms, TermLog.EMPTY);
    // A decoded head would otherwise hold an empty instance and its list for each bucket.
    unreliableTimes =
        UnreliableTimes.NONE.equals(unreliableTimes) ? UnreliableTimes.NONE : unreliableTimes;
  }

  /** Returns {@code later}, with this first prepare if a declared loss made the log forget it. */
  LogSummary mergeLater(LogSummary later) {
    return firstPrepareOffset == null
        ? later
        : new LogSummary(
            later.checksum,
            later.unreliableTimes,
            later.terms,
            Math.min(firstPrepareOffset, later.getFirstPrepareOffsetOrMax()));
  }

  long getFirstPrepareOffsetOrMax() {
    return Objects.requireNonNullElse(firstPrepareOffset, Long.MAX_VALUE);
  }
}
