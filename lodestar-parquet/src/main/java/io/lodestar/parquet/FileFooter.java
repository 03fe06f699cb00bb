package io.lodestar.parquet;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ChunkInfo;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * The Parquet footer, with two key-value entries that describe the table and its buckets.
 *
 * <pre>
 * file            "PAR1", row groups, int footerChecksum, footer, int footerLength, "PAR1"
 * lodestar.schema the table's schema as JSON
 * lodestar.index  base64 of: byte version, boolean isBase, varint rangeCount, the ranges,
 *                 and the checksum of each column chunk
 * </pre>
 *
 * @param length the number of bytes that follow the last row group
 */
record FileFooter(FileLayout layout, List<BucketRange> ranges, List<Group> groups, int length) {
  /** A row group, with one chunk for each leaf of the layout. */
  record Group(long firstRow, int rowCount, List<ChunkInfo> chunks) {
    long getEndRow() {
      return firstRow + rowCount;
    }

    /** Returns the compressed length. */
    int getLength() {
      return chunks.stream().mapToInt(ChunkInfo::length).sum();
    }
  }

  /** The rows {@code [startRow, endRow)} of a file. */
  record Rows(long startRow, long endRow) {}

  /** {@code PAR1} as a little-endian int. */
  static final int MAGIC = 0x31524150;

  private static final int FORMAT_VERSION = 1;
  private static final String SCHEMA_KEY = "lodestar.schema";
  private static final String INDEX_KEY = "lodestar.index";

  /** Parsing holds a window, and the objects of one row group and of the schema. */
  private static final int MAX_PARSE_BYTES = FooterInput.MAX_WINDOW_BYTES + (4 << 20);

  private static final int PARSE_BYTES_PER_FOOTER_BYTE = 4;

  /** Bytes of heap for all readers of the process, which can have hundreds of threads. */
  private static final Semaphore PARSE_MEMORY =
      new Semaphore(
          Math.max(MAX_PARSE_BYTES, Ints.saturatedCast(Runtime.getRuntime().maxMemory() / 16)),
          /* fair= */ true);

  /** Appends everything that follows the last row group. */
  static void write(
      FileLayout layout,
      List<BucketRange> ranges,
      List<RowGroup> rowGroups,
      IntArrayList chunkChecksums,
      ByteWriter output)
      throws IOException {
    List<SchemaElement> elements = FileSchemas.createElements(layout.getFields());
    ByteWriter index = new ByteWriter();
    index.writeByte(FORMAT_VERSION);
    index.writeBoolean(layout.isBase());
    index.writeVarInt(ranges.size());
    for (BucketRange range : ranges) {
      index.writeVarInt(range.bucket());
      for (long value :
          new long[] {
            range.startOffset(),
            range.endOffset(),
            range.minTimestampMicros(),
            range.maxTimestampMicros(),
            range.firstRow(),
            range.rowCount(),
            range.byteCount()
          }) {
        index.writeVarLong(value);
      }
    }
    chunkChecksums.forEach(index::writeInt);
    FileMetaData metadata =
        new FileMetaData(
                1, elements, rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum(), rowGroups)
            .setCreated_by("lodestar version " + FORMAT_VERSION + ".0.0 (build 0)")
            .setColumn_orders(
                Collections.nCopies(
                    layout.getLeaves().size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())))
            .setKey_value_metadata(
                List.of(
                    new KeyValue(SCHEMA_KEY)
                        .setValue(
                            new String(Json.encode(layout.getSchema()), StandardCharsets.UTF_8)),
                    new KeyValue(INDEX_KEY)
                        .setValue(Base64.getEncoder().encodeToString(index.toByteArray()))));
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, encoded);
    byte[] footer = encoded.toByteArray();
    output.writeInt(computeChecksum(footer, 0, footer.length));
    output.writeBytes(footer);
    output.writeInt(footer.length);
    output.writeInt(MAGIC);
  }

  /** Reads with one request if the footer's length is at most {@code expectedLength}. */
  static FileFooter read(RangeSource source, String fileName, long fileLength, int expectedLength)
      throws IOException {
    var input = new FooterInput(source, fileName, fileLength, expectedLength);
    int parseBytes =
        (int) Math.min(MAX_PARSE_BYTES, (long) PARSE_BYTES_PER_FOOTER_BYTE * input.getTailLength());
    PARSE_MEMORY.acquireUninterruptibly(parseBytes);
    try {
      input.verifyChecksum();
      return decode(FooterContents.parse(input), fileName, input.getTailLength());
    } finally {
      PARSE_MEMORY.release(parseBytes);
    }
  }

  static int computeChecksum(byte[] array, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns the range that holds {@code slice}. */
  @CanIgnoreReturnValue
  BucketRange getRange(FileSlice slice) throws CorruptFileException {
    BucketRange range = findRange(slice.bucket(), slice.startOffset());
    if (range == null || range.endOffset() < slice.endOffset()) {
      throw new CorruptFileException(slice.getFileName(), "it does not hold " + slice);
    }
    return range;
  }

  /** The versions of a base are sparse, so its slices are widened to whole row groups. */
  Rows findRows(FileSlice slice) throws CorruptFileException {
    BucketRange range = getRange(slice);
    if (layout.isBase()) {
      return findBaseRows(slice, range.firstRow(), range.firstRow() + range.rowCount());
    }
    long startRow = range.firstRow() + slice.startOffset() - range.startOffset();
    return new Rows(startRow, startRow + slice.endOffset() - slice.startOffset());
  }

  /** Returns a copy with only the ranges and chunks of {@code buckets}, and an equal layout. */
  FileFooter retainBuckets(IntPredicate buckets, FileLayout equalLayout) {
    List<BucketRange> retainedRanges =
        ranges.stream().filter(range -> buckets.test(range.bucket())).toList();
    BitSet retainedGroups = new BitSet();
    for (BucketRange range : retainedRanges) {
      if (range.rowCount() > 0) {
        retainedGroups.set(
            findGroup(range.firstRow()), findGroup(range.firstRow() + range.rowCount() - 1) + 1);
      }
    }
    List<Group> newGroups = new ArrayList<>(groups.size());
    for (Group group : groups) {
      newGroups.add(
          retainedGroups.get(newGroups.size())
              ? group
              : new Group(group.firstRow(), group.rowCount(), List.of()));
    }
    return new FileFooter(equalLayout, retainedRanges, newGroups, length);
  }

  /**
   * Removes the row groups at both ends of {@code [startRow, endRow)} that are outside the slice.
   */
  private Rows findBaseRows(FileSlice slice, long startRow, long endRow) {
    while (startRow < endRow) {
      Group first = groups.get(findGroup(startRow));
      Group last = groups.get(findGroup(endRow - 1));
      if (first.chunks().get(FileLayout.OFFSET_INDEX).maxValue() < slice.startOffset()) {
        startRow = Math.min(endRow, first.getEndRow());
      } else if (last.chunks().get(FileLayout.OFFSET_INDEX).minValue() >= slice.endOffset()) {
        endRow = Math.max(startRow, last.firstRow());
      } else {
        break;
      }
    }
    return new Rows(startRow, endRow);
  }

  /** Returns the range of {@code bucket} that holds {@code offset}, or null. */
  private @Nullable BucketRange findRange(int bucket, long offset) {
    int low = 0;
    int high = ranges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      BucketRange range = ranges.get(middle);
      if (range.bucket() < bucket || (range.bucket() == bucket && range.endOffset() <= offset)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < ranges.size()
            && ranges.get(low).bucket() == bucket
            && ranges.get(low).startOffset() <= offset
        ? ranges.get(low)
        : null;
  }

  /** Returns the index of the row group that holds {@code row}. */
  int findGroup(long row) {
    int index = Collections.binarySearch(Lists.transform(groups, Group::firstRow), row);
    return index >= 0 ? index : -index - 2;
  }

  private static FileFooter decode(FooterContents contents, String fileName, int length)
      throws IOException {
    ByteReader index = new ByteReader(Base64.getDecoder().decode(contents.getEntry(INDEX_KEY)));
    int version = index.readByte();
    if (version != FORMAT_VERSION) {
      throw new CorruptFileException(
          fileName, "its format version is " + version + "; expected " + FORMAT_VERSION);
    }
    Schema schema =
        Json.decode(contents.getEntry(SCHEMA_KEY).getBytes(StandardCharsets.UTF_8), Schema.class);
    FileLayout layout = new FileLayout(schema, index.readBoolean());
    List<BucketRange> ranges = new ArrayList<>();
    for (int remaining = index.readCount(); remaining > 0; remaining--) {
      ranges.add(
          new BucketRange(
              index.readVarInt(),
              index.readVarLong(),
              index.readVarLong(),
              index.readVarLong(),
              index.readVarLong(),
              index.readVarLong(),
              index.readVarLong(),
              index.readVarLong()));
    }
    return new FileFooter(layout, ranges, contents.finishGroups(index), length);
  }
}
