package io.lodestar.client.history;

import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Comparison;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An independent part of a scan. It names offsets and no files, so it stays valid, in any process,
 * until retention removes them.
 *
 * @param columns the indexes of the selected columns
 * @param ranges for each bucket, the versions to return. The rows are those as of the end of the
 *     range.
 * @param epochs for each bucket, the epoch of its end offset, as in {@link TablePosition#getEpochs}
 */
public record ScanSplit(
    UUID tableUuid,
    List<Integer> columns,
    List<Comparison> filter,
    List<OffsetRange> ranges,
    Map<Integer, Integer> epochs) {
  private static final int FORMAT_VERSION = 2;

  public ScanSplit {
    columns = List.copyOf(columns);
    filter = List.copyOf(filter);
    ranges = List.copyOf(ranges);
    epochs = TablePosition.of(tableUuid, mapEndOffsets(ranges), epochs).getEpochs();
  }

  /** Creates a split whose offsets apply to any epoch. */
  public ScanSplit(
      UUID tableUuid, List<Integer> columns, List<Comparison> filter, List<OffsetRange> ranges) {
    this(tableUuid, columns, filter, ranges, Map.of());
  }

  /** Returns the position as of which the rows are read. */
  public TablePosition getEndOffsets() {
    return TablePosition.of(tableUuid, mapEndOffsets(ranges), epochs);
  }

  /** Decodes the result of {@link #toBytes}, or throws {@link MalformedDataException}. */
  public static ScanSplit fromBytes(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "the split has format version " + version + "; expected 1.." + FORMAT_VERSION);
    }
    var tableUuid = new UUID(input.readLong(), input.readLong());
    List<Integer> columns = readList(input, input::readVarInt);
    List<Comparison> filter =
        readList(
            input,
            () ->
                new Comparison(
                    input.readVarInt(),
                    Comparison.Operator.fromCode(input.readByte()),
                    input.readSizedBytes()));
    List<OffsetRange> ranges =
        readList(
            input,
            () -> new OffsetRange(input.readVarInt(), input.readVarLong(), input.readVarLong()));
    Map<Integer, Integer> epochs = new TreeMap<>();
    if (version == 1) {
      epochs.putAll(TablePosition.ofLegacyOffsets(tableUuid, mapEndOffsets(ranges)).getEpochs());
    } else {
      for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
        epochs.put(input.readVarInt(), input.readVarInt());
      }
    }
    return new ScanSplit(tableUuid, columns, filter, ranges, epochs);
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
    output.writeVarInt(epochs.size());
    epochs.forEach(
        (bucket, epoch) -> {
          output.writeVarInt(bucket);
          output.writeVarInt(epoch);
        });
    return output.toByteArray();
  }

  private static Map<Integer, Long> mapEndOffsets(List<OffsetRange> ranges) {
    return ranges.stream()
        .collect(Collectors.toMap(OffsetRange::bucket, OffsetRange::endOffset, Math::max));
  }

  private static <T> List<T> readList(ByteReader input, Supplier<T> readElement) {
    return Stream.generate(readElement).limit(input.readCount()).toList();
  }
}
