package io.lodestar.client.stream;

import java.util.Map;

/** Where a stream ends in each bucket. */
public sealed interface StreamEnd {
  /** The stream follows the table. */
  StreamEnd NEVER = new Never();

  /** The stream includes every write that was acknowledged before it was opened. */
  StreamEnd CURRENT = new Current();

  /** See {@link #NEVER}. */
  record Never() implements StreamEnd {}

  /** See {@link #CURRENT}. */
  record Current() implements StreamEnd {}

  /** The exclusive end offset of each bucket that is read. The stream waits for it if necessary. */
  record AtOffsets(TablePosition offsets) implements StreamEnd {
    /** Ends at offsets of the table as it is now. */
    public AtOffsets(Map<Integer, Long> offsets) {
      this(TablePosition.ofBareOffsets(offsets));
    }
  }
}
