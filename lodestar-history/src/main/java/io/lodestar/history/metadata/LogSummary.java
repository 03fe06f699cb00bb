package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.stream.StreamRpcs;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket's log knew besides its changes, when a range of them was tiered.
 *
 * @param checksum the running checksum of the entry with the range's last change, or 0 if unknown
 * @param terms the last that wrote the changes up to there, and possibly some later ones
 * @param firstPrepareOffset no change below it is part of a transaction between buckets; null if
 *     the bucket has had none
 * @param linkedTableIds tables that it has shared transactions with, until the commit moves them to
 *     the {@link Frontier}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LogSummary(
    long checksum,
    UnreliableTimes unreliableTimes,
    TermLog terms,
    @Nullable Long firstPrepareOffset,
    List<Integer> linkedTableIds) {
  public static final LogSummary EMPTY = new LogSummary(0, UnreliableTimes.NONE, TermLog.EMPTY);

  public LogSummary(long checksum, UnreliableTimes unreliableTimes, TermLog terms) {
    this(checksum, unreliableTimes, terms, null, List.of());
  }

  public LogSummary {
    if (Objects.equals(firstPrepareOffset, StreamRpcs.NO_PREPARE_OFFSET)) {
      firstPrepareOffset = null;
    }
    // Format versions before 5 lack the terms and the links.
    linkedTableIds = linkedTableIds == null ? List.of() : List.copyOf(linkedTableIds);
    terms = Objects.requireNonNullElse(terms, TermLog.EMPTY);
    // A decoded head would otherwise hold an empty instance and its list for each bucket.
    unreliableTimes =
        UnreliableTimes.NONE.equals(unreliableTimes) ? UnreliableTimes.NONE : unreliableTimes;
  }

  /** Returns {@code later} without links. A declared loss can make it forget the first prepare. */
  LogSummary mergeLater(LogSummary later) {
    return new LogSummary(
        later.checksum,
        later.unreliableTimes,
        later.terms,
        Math.min(getFirstPrepareOffsetOrMax(), later.getFirstPrepareOffsetOrMax()),
        List.of());
  }

  long getFirstPrepareOffsetOrMax() {
    return Objects.requireNonNullElse(firstPrepareOffset, Long.MAX_VALUE);
  }
}
