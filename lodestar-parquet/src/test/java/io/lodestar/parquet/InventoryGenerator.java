package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates the changes of one bucket of the reference workload's inventory table: 200-byte rows,
 * Zipf 0.75 keys.
 */
final class InventoryGenerator {
  static final Schema SCHEMA =
      Schema.parse(
          "store_id INT, sku STRING, write_id BIGINT, stock BIGINT, reserved INT, price_cents BIGINT, status INT, expires_at TIMESTAMP, "
              + "name STRING, supplier STRING, location STRING, attributes STRING",
          "store_id",
          "sku");

  private static final int[] ALL_COLUMNS = IntStream.range(2, SCHEMA.getColumnCount()).toArray();

  /** The columns that each twentieth of the writes assigns. None means a delete. */
  private static final List<int[]> WRITE_MIX =
      Stream.of(
              Collections.nCopies(6, ALL_COLUMNS),
              Collections.nCopies(4, new int[] {2, 5, 6}),
              Collections.nCopies(3, new int[] {2, 7, 10}),
              Collections.nCopies(4, new int[] {2, 3}),
              Collections.nCopies(2, new int[] {2, 3, 4}),
              Collections.nCopies(1, new int[0]))
          .flatMap(List::stream)
          .toList();

  private static final int WORD_LENGTH = 8;
  private static final byte[] WORDS = generateWords(1024);

  private final int bucket;
  private final SplittableRandom random;
  private final byte[][] values;
  private final long[] versions;
  private final RowBuilder builder = new RowBuilder(SCHEMA);
  private final RowReader oldRow = new RowReader(SCHEMA);
  private final ByteWriter text = new ByteWriter();
  private long nextOffset;
  private long timestampMicros = 1_800_000_000_000_000L;

  InventoryGenerator(int bucket, int keyCount) {
    this.bucket = bucket;
    random = new SplittableRandom(bucket);
    values = new byte[keyCount][];
    versions = new long[keyCount];
  }

  /** Returns the next changes, in batches of four. */
  List<ChangeBatch> generateBatches(int changeCount) {
    List<ChangeBatch> batches = new ArrayList<>();
    ByteWriter output = new ByteWriter();
    for (int count = 0; count < changeCount; count += 4) {
      timestampMicros += random.nextInt(2000);
      output.clear();
      for (int index = 0; index < 4; index++) {
        appendChange(output);
      }
      batches.add(
          new ChangeBatch(
              bucket,
              nextOffset - 4,
              timestampMicros,
              4,
              output.toByteArray(),
              0,
              output.getLength()));
    }
    return batches;
  }

  private void appendChange(ByteWriter output) {
    // The fourth power inverts the continuous Zipf distribution with exponent 0.75.
    int keyId = (int) (Math.pow(random.nextDouble(), 4) * values.length);
    long scrambled = ((long) bucket * values.length + keyId) * 2_654_435_761L % 1_000_000_007;
    byte[] key =
        builder
            .clear()
            .setLong(0, scrambled % 1000)
            .set(1, Long.toString(1_000_000_000_000L + scrambled / 1000).substring(1))
            .toKey();
    byte[] before = values[keyId];
    int[] written = before == null ? ALL_COLUMNS : WRITE_MIX.get(random.nextInt(WRITE_MIX.size()));
    if (before != null) {
      oldRow.wrap(key, before);
      for (int column : ALL_COLUMNS) {
        builder.setCell(column, before, oldRow.getCellOffset(column), oldRow.getCellLength(column));
      }
    }
    for (int column : written) {
      assignRandomValue(column);
    }
    values[keyId] = written.length == 0 ? null : builder.toValue();
    ChangeWriter.writeChange(output, SCHEMA, versions[keyId], key, before, values[keyId]);
    versions[keyId] = nextOffset++;
  }

  private void assignRandomValue(int column) {
    switch (SCHEMA.getColumn(column).name()) {
      case "write_id" -> builder.setLong(column, timestampMicros << 12 | random.nextInt(1 << 12));
      case "stock" -> builder.setLong(column, random.nextInt(500));
      case "reserved" -> builder.setLong(column, random.nextInt(50));
      case "price_cents" -> builder.setLong(column, random.nextInt(100_000));
      case "status" -> builder.setLong(column, random.nextInt(8));
      case "expires_at" ->
          builder.setLong(column, timestampMicros + random.nextLong(30_000_000_000_000L));
      case "name", "attributes" -> assignText(column, random.nextInt(24, 57));
      default -> assignText(column, random.nextInt(16, 49));
    }
  }

  private void assignText(int column, int length) {
    text.clear();
    while (text.getLength() < length) {
      text.writeBytes(WORDS, random.nextInt(WORDS.length / WORD_LENGTH) * WORD_LENGTH, WORD_LENGTH);
    }
    builder.setBytes(column, text.getArray(), 0, length);
  }

  private static byte[] generateWords(int wordCount) {
    SplittableRandom random = new SplittableRandom(0);
    byte[] words = new byte[wordCount * WORD_LENGTH];
    for (int index = 0; index < words.length; index++) {
      words[index] =
          (byte) (index % WORD_LENGTH == WORD_LENGTH - 1 ? ' ' : random.nextInt('a', 'z' + 1));
    }
    return words;
  }
}
