package io.lodestar.testkit.event;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a stream.
 *
 * @param offsets for {@code OFFSETS}; only these buckets are read
 * @param timeMicros for {@code TIME}
 * @param follows false to end at the current end
 * @param columns null for all
 */
public record StreamQuery(
    Start start,
    Map<Integer, Long> offsets,
    long timeMicros,
    boolean follows,
    @Nullable List<String> columns,
    boolean prefersHistory) {
  /** The name under which a stream with the start {@code NAMED_READER} commits. */
  public static final String READER_NAME = "follower";

  /** How the first offset of each bucket is chosen. */
  public enum Start {
    EARLIEST,
    LATEST,
    OFFSETS,
    TIME,
    NAMED_READER
  }

  public static StreamQuery of(Start start, boolean follows) {
    return new StreamQuery(start, Map.of(), 0, follows, null, false);
  }

  public static StreamQuery ofOffsets(Map<Integer, Long> offsets, boolean follows) {
    return new StreamQuery(Start.OFFSETS, Map.copyOf(offsets), 0, follows, null, false);
  }
}
