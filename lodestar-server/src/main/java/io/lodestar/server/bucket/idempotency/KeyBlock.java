package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * Consecutive uses of idempotency keys, in the same encoding in memory and on disk.
 *
 * <pre>
 *  0 byte formatVersion
 *  1 int  epoch
 *  5 long firstIndex
 * 13 long lastIndex
 * 21 byte isFull
 * 22 records: varlong entry index - firstIndex, then a {@link KeyResult}
 * </pre>
 */
public final class KeyBlock {
  public static final int HEADER_LENGTH = 22;

  /** A record starts at an offset of this many bits. A full block never changes again. */
  static final int OFFSET_BITS = 13;

  static final long NOT_STORED = 0;

  private static final int FORMAT_VERSION = 1;
  private static final int EPOCH_OFFSET = 1;
  private static final int FIRST_INDEX_OFFSET = 5;
  private static final int LAST_INDEX_OFFSET = 13;
  private static final int FULL_OFFSET = 21;

  /** The block's number in the {@link KeyStore}, or {@link #NOT_STORED}. */
  public long number;

  private byte[] array;
  private int length;

  KeyBlock(int epoch, long firstIndex) {
    array = new byte[HEADER_LENGTH];
    length = HEADER_LENGTH;
    array[0] = FORMAT_VERSION;
    Bytes.putInt(array, EPOCH_OFFSET, epoch);
    Bytes.putLong(array, FIRST_INDEX_OFFSET, firstIndex);
    Bytes.putLong(array, LAST_INDEX_OFFSET, firstIndex);
  }

  /** Retains {@code encoded}. */
  KeyBlock(byte[] encoded, long number) {
    if (encoded.length < HEADER_LENGTH || encoded[0] != FORMAT_VERSION) {
      throw new MalformedDataException(
          "a key block of " + encoded.length + " bytes lacks format version " + FORMAT_VERSION);
    }
    this.number = number;
    array = encoded;
    length = encoded.length;
  }

  /** Returns the encoding in its first {@link #getLength} bytes; all of them in a full block. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  public boolean isFull() {
    return array[FULL_OFFSET] != 0;
  }

  public int getEpoch() {
    return Bytes.getInt(array, EPOCH_OFFSET);
  }

  public long getLastIndex() {
    return Bytes.getLong(array, LAST_INDEX_OFFSET);
  }

  /**
   * Adds a record, and returns its offset. {@code index} is at least {@link #getLastIndex}. The
   * block is full once it reaches {@code targetLength}, or the range of an offset.
   */
  int append(long index, KeyResult result, long targetLength) {
    var record = new ByteWriter();
    record.writeVarLong(index - Bytes.getLong(array, FIRST_INDEX_OFFSET));
    result.write(record);
    int offset = length;
    length += record.getLength();
    boolean isFull = length >= Math.min(targetLength, 1 << OFFSET_BITS);
    array = isFull ? Arrays.copyOf(array, length) : ByteArrays.grow(array, length);
    array[FULL_OFFSET] = (byte) (isFull ? 1 : 0);
    System.arraycopy(record.getArray(), 0, array, offset, record.getLength());
    Bytes.putLong(array, LAST_INDEX_OFFSET, index);
    return offset;
  }

  ByteReader openRecords(int offset) {
    return new ByteReader(array, offset, length - offset);
  }

  /** Reads the entry index with which a record starts. */
  long readIndex(ByteReader records) {
    return Bytes.getLong(array, FIRST_INDEX_OFFSET) + records.readVarLong();
  }
}
