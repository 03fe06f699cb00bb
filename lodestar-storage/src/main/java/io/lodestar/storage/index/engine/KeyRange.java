package io.lodestar.storage.index.engine;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A non-empty range of sort keys. Both bounds are inclusive. */
public record KeyRange(long min, long max) {
  public static final KeyRange ALL = new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE);

  public KeyRange {
    checkArgument(min <= max, "min=%s exceeds max=%s", min, max);
  }

  public static KeyRange read(ByteReader input) {
    long min = input.readLong();
    long max = input.readLong();
    if (min > max) {
      throw new MalformedDataException("a key range has min=" + min + " above max=" + max);
    }
    return new KeyRange(min, max);
  }

  public void write(ByteWriter output) {
    output.writeLong(min);
    output.writeLong(max);
  }

  public boolean contains(long sortKey) {
    return min <= sortKey && sortKey <= max;
  }

  public boolean overlaps(KeyRange other) {
    return min <= other.max && other.min <= max;
  }

  /**
   * Returns this range's fraction of all sort keys, which are hashes, and so about that of the
   * rows.
   */
  public double getFraction() {
    return ((double) ((max - min) >>> 1) + 1) / 0x1p63;
  }

  /** Returns the parts of this range that are in none of {@code others}, in ascending order. */
  public List<KeyRange> subtractAll(List<KeyRange> others) {
    List<KeyRange> parts = new ArrayList<>();
    long start = min;
    for (KeyRange other :
        others.stream()
            .filter(this::overlaps)
            .sorted(Comparator.comparingLong(KeyRange::min))
            .toList()) {
      if (other.min > start) {
        parts.add(new KeyRange(start, other.min - 1));
      }
      if (other.max >= max) {
        return parts;
      }
      start = Math.max(start, other.max + 1);
    }
    parts.add(new KeyRange(start, max));
    return parts;
  }

  /**
   * Returns this range up to the next boundary of {@code partCount} equal parts of all sort keys.
   */
  public KeyRange getFirstPart(int partCount) {
    if (partCount == 1) {
      return this;
    }
    long partLength = Long.divideUnsigned(-1, partCount) + 1;
    long distance = partLength - 1 - Long.remainderUnsigned(min - Long.MIN_VALUE, partLength);
    return Long.compareUnsigned(distance, max - min) < 0 ? new KeyRange(min, min + distance) : this;
  }
}
