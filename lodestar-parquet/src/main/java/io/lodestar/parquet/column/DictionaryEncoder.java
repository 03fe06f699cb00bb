package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.Schema;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Assigns ids to the distinct strings of a column chunk, as long as there are few of them. */
final class DictionaryEncoder {
  private static final int MAX_BYTE_COUNT = 32 << 10;
  private static final int BYTES_PER_ENTRY = 32;
  private static final int SLOTS_PER_ENTRY = 4;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** A first page with at most this many entries sorts them. See {@link #tryAdoptEntries}. */
  private static final int MAX_SORTED_ENTRY_COUNT = 64;

  private final int maxByteCount;
  private final int maxEntryCount;
  private final int tableBits;

  /** The body of the dictionary page: each entry's 4-byte length and content. */
  private final ByteWriter entries = new ByteWriter();

  private final IntArrayList entryOffsets = new IntArrayList();

  /** An open-addressing hash table of id + 1. */
  private final short[] table;

  /** By id: the content and length of an entry of under 8 bytes in one word, else -1. */
  private final LongArrayList shortEntries = new LongArrayList();

  /** {@code availableBytes} is this column's share of the limit on all dictionaries. */
  DictionaryEncoder(int availableBytes) {
    maxByteCount = Math.min(MAX_BYTE_COUNT, Integer.highestOneBit(availableBytes));
    maxEntryCount = maxByteCount / BYTES_PER_ENTRY;
    table = new short[maxEntryCount * SLOTS_PER_ENTRY];
    tableBits = Integer.numberOfTrailingZeros(table.length);
  }

  ByteWriter getEntries() {
    return entries;
  }

  int getEntryCount() {
    return entryOffsets.size();
  }

  /**
   * Appends the page's values as {@code RLE_DICTIONARY}. If the dictionary would grow too large,
   * drops the page's entries and returns false; this method must not be called again before {@link
   * #clear}.
   *
   * @param ids scratch space for a page of values
   */
  boolean encode(ColumnBuffer page, long[] ids, ByteWriter output) {
    int initialEntryCount = getEntryCount();
    int initialLength = entries.getLength();
    // A short value is read as a whole word.
    int contentLength = page.contents.reserve(Long.BYTES);
    page.contents.truncate(contentLength);
    byte[] contents = page.contents.getArray();
    int count = page.valueCount;
    for (int index = 0, offset = 0; index < count; index++) {
      int length = (int) page.values[index];
      int id = findOrAdd(contents, offset, length);
      if (id < 0) {
        entryOffsets.size(initialEntryCount);
        shortEntries.size(initialEntryCount);
        entries.truncate(initialLength);
        return false;
      }
      ids[index] = id;
      offset += length;
    }
    if (initialEntryCount == 0 && getEntryCount() <= MAX_SORTED_ENTRY_COUNT) {
      sortEntries(ids, count);
    }
    // Ids that do not straddle bytes leave their frequencies visible to the compressor.
    int width = 1;
    while (1 << width < getEntryCount()) {
      width *= 2;
    }
    output.writeByte(width);
    if (count > 0) {
      int groupCount = Bytes.getBitmapLength(count);
      Arrays.fill(ids, count, groupCount * Byte.SIZE, 0);
      output.writeVarInt(groupCount << 1 | 1);
      BitPacking.pack(ids, 0, groupCount * Byte.SIZE, width, output);
    }
    return true;
  }

  /**
   * Adds the entries of another chunk, and returns whether each has the same id here, so that the
   * pages of that chunk are valid in this one. That is the rule for a column with a few values.
   *
   * @param source the body of a dictionary page, followed by eight readable bytes
   */
  boolean tryAdoptEntries(ByteReader source) {
    for (int id = 0; source.hasRemaining(); id++) {
      int length = source.readInt();
      if (findOrAdd(source.getArray(), source.skip(length), length) != id) {
        return false;
      }
    }
    return true;
  }

  void clear() {
    entries.clear();
    entryOffsets.clear();
    shortEntries.clear();
    Arrays.fill(table, (short) 0);
  }

  /** Renumbers the entries in the order of their contents, and updates {@code ids}. */
  private void sortEntries(long[] ids, int count) {
    byte[] unsorted = Arrays.copyOf(entries.getArray(), entries.getLength() + Long.BYTES);
    int[] starts = entryOffsets.intStream().map(offset -> offset + Integer.BYTES).toArray();
    int[] ends =
        Arrays.stream(starts)
            .map(start -> start + Bytes.getInt(unsorted, start - Integer.BYTES))
            .toArray();
    int[] order = IntStream.range(0, starts.length).toArray();
    IntArrays.quickSort(
        order,
        (left, right) ->
            Arrays.compareUnsigned(
                unsorted, starts[left], ends[left], unsorted, starts[right], ends[right]));
    clear();
    int[] newIds = new int[order.length];
    for (int id : order) {
      newIds[id] = findOrAdd(unsorted, starts[id], ends[id] - starts[id]);
    }
    for (int index = 0; index < count; index++) {
      ids[index] = newIds[(int) ids[index]];
    }
  }

  /** Returns the id of a value, or -1 if it is new and the dictionary is full. */
  private int findOrAdd(byte[] array, int offset, int length) {
    return length < Long.BYTES
        ? findOrAddShort(array, offset, length)
        : findOrAddLong(array, offset, length);
  }

  private int findOrAddShort(byte[] array, int offset, int length) {
    long content = Bytes.getLong(array, offset) & ((1L << (length * Byte.SIZE)) - 1);
    long word = content | ((long) length << 56);
    int slot = (int) ((word * HASH_MULTIPLIER) >>> (Long.SIZE - tableBits));
    long[] words = shortEntries.elements();
    for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
      if (words[table[slot] - 1] == word) {
        return table[slot] - 1;
      }
    }
    return addEntry(slot, word, array, offset, length);
  }

  private int findOrAddLong(byte[] array, int offset, int length) {
    int slot = (int) Schema.hashKey(array, offset, length) & (table.length - 1);
    byte[] stored = entries.getArray();
    for (; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
      int id = table[slot] - 1;
      int start = entryOffsets.getInt(id) + Integer.BYTES;
      int end = start + Bytes.getInt(stored, start - Integer.BYTES);
      if (Arrays.equals(stored, start, end, array, offset, offset + length)) {
        return id;
      }
    }
    return addEntry(slot, -1, array, offset, length);
  }

  /** Returns the new id, or -1 if the dictionary is full. */
  private int addEntry(int slot, long word, byte[] array, int offset, int length) {
    if (getEntryCount() == maxEntryCount || entries.getLength() + length > maxByteCount) {
      return -1;
    }
    entryOffsets.add(entries.getLength());
    shortEntries.add(word);
    entries.writeInt(length);
    entries.writeBytes(array, offset, length);
    table[slot] = (short) getEntryCount();
    return getEntryCount() - 1;
  }
}
