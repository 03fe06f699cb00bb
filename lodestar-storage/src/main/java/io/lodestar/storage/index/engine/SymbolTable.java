package io.lodestar.storage.index.engine;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import java.util.Arrays;

/**
 * Compresses single values with a static table of 8-byte symbols, so that a lookup decodes only its
 * own row and a merge decodes none. Immutable. journal/index-compression.md compares it with LZ4
 * and zstd.
 *
 * <pre>
 * value         varint decodedLength, tokens
 * 0x00 to 0x7f  this byte
 * 0x80 to 0xdf  with the next byte, 0x8000 + (length - 3) * 4096 + slot: a prefix of that symbol
 * 0xe0 to 0xff  the next 1 to 32 bytes
 * </pre>
 */
public final class SymbolTable {
  private static final int SLOT_BITS = 12;
  public static final int SLOT_COUNT = 1 << SLOT_BITS;
  public static final int MIN_MATCH_LENGTH = 3;

  private static final int MATCH_TOKEN = 0x80;
  private static final int LITERALS_TOKEN = 0xe0;
  private static final int MAX_LITERAL_COUNT = 32;
  private static final long SIGN_BITS = 0x8080_8080_8080_8080L;
  private static final long PREFIX_MASK = (1L << (Byte.SIZE * MIN_MATCH_LENGTH)) - 1;

  /** A token's bytes are copied as one word, which may pass the end of the output. */
  private static final int SLACK_LENGTH = 2 * Long.BYTES;

  private final long[] symbols;

  /** Each symbol has its first byte in the low bits. The encoder finds it in {@link #getSlot}. */
  public SymbolTable(long[] symbols) {
    this.symbols = symbols;
  }

  public static SymbolTable read(ByteReader input) {
    long[] symbols = new long[SLOT_COUNT];
    Arrays.setAll(symbols, _ -> input.readLong());
    return new SymbolTable(symbols);
  }

  public void write(ByteWriter output) {
    Arrays.stream(symbols).forEach(output::writeLong);
  }

  public long[] getSymbols() {
    return symbols;
  }

  public static int getSlot(long word) {
    return ((int) (word & PREFIX_MASK) * 0x9e37_79b1) >>> (Integer.SIZE - SLOT_BITS);
  }

  /** Returns how many leading bytes {@code word} has in common with the symbol of its slot. */
  public int getMatchLength(long word) {
    return Long.numberOfTrailingZeros(word ^ symbols[getSlot(word)]) >>> 3;
  }

  public void encodeValue(byte[] source, int offset, int length, ByteWriter output) {
    output.writeVarInt(length);
    int end = offset + length;
    byte[] input = source;
    int position = offset;
    if (end + Long.BYTES > source.length) {
      input = Arrays.copyOfRange(source, offset, end + Long.BYTES);
      position = 0;
      end = length;
    }
    int target = output.reserve(length + length / MAX_LITERAL_COUNT + SLACK_LENGTH);
    output.truncate(encodeTokens(input, position, end, output.getArray(), target));
  }

  public static int getDecodedLength(byte[] source, int offset) {
    return Bytes.getVarInt(source, offset);
  }

  /** Appends the value at {@code offset}, whose checksum has been verified. */
  public void decodeValue(byte[] source, int offset, ByteWriter output) {
    int length = getDecodedLength(source, offset);
    int target = output.reserve(length + SLACK_LENGTH);
    decodeValue(source, offset, output.getArray(), target);
    output.truncate(target + length);
  }

  /**
   * Writes the value to {@code output} at {@code start}, and may overwrite the next seven bytes.
   */
  public void decodeValue(byte[] source, int offset, byte[] output, int start) {
    int length = getDecodedLength(source, offset);
    int position = offset + Bytes.getVarIntLength(length);
    int target = start;
    int end = start + length;
    while (target < end) {
      if (position <= source.length - Long.BYTES) {
        // Copies the leading bytes that stand for themselves without a branch, which would
        // mispredict.
        long word = Bytes.getLong(source, position);
        int count = Long.numberOfTrailingZeros(word & SIGN_BITS) >>> 3;
        Bytes.putLong(output, target, word);
        position += count;
        target += count;
        if (target >= end) {
          break;
        }
      }
      int token = source[position++] & 0xff;
      if (token < MATCH_TOKEN) {
        output[target++] = (byte) token;
      } else if (token < LITERALS_TOKEN) {
        int code = (token - MATCH_TOKEN) << Byte.SIZE | (source[position++] & 0xff);
        Bytes.putLong(output, target, symbols[code & (SLOT_COUNT - 1)]);
        target += (code >>> SLOT_BITS) + MIN_MATCH_LENGTH;
      } else {
        int count = token - LITERALS_TOKEN + 1;
        if (count <= Long.BYTES && position <= source.length - Long.BYTES) {
          Bytes.putLong(output, target, Bytes.getLong(source, position));
        } else {
          System.arraycopy(source, position, output, target, count);
        }
        position += count;
        target += count;
      }
    }
  }

  /** Appends a row in {@link RowLayout} with its value encoded, unless that is empty. */
  public void encodeRow(byte[] row, int offset, ByteWriter output) {
    convertRow(row, offset, /* encodes= */ true, output);
  }

  /** Reverses {@link #encodeRow}. */
  public void decodeRow(byte[] row, int offset, ByteWriter output) {
    convertRow(row, offset, /* encodes= */ false, output);
  }

  private void convertRow(byte[] row, int offset, boolean encodes, ByteWriter output) {
    int start = output.getLength();
    int prefixLength = RowLayout.HEADER_LENGTH + RowLayout.getKeyLength(row, offset);
    int valueLength = RowLayout.getValueLength(row, offset);
    output.writeBytes(row, offset, prefixLength);
    if (valueLength > 0 && encodes) {
      encodeValue(row, offset + prefixLength, valueLength, output);
    } else if (valueLength > 0) {
      decodeValue(row, offset + prefixLength, output);
    }
    RowLayout.setValueLength(output.getArray(), start, output.getLength() - start - prefixLength);
  }

  /** Returns the end of the tokens. {@code input} has eight readable bytes after {@code end}. */
  private int encodeTokens(byte[] input, int start, int end, byte[] output, int outputOffset) {
    int target = outputOffset;
    int literalStart = start;
    int position = start;
    while (position <= end - MIN_MATCH_LENGTH) {
      long word = Bytes.getLong(input, position);
      int slot = getSlot(word);
      long difference = word ^ symbols[slot];
      if ((difference & PREFIX_MASK) != 0) {
        position++;
        continue;
      }
      if (position > literalStart) {
        target = encodeLiterals(input, literalStart, position, output, target);
      }
      int length = Math.min(Long.numberOfTrailingZeros(difference) >>> 3, end - position);
      int code = (length - MIN_MATCH_LENGTH) << SLOT_BITS | slot;
      output[target] = (byte) (MATCH_TOKEN + (code >>> Byte.SIZE));
      output[target + 1] = (byte) code;
      target += 2;
      position += length;
      literalStart = position;
    }
    return end > literalStart ? encodeLiterals(input, literalStart, end, output, target) : target;
  }

  private static int encodeLiterals(byte[] input, int start, int end, byte[] output, int offset) {
    int count = end - start;
    if (count > Long.BYTES) {
      return encodeLongLiterals(input, start, end, output, offset);
    }
    long word = Bytes.getLong(input, start);
    // Bytes below 0x80 need no header. This has no branch, since it would be unpredictable.
    int headerLength = Long.signum((word & SIGN_BITS) << (Long.SIZE - Byte.SIZE * count)) & 1;
    output[offset] = (byte) (LITERALS_TOKEN + count - 1);
    Bytes.putLong(output, offset + headerLength, word);
    return offset + headerLength + count;
  }

  private static int encodeLongLiterals(
      byte[] input, int start, int end, byte[] output, int offset) {
    int target = offset;
    for (int position = start; position < end; position += MAX_LITERAL_COUNT) {
      int count = Math.min(MAX_LITERAL_COUNT, end - position);
      output[target] = (byte) (LITERALS_TOKEN + count - 1);
      System.arraycopy(input, position, output, target + 1, count);
      target += 1 + count;
    }
    return target;
  }
}
