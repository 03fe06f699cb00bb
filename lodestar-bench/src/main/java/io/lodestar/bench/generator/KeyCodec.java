package io.lodestar.bench.generator;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.bench.store.Row;
import io.lodestar.bench.store.ValueType;
import io.lodestar.bench.workload.ColumnSpec;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;

/**
 * Maps dense key ids to key columns and back. The columns are the digits of the id in a mixed
 * radix; the first is the least significant, and the last is unbounded.
 */
public final class KeyCodec {
  private final ColumnSpec[] columns;

  KeyCodec(List<ColumnSpec> keyColumns, long keyCapacity) {
    columns = keyColumns.toArray(ColumnSpec[]::new);
    long lastDigitCount = keyCapacity;
    for (int i = 0; i < columns.length - 1; i++) {
      checkArgument(
          columns[i].type().isInteger(),
          "key column %s must be an INT or a BIGINT, because it is not the last",
          columns[i].name());
      lastDigitCount = Math.ceilDiv(lastDigitCount, getRadix(columns[i]));
    }
    ColumnSpec last = columns[columns.length - 1];
    boolean fits =
        switch (last.type()) {
          case INT -> last.min() + lastDigitCount <= Integer.MAX_VALUE;
          case BIGINT, UUID -> true;
          case STRING, BYTES -> Long.toString(lastDigitCount - 1).length() <= last.max();
          default -> false;
        };
    checkArgument(
        fits,
        "key column %s of type %s cannot hold %s distinct keys",
        last.name(),
        last.type(),
        lastDigitCount);
  }

  /** Sets the key columns of {@code row}; a binary key is written to {@code keyBytes}. */
  void encodeKey(long keyId, Row row, byte[] keyBytes) {
    int last = columns.length - 1;
    long remainder = keyId;
    for (int i = 0; i < last; i++) {
      long radix = getRadix(columns[i]);
      row.setLong(i, columns[i].min() + remainder % radix);
      remainder /= radix;
    }
    switch (columns[last].type()) {
      case UUID -> {
        long high = HashCommon.mix(remainder + 1);
        ByteBuffer.wrap(keyBytes).putLong(high).putLong(HashCommon.murmurHash3(high));
        row.setBytes(last, keyBytes, 0, 16);
      }
      case STRING, BYTES -> {
        int length = (int) columns[last].max();
        for (int i = length - 1; i >= 0; i--) {
          keyBytes[i] = (byte) ('0' + remainder % 10);
          remainder /= 10;
        }
        row.setBytes(last, keyBytes, 0, length);
      }
      default -> row.setLong(last, columns[last].min() + remainder);
    }
  }

  /** Returns the id of the key in {@code row}. */
  public long decodeKeyId(Row row) {
    int last = columns.length - 1;
    long keyId = 0;
    if (!row.hasBytes(last)) {
      keyId = row.getLong(last) - columns[last].min();
    } else if (columns[last].type() == ValueType.UUID) {
      keyId =
          HashCommon.invMix(ByteBuffer.wrap(row.getArray(last)).getLong(row.getOffset(last))) - 1;
    } else {
      byte[] array = row.getArray(last);
      int end = row.getOffset(last) + row.getLength(last);
      for (int i = row.getOffset(last); i < end; i++) {
        keyId = keyId * 10 + array[i] - '0';
      }
    }
    for (int i = last - 1; i >= 0; i--) {
      keyId = keyId * getRadix(columns[i]) + row.getLong(i) - columns[i].min();
    }
    return keyId;
  }

  private static long getRadix(ColumnSpec column) {
    return column.max() - column.min() + 1;
  }
}
