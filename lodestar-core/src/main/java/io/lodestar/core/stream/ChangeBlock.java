package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes of several buckets, transposed and compressed column by column. A frame for any
 * projection is a concatenation of these parts, so all readers share the cost of encoding.
 *
 * <pre>
 * frame   byte STREAM_CHANGES, varint rangeCount, ranges, sections: types, timestamps, distances;
 *         then columns, in ascending order, to the end of the frame
 * range   varint bucket, varlong startOffset, varint changeCount
 * column  varint reference, sections: states, cells, oldCells
 * </pre>
 *
 * A distance is the offset minus the previous offset. A cell belongs to the after-image or the
 * deleted row, and an old cell to the before-image of an update that changed the column.
 */
public final class ChangeBlock {
  public static final int STATE_CHANGED = 1;
  public static final int STATE_NULL = 2;
  public static final int STATE_OLD_NULL = 4;

  /** The limit on changes times columns, which bounds the decoded size of a block of nulls. */
  static final int MAX_CELL_COUNT = 1 << 19;

  static final int MAX_CHANGE_COUNT = 1 << 16;
  static final int MAX_DECODED_BYTES = 16 << 20;

  private final List<OffsetRange> ranges;
  private final byte[] header;
  private final byte[] @Nullable [] columns;

  ChangeBlock(List<OffsetRange> ranges, byte[] header, byte[] @Nullable [] columns) {
    this.ranges = ranges;
    this.header = header;
    this.columns = columns;
  }

  public List<OffsetRange> getRanges() {
    return ranges;
  }

  /** Returns the encoded size of all columns. */
  public int getByteCount() {
    int byteCount = header.length;
    for (byte[] column : columns) {
      byteCount += column == null ? 0 : column.length;
    }
    return byteCount;
  }

  /** Returns the parts of the frame for those columns of {@code projection} that the block has. */
  public List<byte[]> listFrameParts(BitSet projection) {
    List<byte[]> parts = new ArrayList<>(List.of(header));
    for (int column = 0; column < columns.length; column++) {
      byte[] encodedColumn = columns[column];
      if (encodedColumn != null && projection.get(column)) {
        parts.add(encodedColumn);
      }
    }
    return parts;
  }

  /** Returns the offset ranges of a block or selection frame, without decoding any change. */
  public static List<OffsetRange> readRanges(byte[] frame) {
    return readRanges(new ByteReader(frame));
  }

  static void writeRanges(List<OffsetRange> ranges, ByteWriter output) {
    output.writeVarInt(ranges.size());
    for (OffsetRange range : ranges) {
      output.writeVarInt(range.bucket());
      output.writeVarLong(range.startOffset());
      output.writeVarLong(range.countChanges());
    }
  }

  static List<OffsetRange> readRanges(ByteReader input) {
    input.skip(1);
    List<OffsetRange> ranges = new ArrayList<>();
    for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
      int bucket = input.readVarInt();
      long startOffset = input.readVarLong();
      long endOffset = startOffset + input.readVarInt();
      if (startOffset < 0 || endOffset <= startOffset) {
        throw new MalformedDataException("invalid offset range " + startOffset + ".." + endOffset);
      }
      ranges.add(new OffsetRange(bucket, startOffset, endOffset));
    }
    return ranges;
  }
}
