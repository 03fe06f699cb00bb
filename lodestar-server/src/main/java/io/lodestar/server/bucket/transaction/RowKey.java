package io.lodestar.server.bucket.transaction;

import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An encoded primary key with its hash, which a reservation needs several times. */
@SuppressWarnings("ArrayRecordComponent")
record RowKey(byte[] bytes, long hash) {
  static RowKey copyOf(byte[] array, int offset, int length) {
    return new RowKey(
        Arrays.copyOfRange(array, offset, offset + length), Schema.hashKey(array, offset, length));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowKey key && hash == key.hash && Arrays.equals(bytes, key.bytes);
  }

  /** Uses the middle bits, since a bucket's keys can agree in the bits that selected the bucket. */
  @Override
  public int hashCode() {
    return (int) (hash >>> 20);
  }
}
