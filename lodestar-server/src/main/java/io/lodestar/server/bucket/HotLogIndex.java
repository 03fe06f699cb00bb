package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.bucket.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Sampled positions of a bucket's hot log, which map offsets and times to entries. The first is the
 * start of the hot log. The log is only ever cut at one of them, or at its applied end.
 */
final class HotLogIndex {
  private static final long SAMPLE_INTERVAL_BYTES = 128 << 10;
  private static final long SAMPLE_INTERVAL_MICROS = 1_000_000;
  private static final int MAX_SAMPLE_COUNT = 4096;

  private final List<LogPosition> samples = new ArrayList<>();

  // Copies from the last sample, which save each entry three cache misses.
  private long lastByteCount;
  private long lastTimestampMicros;

  HotLogIndex(LogPosition start) {
    samples.add(start);
    copyLastSample();
  }

  int getSampleCount() {
    return samples.size();
  }

  LogPosition getStart() {
    return samples.getFirst();
  }

  /** Offers the position after a newly applied entry. */
  void offer(LogPosition position) {
    if (position.byteCount() - lastByteCount >= SAMPLE_INTERVAL_BYTES
        || position.timestampMicros() - lastTimestampMicros >= SAMPLE_INTERVAL_MICROS) {
      add(position);
    }
  }

  /** Adds {@code position} unless it is already the last sample. */
  void add(LogPosition position) {
    if (position.index() <= samples.getLast().index()) {
      return;
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      for (int index = 1; index < MAX_SAMPLE_COUNT / 2; index++) {
        samples.set(index, samples.get(2 * index));
      }
      samples.subList(MAX_SAMPLE_COUNT / 2, MAX_SAMPLE_COUNT).clear();
    }
    samples.add(position);
    copyLastSample();
  }

  /**
   * Returns the last sample whose {@code field}, which never decreases, is at most {@code limit};
   * else the start.
   */
  LogPosition findFloor(ToLongFunction<LogPosition> field, long limit) {
    return samples.get(findFloorIndex(field, limit));
  }

  /**
   * Returns the size of the changes between the position whose {@code field} is {@code value} and
   * {@code end}, interpolated between the samples.
   */
  long estimateBytesAfter(ToLongFunction<LogPosition> field, long value, LogPosition end) {
    if (value >= field.applyAsLong(end)) {
      return 0;
    }
    int floorIndex = findFloorIndex(field, value);
    LogPosition floor = samples.get(floorIndex);
    LogPosition next = floorIndex + 1 < samples.size() ? samples.get(floorIndex + 1) : end;
    double fraction =
        (double) (field.applyAsLong(next) - Math.max(value, field.applyAsLong(floor)))
            / (double) Math.max(1, field.applyAsLong(next) - field.applyAsLong(floor));
    return end.byteCount()
        - next.byteCount()
        + (long) ((double) (next.byteCount() - floor.byteCount()) * fraction);
  }

  /** Makes {@code start} the start of the hot log. */
  void setStart(LogPosition start) {
    samples.removeIf(sample -> sample.index() <= start.index());
    samples.addFirst(start);
    copyLastSample();
  }

  void write(ByteWriter output) {
    output.writeVarInt(samples.size());
    samples.forEach(sample -> sample.write(output));
  }

  static HotLogIndex read(ByteReader input) {
    int count = input.readCount();
    HotLogIndex index = new HotLogIndex(LogPosition.read(input));
    while (index.samples.size() < count) {
      index.samples.add(LogPosition.read(input));
    }
    index.copyLastSample();
    return index;
  }

  private void copyLastSample() {
    lastByteCount = samples.getLast().byteCount();
    lastTimestampMicros = samples.getLast().timestampMicros();
  }

  private int findFloorIndex(ToLongFunction<LogPosition> field, long limit) {
    int low = 0;
    int high = samples.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (field.applyAsLong(samples.get(middle)) <= limit) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
