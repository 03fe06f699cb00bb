package io.lodestar.storage.wal;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.Arrays;

/**
 * Compresses single entries with the symbols of one segment, so that each can still be read alone.
 * Immutable. See journal/wal-compression.md.
 */
final class EntryCodec {
  /** The end of a payload stays as it is. The encoder reads ahead, and would copy all otherwise. */
  private static final int TAIL_LENGTH = Long.BYTES;

  private static final int MIN_PAYLOAD_LENGTH = 64;

  private final SymbolTable table;

  EntryCodec(SymbolTable table) {
    this.table = table;
  }

  /** Reads the body of a {@link RecordFormat#SYMBOLS} record. */
  static EntryCodec readSymbols(ByteReader body) {
    long[] symbols = new long[SymbolTable.SLOT_COUNT];
    while (body.hasRemaining()) {
      long symbol = body.readLong();
      symbols[SymbolTable.getSlot(symbol)] = symbol;
    }
    return new EntryCodec(new SymbolTable(symbols));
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

  /** {@code buffer} is overwritten. */
  byte[] decode(byte[] array, int offset, int length, ByteWriter buffer) {
    buffer.clear();
    table.decodeValue(array, offset, buffer);
    buffer.writeBytes(array, offset + length - TAIL_LENGTH, TAIL_LENGTH);
    return buffer.toByteArray();
  }
}
