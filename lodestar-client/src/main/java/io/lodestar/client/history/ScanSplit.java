package io.lodestar.client.history;

import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.InList;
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
 * @param ranges the rows to return, in at most one range for each bucket
 * @param epochs for each bucket, the epoch of its end offset, as in {@link TablePosition#getEpochs}
 * @param terms the same for {@link TablePosition#getTerms}
 * @param schemaVersion that of the columns' names and types, or 0 for the last unaltered one
 */
public record ScanSplit(
    UUID tableUuid,
    List<Integer> columns,
    List<ColumnPredicate> filter,
    List<VersionRange> ranges,
    Map<Integer, Integer> epochs,
    Map<Integer, Integer> terms,
    int schemaVersion) {
  private static final int FORMAT_VERSION = 5;

  /** Stands for an {@link InList} where a comparison has its operator. */
  private static final int IN_LIST_CODE = 127;

  public ScanSplit {
    columns = List.copyOf(columns);
    filter = List.copyOf(filter);
    ranges = List.copyOf(ranges);
    TablePosition end = TablePosition.of(tableUuid, mapEndOffsets(ranges), epochs).withTerms(terms);
    epochs = end.getEpochs();
    terms = end.getTerms();
  }

  /** Creates a split whose offsets apply to any epoch. */
  public ScanSplit(
      UUID tableUuid,
      List<Integer> columns,
      List<ColumnPredicate> filter,
      List<VersionRange> ranges) {
    this(tableUuid, columns, filter, ranges, Map.of(), Map.of(), 0);
  }

  /** Returns the position as of which the rows are read. */
  public TablePosition getEndOffsets() {
    return TablePosition.of(tableUuid, mapEndOffsets(ranges), epochs).withTerms(terms);
  }

  /** Decodes the result of {@link #toBytes}, or throws {@link MalformedDataException}. */
  public static ScanSplit fromBytes(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    int version = input.readByte();
    if (version < 3 || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "the split has format version " + version + "; expected 3.." + FORMAT_VERSION);
    }
    var tableUuid = new UUID(input.readLong(), input.readLong());
    List<Integer> columns = readList(input, input::readVarInt);
    List<ColumnPredicate> filter = readList(input, () -> readPredicate(input));
    List<VersionRange> ranges = readList(input, () -> readRange(input));
    return new ScanSplit(
        tableUuid,
        columns,
        filter,
        ranges,
        readMap(input),
        version < 4 ? Map.of() : readMap(input),
        version < 5 ? 0 : input.readVarInt());
  }

  public byte[] toBytes() {
    ByteWriter output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeLong(tableUuid.getMostSignificantBits());
    output.writeLong(tableUuid.getLeastSignificantBits());
    output.writeVarInt(columns.size());
    columns.forEach(output::writeVarInt);
    output.writeVarInt(filter.size());
    filter.forEach(predicate -> writePredicate(predicate, output));
    output.writeVarInt(ranges.size());
    for (VersionRange range : ranges) {
      output.writeVarInt(range.bucket());
      output.writeVarLong(range.startVersion());
      output.writeVarLong(range.endOffset());
      output.writeVarLong(range.endVersion());
    }
    writeMap(epochs, output);
    writeMap(terms, output);
    output.writeVarInt(schemaVersion);
    return output.toByteArray();
  }

  private static void writeMap(Map<Integer, Integer> values, ByteWriter output) {
    output.writeVarInt(values.size());
    values.forEach(
        (bucket, value) -> {
          output.writeVarInt(bucket);
          output.writeVarInt(value);
        });
  }

  private static Map<Integer, Integer> readMap(ByteReader input) {
    Map<Integer, Integer> values = new TreeMap<>();
    for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
      values.put(input.readVarInt(), input.readVarInt());
    }
    return values;
  }

  private static void writePredicate(ColumnPredicate predicate, ByteWriter output) {
    output.writeVarInt(predicate.column());
    if (predicate instanceof Comparison comparison) {
      output.writeByte(comparison.operator().getCode());
      output.writeSizedBytes(comparison.cell());
    } else {
      List<byte[]> cells = ((InList) predicate).cells();
      output.writeByte(IN_LIST_CODE);
      output.writeVarInt(cells.size());
      cells.forEach(output::writeSizedBytes);
    }
  }

  private static ColumnPredicate readPredicate(ByteReader input) {
    int column = input.readVarInt();
    int code = input.readByte();
    return code == IN_LIST_CODE
        ? new InList(column, readList(input, input::readSizedBytes))
        : new Comparison(column, Comparison.Operator.fromCode(code), input.readSizedBytes());
  }

  private static VersionRange readRange(ByteReader input) {
    int bucket = input.readVarInt();
    long startVersion = input.readVarLong();
    long endOffset = input.readVarLong();
    return new VersionRange(bucket, startVersion, input.readVarLong(), endOffset);
  }

  private static Map<Integer, Long> mapEndOffsets(List<VersionRange> ranges) {
    return ranges.stream()
        .collect(Collectors.toMap(VersionRange::bucket, VersionRange::endOffset, Math::max));
  }

  private static <T> List<T> readList(ByteReader input, Supplier<T> readElement) {
    return Stream.generate(readElement).limit(input.readCount()).toList();
  }
}
