package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import java.util.Objects;

/**
 * What a bucket's log knew besides its changes, when a range of them was tiered.
 *
 * @param checksum the running checksum of the entry with the range's last change, or 0 if unknown
 * @param terms the last that wrote the changes up to there, and possibly some later ones
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LogSummary(long checksum, UnreliableTimes unreliableTimes, TermLog terms) {
  public static final LogSummary EMPTY = new LogSummary(0, UnreliableTimes.NONE, TermLog.EMPTY);

  public LogSummary {
    // Format versions before 5 lack the terms.
    terms = Objects.requireNonNullElse(terms, TermLog.EMPTY);
    // A decoded head would otherwise hold an empty instance and its list for each bucket.
    unreliableTimes =
        UnreliableTimes.NONE.equals(unreliableTimes) ? UnreliableTimes.NONE : unreliableTimes;
  }
}
