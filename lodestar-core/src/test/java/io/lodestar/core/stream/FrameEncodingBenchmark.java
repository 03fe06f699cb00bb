package io.lodestar.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RandomRows;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;

/**
 * Compares frame layouts and codecs on the reference workload's inventory table: one node's
 * publications to 8 readers of all columns and 28 readers of four projections. It is not part of
 * the test suite; {@code journal/stream-frames.md} has its command.
 */
class FrameEncodingBenchmark {
  private static final Schema SCHEMA =
      Schema.parse(
          "store_id INT, sku STRING, write_id BIGINT, stock BIGINT, reserved INT, price BIGINT, status INT,"
              + " expires_at TIMESTAMP, name STRING, supplier STRING, location STRING, attributes STRING",
          "store_id",
          "sku");
  private static final int[][] PROJECTIONS = {
    IntStream.range(0, 12).toArray(), {0, 1, 2, 8}, {0, 1, 2, 9}, {0, 1, 2, 10}, {0, 1, 2, 11}
  };
  private static final int[] READER_COUNTS = {8, 7, 7, 7, 7};
  private static final int BUCKET_COUNT = 60;

  /** A third of 540,000 writes per second, over 20 ms. */
  private static final int CHANGES_PER_PUBLICATION = 3600;

  private static final int WARM_UP_ROUND_COUNT = 4;
  private static final SplittableRandom RANDOM = new SplittableRandom(1);
  private static final String[] WORDS = new String[1024];
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private enum Design {
    ROWS_UNCOMPRESSED,
    ROWS_LZ4,
    COLUMNS_LZ4_READ_BY_ROW,
    COLUMNS_LZ4,
    COLUMNS_ZSTD
  }

  private final BlockEncoder lz4Encoder = new BlockEncoder(SCHEMA, Compression.LZ4);
  private final BlockEncoder zstdEncoder = new BlockEncoder(SCHEMA, Compression.ZSTD);
  private final BlockCursor blockCursor = new BlockCursor(SCHEMA);
  private final ColumnValues values = new ColumnValues();
  private final ByteWriter buffer = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private final ByteWriter[] rowOutputs =
      IntStream.range(0, PROJECTIONS.length)
          .mapToObj(i -> new ByteWriter())
          .toArray(ByteWriter[]::new);
  private Design design = Design.COLUMNS_LZ4;
  private long checksum;

  @Test
  void compareDesigns() {
    Arrays.setAll(
        WORDS,
        i ->
            RANDOM.ints(7, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining())
                + " ");
    List<List<ChangeBatch>> publications =
        IntStream.range(0, 50).mapToObj(i -> drawPublication(CHANGES_PER_PUBLICATION)).toList();
    for (int round = -WARM_UP_ROUND_COUNT; round < 3; round++) {
      for (Design measured : Design.values()) {
        design = measured;
        String result = measureDesign(publications);
        if (round >= 0) {
          System.out.println(design + ", " + result);
        }
      }
    }
    assertThat(checksum).isNotZero();
  }

  private void readFrame(byte[] frame, int[] projection) {
    switch (design) {
      case ROWS_UNCOMPRESSED, ROWS_LZ4 -> readRows(decodeRows(frame), projection);
      case COLUMNS_LZ4_READ_BY_ROW -> readRows(blockCursor.wrap(frame), projection);
      case COLUMNS_LZ4, COLUMNS_ZSTD -> readColumns(blockCursor.wrap(frame), projection);
    }
  }

  private void readColumns(BlockCursor block, int[] projection) {
    for (int column : projection) {
      block.readColumn(column, values);
      for (int index = 0; index < values.getValueCount(); index++) {
        checksum += values.getArray()[values.getOffset(index) + values.getLength(index) - 1];
      }
    }
  }

  private String measureDesign(List<List<ChangeBatch>> publications) {
    boolean usesRows = design == Design.ROWS_UNCOMPRESSED || design == Design.ROWS_LZ4;
    var clock = ManagementFactory.getThreadMXBean();
    double serverNanos = 0;
    double readerNanos = 0;
    double byteCount = 0;
    long changeCount = 0;
    for (List<ChangeBatch> batches : publications) {
      changeCount += batches.stream().mapToInt(ChangeBatch::changeCount).sum();
      long startNanos = clock.getCurrentThreadCpuTime();
      List<List<byte[]>> frames = usesRows ? encodeRows(batches) : encodeColumns(batches);
      serverNanos += clock.getCurrentThreadCpuTime() - startNanos;
      for (int i = 0; i < PROJECTIONS.length; i++) {
        startNanos = clock.getCurrentThreadCpuTime();
        for (byte[] frame : frames.get(i)) {
          readFrame(frame, PROJECTIONS[i]);
          byteCount += (double) frame.length * READER_COUNTS[i];
        }
        readerNanos += (double) (clock.getCurrentThreadCpuTime() - startNanos) * READER_COUNTS[i];
      }
    }
    return String.format(
        "per change: server %.0f ns, 36 readers %.0f ns, sent %.0f B",
        serverNanos / changeCount, readerNanos / changeCount, byteCount / changeCount);
  }

  private List<List<byte[]>> encodeColumns(List<ChangeBatch> batches) {
    BlockEncoder encoder = design == Design.COLUMNS_ZSTD ? zstdEncoder : lz4Encoder;
    List<ChangeBlock> blocks = encoder.encodeBlocks(batches, toBitSet(PROJECTIONS[0]));
    List<List<byte[]>> frames = new ArrayList<>();
    for (int[] projection : PROJECTIONS) {
      frames.add(new ArrayList<>());
      for (ChangeBlock block : blocks) {
        buffer.clear();
        block.listFrameParts(toBitSet(projection)).forEach(buffer::writeBytes);
        frames.get(frames.size() - 1).add(buffer.toByteArray());
      }
    }
    return frames;
  }

  /** Parses each change once, and appends its projected form to each projection's frame. */
  private List<List<byte[]>> encodeRows(List<ChangeBatch> batches) {
    ByteWriter[] outputs = rowOutputs;
    Arrays.stream(outputs).forEach(ByteWriter::clear);
    var change = new ChangeReader();
    var after = new RowReader(SCHEMA);
    var before = new RowReader(SCHEMA);
    int[] lengthOffsets = new int[outputs.length];
    for (ChangeBatch batch : batches) {
      for (int i = 0; i < outputs.length; i++) {
        outputs[i].writeVarInt(batch.bucket());
        outputs[i].writeVarLong(batch.baseOffset());
        outputs[i].writeLong(batch.timestampMicros());
        outputs[i].writeVarInt(batch.changeCount());
        lengthOffsets[i] = outputs[i].reserve(Integer.BYTES);
      }
      outputs[0].writeBytes(batch.array(), batch.arrayOffset(), batch.byteCount());
      for (change.wrap(batch); change.next(); ) {
        change.readRow(after);
        if (change.getType() == ChangeType.UPDATE) {
          change.readBefore(before);
        }
        for (int i = 1; i < outputs.length; i++) {
          writeProjectedChange(change, before, after, PROJECTIONS[i], outputs[i]);
        }
      }
      for (int i = 0; i < outputs.length; i++) {
        outputs[i].setInt(
            lengthOffsets[i], outputs[i].getLength() - lengthOffsets[i] - Integer.BYTES);
      }
    }
    return Arrays.stream(outputs).map(output -> List.of(compress(output))).toList();
  }

  /** Value slot {@code s} is column {@code s + 2}, and the 10 slots need two-byte bitmaps. */
  private static void writeProjectedChange(
      ChangeReader change, RowReader before, RowReader after, int[] projection, ByteWriter output) {
    output.writeByte(change.getType().getCode());
    if (change.getType() != ChangeType.INSERT) {
      output.writeVarLong(change.getPreviousOffset());
    }
    output.writeSizedBytes(change.getArray(), change.getKeyOffset(), change.getKeyLength());
    int lengthOffset = output.reserve(1);
    output.writeByte(10);
    int nulls = 0x3ff & ~(1 << (projection[2] - 2)) & ~(1 << (projection[3] - 2));
    output.writeByte(nulls);
    output.writeByte(nulls >> 8);
    after.copyCell(projection[2], output);
    after.copyCell(projection[3], output);
    output.finishSizedSection(lengthOffset);
    if (change.getType() == ChangeType.UPDATE) {
      lengthOffset = output.reserve(1);
      int changedOffset = output.writeZeros(4);
      for (int i = 2; i < projection.length; i++) {
        if (change.isSlotChanged(projection[i] - 2)) {
          Bytes.setBit(output.getArray(), changedOffset, projection[i] - 2);
          before.copyCell(projection[i], output);
        }
      }
      output.finishSizedSection(lengthOffset);
    }
  }

  private byte[] compress(ByteWriter rows) {
    scratch.clear();
    int length = rows.getLength();
    scratch.writeInt(length);
    int offset = scratch.reserve(2 * length);
    long compressedLength = length;
    if (design == Design.ROWS_LZ4) {
      compressedLength =
          LZ4.fastCompressor().compress(rows.getArray(), 0, length, scratch.getArray(), offset);
    } else {
      System.arraycopy(rows.getArray(), 0, scratch.getArray(), offset, length);
    }
    scratch.truncate(offset + (int) compressedLength);
    return scratch.toByteArray();
  }

  private ChangeCursor decodeRows(byte[] frame) {
    int length = Bytes.getInt(frame, 0);
    scratch.clear();
    scratch.reserve(length);
    var input = new ByteReader(scratch.getArray(), 0, length);
    if (design == Design.ROWS_LZ4) {
      LZ4.safeDecompressor().decompress(frame, 4, frame.length - 4, scratch.getArray(), 0, length);
    } else {
      input.wrap(frame, 4, length);
    }
    List<ChangeBatch> batches = new ArrayList<>();
    while (input.hasRemaining()) {
      int bucket = input.readVarInt();
      long baseOffset = input.readVarLong();
      long timestampMicros = input.readLong();
      int changeCount = input.readVarInt();
      int byteCount = input.readInt();
      batches.add(
          new ChangeBatch(
              bucket,
              baseOffset,
              timestampMicros,
              changeCount,
              input.getArray(),
              input.skip(byteCount),
              byteCount));
    }
    return new BatchCursor(SCHEMA, batches);
  }

  private void readRows(ChangeCursor cursor, int[] projection) {
    while (cursor.next()) {
      checksum += cursor.getOffset();
      if (cursor.getType() != ChangeType.INSERT) {
        readRow(cursor.getBefore(), projection);
      }
      if (cursor.getType() != ChangeType.DELETE) {
        readRow(cursor.getAfter(), projection);
      }
    }
  }

  private void readRow(RowReader row, int[] projection) {
    for (int column : projection) {
      checksum += row.getArray(column)[row.getCellOffset(column) + row.getCellLength(column) - 1];
    }
  }

  private static List<ChangeBatch> drawPublication(int changeCount) {
    List<ChangeBatch> batches = new ArrayList<>();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      long offset = RANDOM.nextLong(1 << 20, 1 << 22);
      for (int remainingCount = changeCount / BUCKET_COUNT; remainingCount > 0; ) {
        int count = Math.min(remainingCount, RANDOM.nextInt(1, 8));
        var output = new ByteWriter();
        for (int i = 0; i < count; i++) {
          drawChange(RANDOM.nextLong(offset), output);
        }
        byte[] array = output.toByteArray();
        batches.add(
            new ChangeBatch(
                bucket,
                offset,
                (1L << 50) + RANDOM.nextInt(20_000),
                count,
                array,
                0,
                array.length));
        offset += count;
        remainingCount -= count;
      }
    }
    return batches;
  }

  private static void drawChange(long previousOffset, ByteWriter output) {
    Object[] before = IntStream.range(0, 12).mapToObj(FrameEncodingBenchmark::drawValue).toArray();
    Object[] after = before.clone();
    int choice = RANDOM.nextInt(100);
    int[] changedColumns =
        choice < 40
            ? IntStream.range(2, 12).toArray()
            : choice < 58
                ? new int[] {2, 5, 6}
                : choice < 72
                    ? new int[] {2, 7, 10}
                    : choice < 90 ? new int[] {2, 3} : new int[] {2, 3, 4};
    Arrays.stream(changedColumns).forEach(column -> after[column] = drawValue(column));
    RowBuilder row = RandomRows.buildRow(SCHEMA, before);
    ChangeWriter.writeChange(
        output,
        SCHEMA,
        previousOffset,
        row.toKey(),
        choice < 5 ? null : row.toValue(),
        choice >= 5 && choice < 10 ? null : RandomRows.buildRow(SCHEMA, after).toValue());
  }

  private static Object drawValue(int column) {
    return switch (column) {
      case 0 -> RANDOM.nextInt(1000);
      case 1 -> String.format("%012d", RANDOM.nextInt(18_000));
      case 2 -> RANDOM.nextLong();
      case 3 -> RANDOM.nextLong(500);
      case 4 -> RANDOM.nextInt(50);
      case 5 -> RANDOM.nextLong(100_000);
      case 6 -> RANDOM.nextInt(8);
      case 7 ->
          Timestamps.toInstant(RANDOM.nextLong(1_800_000_000_000_000L, 1_830_000_000_000_000L));
      case 8, 11 -> drawText(RANDOM.nextInt(24, 57));
      default -> drawText(RANDOM.nextInt(16, 49));
    };
  }

  private static String drawText(int length) {
    return RANDOM
        .ints(7, 0, WORDS.length)
        .mapToObj(i -> WORDS[i])
        .collect(Collectors.joining())
        .substring(0, length);
  }

  private static BitSet toBitSet(int[] columns) {
    var bits = new BitSet();
    Arrays.stream(columns).forEach(bits::set);
    return bits;
  }
}
