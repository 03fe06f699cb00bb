package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's newest keys, which are in memory and in every stored state. A record is the varlong
 * distance of its entry from {@link #baseIndex}, and a {@link KeyResult}.
 */
final class OpenKeySegment {
  private static final int TARGET_PAGE_BYTES = 6 << 10;

  /** A slot of the map at its mean load. */
  private static final int MAP_BYTES_PER_KEY = 24;

  private final long baseIndex;
  private final ByteWriter records = new ByteWriter(64);
  private final Long2IntOpenHashMap offsetsById = new Long2IntOpenHashMap(2);
  private long minMillis = Long.MAX_VALUE;
  private long maxMillis;

  OpenKeySegment(long baseIndex) {
    this.baseIndex = baseIndex;
  }

  int getLength() {
    return records.getLength();
  }

  long getMemoryBytes() {
    return records.getArray().length + (long) MAP_BYTES_PER_KEY * offsetsById.size();
  }

  long getMaxMillis() {
    return maxMillis;
  }

  void limitMaxMillis(long millis) {
    maxMillis = Math.min(maxMillis, millis);
  }

  /** Adds a key that was created from {@code fromMillis} to {@code toMillis}, or replaces it. */
  void addKey(long index, KeyResult result, long fromMillis, long toMillis) {
    offsetsById.put(result.id(), records.getLength());
    records.writeVarLong(index - baseIndex);
    result.write(records);
    minMillis = Math.min(minMillis, fromMillis);
    maxMillis = Math.max(maxMillis, toMillis);
  }

  @Nullable KeyResult findResult(long id) {
    int offset = offsetsById.getOrDefault(id, -1);
    if (offset < 0) {
      return null;
    }
    var input = new ByteReader(records.getArray(), offset, records.getLength() - offset);
    input.readVarLong();
    return KeyResult.read(input);
  }

  /** Distributes the records over pages by their ids, in their order, and builds the filter. */
  KeySegment seal() {
    int pageCount = Math.ceilDiv(records.getLength(), TARGET_PAGE_BYTES);
    var writers = new ByteWriter[pageCount];
    Arrays.setAll(writers, _ -> new ByteWriter(Math.min(getLength(), TARGET_PAGE_BYTES * 5 / 4)));
    byte[] filter = KeyBloomFilters.createFilter(offsetsById.size());
    var input = new ByteReader(records.getArray(), 0, records.getLength());
    while (input.hasRemaining()) {
      int offset = input.getPosition();
      input.readVarLong();
      long id = KeyResult.read(input).id();
      KeyBloomFilters.addKey(filter, id);
      writers[Math.floorMod(id, pageCount)].writeBytes(
          records.getArray(), offset, input.getPosition() - offset);
    }
    List<byte[]> pages = new ArrayList<>();
    pages.add(filter);
    Arrays.stream(writers).map(ByteWriter::toByteArray).forEach(pages::add);
    return new KeySegment(baseIndex, minMillis, maxMillis, pages);
  }

  void write(ByteWriter output) {
    output.writeVarLong(baseIndex);
    output.writeVarLong(minMillis);
    output.writeVarLong(maxMillis);
    output.writeSizedBytes(records.getArray(), 0, records.getLength());
  }

  static OpenKeySegment read(ByteReader input) {
    var segment = new OpenKeySegment(input.readVarLong());
    long minMillis = input.readVarLong();
    long maxMillis = input.readVarLong();
    var records = new ByteReader(input.readSizedBytes());
    while (records.hasRemaining()) {
      segment.addKey(
          segment.baseIndex + records.readVarLong(), KeyResult.read(records), minMillis, maxMillis);
    }
    return segment;
  }
}
