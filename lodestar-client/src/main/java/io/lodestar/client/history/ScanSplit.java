package io.lodestar.client.history;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Comparison;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An independent part of a scan. It names offsets and no files, so it stays valid, in any process,
 * until retention removes them.
 *
 * @param columns the indexes of the selected columns
 * @param ranges for each bucket, the versions to return. The rows are those as of the end of the
 *     range.
 */
public record ScanSplit(
    UUID tableUuid, List<Integer> columns, List<Comparison> filter, List<OffsetRange> ranges) {
  private static final int FORMAT_VERSION = 1;

  public ScanSplit {
    columns = List.copyOf(columns);
    filter = List.copyOf(filter);
    ranges = List.copyOf(ranges);
  }

  /** Decodes the result of {@link #toBytes}, or throws {@link MalformedDataException}. */
  public static ScanSplit fromBytes(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the split has format version " + version + "; expected " + FORMAT_VERSION);
    }
    return new ScanSplit(
        new UUID(input.readLong(), input.readLong()),
        readList(input, input::readVarInt),
        readList(
            input,
            () ->
                new Comparison(
                    input.readVarInt(),
                    Comparison.Operator.fromCode(input.readByte()),
                    input.readSizedBytes())),
        readList(
            input,
            () -> new OffsetRange(input.readVarInt(), input.readVarLong(), input.readVarLong())));
  }

  public byte[] toBytes() {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeLong(tableUuid.getMostSignificantBits());
    output.writeLong(tableUuid.getLeastSignificantBits());
    output.writeVarInt(columns.size());
    columns.forEach(output::writeVarInt);
    output.writeVarInt(filter.size());
    for (Comparison comparison : filter) {
      output.writeVarInt(comparison.column());
      output.writeByte(comparison.operator().getCode());
      output.writeSizedBytes(comparison.cell());
    }
    output.writeVarInt(ranges.size());
    for (OffsetRange range : ranges) {
      output.writeVarInt(range.bucket());
      output.writeVarLong(range.startOffset());
      output.writeVarLong(range.endOffset());
    }
    return output.toByteArray();
  }

  private static <T> List<T> readList(ByteReader input, Supplier<T> readElement) {
    return Stream.generate(readElement).limit(input.readCount()).toList();
  }
}
