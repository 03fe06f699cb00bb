package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.parquet.column.ChunkInfo;
import java.util.AbstractList;
import java.util.RandomAccess;
import org.apache.parquet.format.RowGroup;

/**
 * The chunks of one row group in a third of the heap that their objects would take. A footer of an
 * earlier release can have millions.
 */
final class PackedChunks extends AbstractList<ChunkInfo> implements RandomAccess {
  /** The approximate heap size of one chunk. */
  static final int BYTES_PER_CHUNK = 24;

  private final long groupPosition;
  private final int[] offsets;
  private final byte[] packed;

  /** The checksums are undefined until {@link #readChecksums}. */
  PackedChunks(RowGroup group) {
    groupPosition = group.getFile_offset();
    offsets = new int[group.getColumnsSize()];
    ByteWriter output = new ByteWriter();
    for (int field = 0; field < offsets.length; field++) {
      ChunkInfo chunk = ChunkInfo.fromFooter(group.getColumns().get(field), /* checksum= */ 0);
      offsets[field] = output.reserve(Integer.BYTES);
      boolean hasBounds = chunk.minValue() <= chunk.maxValue();
      output.writeBoolean(hasBounds);
      output.writeVarLong(chunk.position() - groupPosition);
      output.writeVarInt(chunk.length());
      output.writeBoolean(chunk.isCompressed());
      output.writeVarLong(chunk.nullCount());
      if (hasBounds) {
        output.writeVarLong(chunk.minValue());
        output.writeVarLong(chunk.maxValue());
      }
    }
    packed = output.toByteArray();
  }

  /** Reads one checksum for each chunk. In a footer they follow all row groups. */
  void readChecksums(ByteReader input) {
    for (int offset : offsets) {
      Bytes.putInt(packed, offset, input.readInt());
    }
  }

  @Override
  public ChunkInfo get(int field) {
    ByteReader input = new ByteReader(packed, offsets[field], packed.length - offsets[field]);
    int checksum = input.readInt();
    boolean hasBounds = input.readBoolean();
    return new ChunkInfo(
        groupPosition + input.readVarLong(),
        input.readVarInt(),
        checksum,
        input.readBoolean(),
        input.readVarLong(),
        hasBounds ? input.readVarLong() : Long.MAX_VALUE,
        hasBounds ? input.readVarLong() : Long.MIN_VALUE);
  }

  @Override
  public int size() {
    return offsets.length;
  }
}
