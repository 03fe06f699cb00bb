package io.lodestar.client.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.stream.ReaderRpcs;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;

/** Where a stream starts in each bucket. */
public sealed interface StreamStart {
  /** The first change that has not expired. */
  StreamStart EARLIEST = new Earliest();

  /** The first change that is committed after the stream is opened. */
  StreamStart LATEST = new Latest();

  /** See {@link #EARLIEST}. */
  record Earliest() implements StreamStart {}

  /** See {@link #LATEST}. */
  record Latest() implements StreamStart {}

  /** The first change at or after {@code time}, or the current end if there is none. */
  record AtTime(Instant time) implements StreamStart {
    /** Rounds up to the precision of timestamps, so that no earlier change is included. */
    public AtTime {
      time = time.plusNanos(999).truncatedTo(ChronoUnit.MICROS);
    }
  }

  /**
   * The offsets that a named reader has committed; see {@link NamedReaders}.
   *
   * @param fallback the start of the buckets without a committed offset
   */
  record Committed(String readerName, StreamStart fallback) implements StreamStart {
    public Committed {
      ReaderRpcs.checkReaderName(readerName);
      checkArgument(!(fallback instanceof Committed), "the fallback is another named reader");
    }
  }

  /** The first offset to read, by bucket. Only these buckets are read. */
  record AtOffsets(TablePosition offsets) implements StreamStart {
    public AtOffsets {
      offsets
          .getOffsets()
          .forEach(
              (bucket, offset) ->
                  checkArgument(offset >= 0, "offset %s of bucket %s is negative", offset, bucket));
    }

    /** Starts at {@linkplain TablePosition#ofBareOffsets bare offsets}. */
    public AtOffsets(Map<Integer, Long> offsets) {
      this(TablePosition.ofBareOffsets(offsets));
    }
  }
}
