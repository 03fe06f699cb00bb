package io.lodestar.storage.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of one {@link MemoryDisk} file, both in the page cache and on the device. */
final class MemoryInode {
  /** A sector is written whole or not at all. */
  static final int SECTOR_SIZE = 512;

  private static final byte[] ZERO_SECTOR = new byte[SECTOR_SIZE];

  // Sectors are shared between the lists and between copies; only a dirty sector is modified.
  private List<byte[]> cachedSectors = new ArrayList<>();
  private final List<byte[]> durableSectors = new ArrayList<>();
  private final BitSet dirtySectors = new BitSet();
  private long cachedSize;
  private long durableSize;

  long getSize() {
    return cachedSize;
  }

  void read(long position, byte[] target, int offset, int length) {
    for (int done = 0; done < length; ) {
      int start = (int) ((position + done) % SECTOR_SIZE);
      int count = Math.min(length - done, SECTOR_SIZE - start);
      byte[] sector = cachedSectors.get((int) ((position + done) / SECTOR_SIZE));
      System.arraycopy(sector, start, target, offset + done, count);
      done += count;
    }
  }

  void write(long position, byte[] source, int offset, int length) {
    cachedSize = Math.max(cachedSize, position + length);
    resizeSectors(cachedSectors, cachedSize);
    for (int done = 0; done < length; ) {
      int start = (int) ((position + done) % SECTOR_SIZE);
      int count = Math.min(length - done, SECTOR_SIZE - start);
      byte[] sector = getDirtySector((int) ((position + done) / SECTOR_SIZE));
      System.arraycopy(source, offset + done, sector, start, count);
      done += count;
    }
  }

  /** Truncation is durable at once, which is the worst case for the data that it removes. */
  void truncate(long size) {
    if (size >= cachedSize) {
      return;
    }
    cachedSize = size;
    durableSize = Math.min(durableSize, size);
    resizeSectors(cachedSectors, cachedSize);
    resizeSectors(durableSectors, durableSize);
    dirtySectors.clear(cachedSectors.size(), Integer.MAX_VALUE);
    int tailLength = (int) (size % SECTOR_SIZE);
    if (tailLength > 0) {
      Arrays.fill(getDirtySector(cachedSectors.size() - 1), tailLength, SECTOR_SIZE, (byte) 0);
    }
  }

  void sync() {
    durableSize = cachedSize;
    resizeSectors(durableSectors, durableSize);
    dirtySectors.stream().forEach(index -> durableSectors.set(index, cachedSectors.get(index)));
    dirtySectors.clear();
  }

  /** Marks the dirty sectors clean without writing them, as Linux does after a failed fsync. */
  void failSync() {
    dirtySectors.clear();
  }

  /** Empties the page cache. Each dirty sector was written before with {@code writeProbability}. */
  void losePower(RandomGenerator random, double writeProbability) {
    if (writeProbability > 0 && cachedSize > durableSize) {
      durableSize = random.nextBoolean() ? cachedSize : random.nextLong(durableSize, cachedSize);
      resizeSectors(durableSectors, durableSize);
    }
    dirtySectors.stream()
        .filter(index -> index < durableSectors.size() && random.nextDouble() < writeProbability)
        .forEach(index -> durableSectors.set(index, cachedSectors.get(index)));
    dirtySectors.clear();
    cachedSectors = new ArrayList<>(durableSectors);
    cachedSize = durableSize;
  }

  void flipBit(long bitIndex) {
    int index = (int) (bitIndex / 8 / SECTOR_SIZE);
    for (List<byte[]> sectors : List.of(cachedSectors, durableSectors)) {
      if (index < sectors.size()) {
        byte[] sector = sectors.get(index).clone();
        sector[(int) (bitIndex / 8 % SECTOR_SIZE)] ^= (byte) (1 << (bitIndex % 8));
        sectors.set(index, sector);
      }
    }
  }

  /** Returns a synced file with the content that a reader of this one sees. */
  MemoryInode copy() {
    var copy = new MemoryInode();
    copy.cachedSectors.addAll(cachedSectors);
    dirtySectors.stream().forEach(i -> copy.cachedSectors.set(i, cachedSectors.get(i).clone()));
    copy.durableSectors.addAll(copy.cachedSectors);
    copy.cachedSize = cachedSize;
    copy.durableSize = cachedSize;
    return copy;
  }

  private byte[] getDirtySector(int index) {
    if (!dirtySectors.get(index)) {
      dirtySectors.set(index);
      cachedSectors.set(index, cachedSectors.get(index).clone());
    }
    return cachedSectors.get(index);
  }

  private static void resizeSectors(List<byte[]> sectors, long size) {
    int sectorCount = (int) Math.ceilDiv(size, SECTOR_SIZE);
    while (sectors.size() < sectorCount) {
      sectors.add(ZERO_SECTOR);
    }
    sectors.subList(sectorCount, sectors.size()).clear();
  }
}
