package io.lodestar.bench.generator;

import io.lodestar.bench.store.Row;
import io.lodestar.bench.workload.ColumnSpec;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Fills one reusable row with keys and random values. Strings are random sequences of eight-letter
 * words from a small dictionary, which compress about as well as real text.
 */
public final class RowGenerator {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int WORD_BITS = 10;
  private static final long[] WORDS = createWords();

  private final TableModel table;
  private final ColumnSpec[] columns;
  private final int keyColumnCount;
  private final byte[][] buffers;
  private final Row row;
  private final SplittableRandom random;

  public RowGenerator(TableModel table, SplittableRandom random) {
    this.table = table;
    this.random = random;
    columns = table.getSpec().columns().toArray(ColumnSpec[]::new);
    keyColumnCount = table.getDefinition().keyColumnCount();
    row = new Row(columns.length);
    buffers = new byte[columns.length][];
    Arrays.setAll(
        buffers, i -> new byte[columns[i].type().isBinary() ? (int) columns[i].max() + 16 : 0]);
  }

  /** Returns the row with its key columns set. */
  public Row generateKey(long keyId) {
    table.getKeyCodec().encodeKey(keyId, row, buffers[keyColumnCount - 1]);
    return row;
  }

  /** Returns the row with the columns set that the operation writes. */
  public Row generateWrite(long keyId, int operationIndex, long scheduledMicros) {
    generateKey(keyId);
    int[] writtenColumns = table.getWriteKind(operationIndex).writtenColumns();
    for (int i = keyColumnCount; i < writtenColumns.length; i++) {
      int column = writtenColumns[i];
      if (column == table.getWriteIdColumn()) {
        row.setLong(
            column, WriteIds.createWriteId(scheduledMicros, random.nextLong(), operationIndex));
      } else {
        generateValue(column);
      }
    }
    return row;
  }

  private void generateValue(int column) {
    ColumnSpec spec = columns[column];
    // Scaling by multiplication avoids the division of a bounded draw.
    long number =
        spec.min() + Math.unsignedMultiplyHigh(random.nextLong(), spec.max() - spec.min() + 1);
    switch (spec.type()) {
      case INT, BIGINT, DATE, TIMESTAMP -> row.setLong(column, number);
      case BOOLEAN -> row.setLong(column, random.nextLong() & 1);
      case DOUBLE -> row.setLong(column, Double.doubleToRawLongBits(number + random.nextDouble()));
      case STRING -> generateText(column, (int) number);
      case BYTES -> generateBytes(column, (int) number);
      case UUID -> generateBytes(column, 16);
    }
  }

  private void generateText(int column, int length) {
    byte[] buffer = buffers[column];
    for (int i = 0; i < length; i += Long.BYTES) {
      LONGS.set(buffer, i, WORDS[(int) (random.nextLong() >>> -WORD_BITS)]);
    }
    row.setBytes(column, buffer, 0, length);
  }

  private void generateBytes(int column, int length) {
    byte[] buffer = buffers[column];
    for (int i = 0; i < length; i += Long.BYTES) {
      LONGS.set(buffer, i, random.nextLong());
    }
    row.setBytes(column, buffer, 0, length);
  }

  private static long[] createWords() {
    SplittableRandom random = new SplittableRandom(0);
    long[] words = new long[1 << WORD_BITS];
    for (int i = 0; i < words.length; i++) {
      words[i] = ' ';
      for (int letter = 0; letter < 7; letter++) {
        words[i] = words[i] << 8 | random.nextInt('a', 'z' + 1);
      }
    }
    return words;
  }
}
