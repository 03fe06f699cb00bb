package io.lodestar.storage.wal;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.CompressedPayload;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compresses single entries with the symbols of one segment, so that each can still be read alone.
 * Immutable. See journal/wal-compression.md.
 */
public final class EntryCodec implements CompressedPayload.Codec {
  /** The end of a payload stays as it is. The encoder reads ahead, and would copy all otherwise. */
  private static final int TAIL_LENGTH = Long.BYTES;

  private static final int MIN_PAYLOAD_LENGTH = 64;

  /** A shard's links and its WAL then share one copy of the symbols in the CPU cache. */
  private static final Interner<EntryCodec> INTERNER = Interners.newWeakInterner();

  private final SymbolTable table;

  /** Grows with each training in the cluster. It is not stored. */
  private final long generation;

  private final boolean isPrivate;
  private final int hashCode;

  private EntryCodec(SymbolTable table, long generation, boolean isPrivate) {
    this.isPrivate = isPrivate;
    this.table = table;
    this.generation = generation;
    hashCode = Arrays.hashCode(table.getSymbols());
  }

  static EntryCodec create(SymbolTable table, long generation) {
    return INTERNER.intern(new EntryCodec(table, generation, /* isPrivate= */ false));
  }

  /** Returns a codec with fragments of values that will be erased, which no peer may store. */
  static EntryCodec createPrivate(SymbolTable table, long generation) {
    return new EntryCodec(table, generation, /* isPrivate= */ true);
  }

  boolean isPrivate() {
    return isPrivate;
  }

  /** Reverses {@link #write}. */
  public static EntryCodec read(ByteReader input) {
    long generation = input.readVarLong();
    return create(readTable(input), generation);
  }

  /** Reads the body of a {@link RecordFormat#SYMBOLS} record. */
  static EntryCodec readSymbols(ByteReader body) {
    return create(readTable(body), 0);
  }

  private static SymbolTable readTable(ByteReader input) {
    long[] symbols = new long[SymbolTable.SLOT_COUNT];
    while (input.hasRemaining()) {
      long symbol = input.readLong();
      symbols[SymbolTable.getSlot(symbol)] = symbol;
    }
    return new SymbolTable(symbols);
  }

  @Override
  public void write(ByteWriter output) {
    output.writeVarLong(generation);
    output.writeBytes(encodeSymbols());
  }

  long getGeneration() {
    return generation;
  }

  /** All shards order codecs alike, and so come to use the same one. */
  boolean supersedes(EntryCodec other) {
    return generation == other.generation
        ? hashCode > other.hashCode
        : generation > other.generation;
  }

  byte[] encodeSymbols() {
    var body = new ByteWriter();
    Arrays.stream(table.getSymbols()).filter(symbol -> symbol != 0).forEach(body::writeLong);
    return body.toByteArray();
  }

  /** Appends {@code payload} compressed, or nothing if that would save less than an eighth. */
  boolean tryEncode(byte[] payload, ByteWriter output) {
    if (payload.length < MIN_PAYLOAD_LENGTH) {
      return false;
    }
    int start = output.getLength();
    int headLength = payload.length - TAIL_LENGTH;
    table.encodeValue(payload, 0, headLength, output);
    output.writeBytes(payload, headLength, TAIL_LENGTH);
    if (output.getLength() - start > payload.length - payload.length / 8) {
      output.truncate(start);
      return false;
    }
    return true;
  }

  static int readPayloadLength(byte[] array, int offset, int length) {
    int headLength = new ByteReader(array, offset, length).readVarInt();
    if (headLength < 0 || headLength > GroupLog.MAX_PAYLOAD_BYTES - TAIL_LENGTH) {
      throw new MalformedDataException("a compressed entry has the length " + headLength);
    }
    return headLength + TAIL_LENGTH;
  }

  @Override
  public byte[] decode(byte[] array, int offset, int length) {
    if (length <= TAIL_LENGTH) {
      throw new MalformedDataException("a compressed entry has only " + length + " bytes");
    }
    int payloadLength = readPayloadLength(array, offset, length);
    if (payloadLength > (long) length * Long.BYTES) {
      throw new MalformedDataException(length + " compressed bytes cannot hold " + payloadLength);
    }
    byte[] payload = new byte[payloadLength];
    try {
      table.decodeValue(array, offset, payload, 0);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("a compressed entry of " + length + " bytes is truncated");
    }
    System.arraycopy(
        array, offset + length - TAIL_LENGTH, payload, payloadLength - TAIL_LENGTH, TAIL_LENGTH);
    return payload;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof EntryCodec codec
            && generation == codec.generation
            && hashCode == codec.hashCode
            && Arrays.equals(table.getSymbols(), codec.table.getSymbols()));
  }

  @Override
  public int hashCode() {
    return hashCode;
  }
}
