package io.lodestar.core.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.row.Timestamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The times that a bucket's timestamps cannot resolve to an offset, because changes near them were
 * stamped without a right clock.
 *
 * @param ranges sorted and disjoint. The last is open while timestamps are unreliable.
 * @param regression set while the log's last timestamp is ahead of the cluster time. It ends at the
 *     cluster time of that discovery, and starts at a timestamp in the log before that, or at
 *     {@link #UNKNOWN_START}. All times from its start on are unreliable.
 */
public record UnreliableTimes(List<Range> ranges, @Nullable Range regression) {
  public static final UnreliableTimes NONE = new UnreliableTimes(List.of(), null);
  public static final long UNKNOWN_START = Long.MIN_VALUE;
  public static final long OPEN_END = Long.MAX_VALUE;

  /** Beyond this count, the closest ranges are joined. */
  private static final int MAX_RANGE_COUNT = 16;

  /** Times since the epoch, with both ends included. */
  public record Range(long startMicros, long endMicros) {
    public Range {
      checkArgument(
          startMicros <= endMicros, "startMicros=%s exceeds endMicros=%s", startMicros, endMicros);
    }

    /** Returns the error message for {@code timeMicros}, which is in this range. */
    public String describeRefusal(int bucket, long timeMicros) {
      return "time "
          + Timestamps.toInstant(timeMicros)
          + " cannot be resolved: "
          + describeCause("bucket " + bucket);
    }

    /** {@code owner} names the bucket or table that has this range. */
    public String describeCause(String owner) {
      return String.format(
          "clocks were wrong or unverified, so the timestamps of %s are unreliable from %s until %s; use offsets or a time outside that range",
          owner,
          startMicros <= 0 ? "its start" : Timestamps.toInstant(startMicros),
          endMicros == OPEN_END ? "now" : Timestamps.toInstant(endMicros));
    }

    private static Range read(ByteReader input) {
      return new Range(input.readLong(), input.readLong());
    }

    private void write(ByteWriter output) {
      output.writeLong(startMicros);
      output.writeLong(endMicros);
    }
  }

  public static UnreliableTimes read(ByteReader input) {
    List<Range> ranges = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      ranges.add(Range.read(input));
    }
    return new UnreliableTimes(List.copyOf(ranges), input.readBoolean() ? Range.read(input) : null);
  }

  public void write(ByteWriter output) {
    output.writeVarInt(ranges.size());
    ranges.forEach(range -> range.write(output));
    output.writeBoolean(regression != null);
    if (regression != null) {
      regression.write(output);
    }
  }

  /** Returns the unreliable range that contains {@code timeMicros}. */
  public Optional<Range> findRange(long timeMicros) {
    return findOverlap(timeMicros, timeMicros);
  }

  /** Returns the first unreliable range with a time from {@code minMicros} to {@code maxMicros}. */
  public Optional<Range> findOverlap(long minMicros, long maxMicros) {
    return confirmRegression().ranges.stream()
        .filter(range -> range.startMicros <= maxMicros && minMicros <= range.endMicros)
        .findFirst();
  }

  /** Returns the times that are unreliable in any of {@code parts}, with no regression. */
  public static UnreliableTimes uniteAll(Stream<UnreliableTimes> parts) {
    return parts.map(UnreliableTimes::confirmRegression).reduce(NONE, UnreliableTimes::addAll);
  }

  public boolean hasOpenRange() {
    return !ranges.isEmpty() && ranges.get(ranges.size() - 1).endMicros == OPEN_END;
  }

  /** Adds all times from {@code startMicros} on. */
  public UnreliableTimes openRange(long startMicros) {
    return addRanges(List.of(new Range(startMicros, OPEN_END)));
  }

  /** Ends the open range. */
  public UnreliableTimes closeRange(long endMicros) {
    return new UnreliableTimes(
        ranges.stream()
            .map(
                range ->
                    range.endMicros == OPEN_END
                        ? new Range(range.startMicros, Math.max(range.startMicros, endMicros))
                        : range)
            .toList(),
        regression);
  }

  public UnreliableTimes withRegression(@Nullable Range newRegression) {
    return new UnreliableTimes(ranges, newRegression);
  }

  /** Makes the regression, if there is one, part of the open range. */
  public UnreliableTimes confirmRegression() {
    return regression == null ? this : openRange(regression.startMicros).withRegression(null);
  }

  /** Returns the times that are unreliable in this or in {@code other}. */
  public UnreliableTimes addAll(UnreliableTimes other) {
    return addRanges(other.ranges)
        .withRegression(
            regression == null
                    || (other.regression != null
                        && other.regression.endMicros < regression.endMicros)
                ? other.regression
                : regression);
  }

  private UnreliableTimes addRanges(List<Range> added) {
    List<Range> result =
        new ArrayList<>(
            Stream.concat(ranges.stream(), added.stream())
                .sorted(Comparator.comparingLong(Range::startMicros))
                .toList());
    for (int index = 1; index < result.size(); ) {
      if (result.get(index).startMicros <= result.get(index - 1).endMicros) {
        joinWithPrevious(result, index);
      } else {
        index++;
      }
    }
    while (result.size() > MAX_RANGE_COUNT) {
      joinWithPrevious(
          result,
          IntStream.range(1, result.size())
              .boxed()
              .min(
                  Comparator.comparingLong(
                      index -> result.get(index).startMicros - result.get(index - 1).endMicros))
              .orElseThrow());
    }
    return new UnreliableTimes(List.copyOf(result), regression);
  }

  private static void joinWithPrevious(List<Range> sortedRanges, int index) {
    Range next = sortedRanges.remove(index);
    Range previous = sortedRanges.get(index - 1);
    sortedRanges.set(
        index - 1, new Range(previous.startMicros, Math.max(previous.endMicros, next.endMicros)));
  }
}
