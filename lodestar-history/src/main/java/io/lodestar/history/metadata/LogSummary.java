package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.lodestar.core.history.UnreliableTimes;

/**
 * What a bucket's log knew besides its changes, when a range of them was tiered.
 *
 * @param checksum the running checksum of the entry with the range's last change, or 0 if unknown
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LogSummary(long checksum, UnreliableTimes unreliableTimes) {
  public static final LogSummary EMPTY = new LogSummary(0, UnreliableTimes.NONE);

  public LogSummary {
    // A decoded head would otherwise hold an empty instance and its list for each bucket.
    unreliableTimes =
        UnreliableTimes.NONE.equals(unreliableTimes) ? UnreliableTimes.NONE : unreliableTimes;
  }
}
