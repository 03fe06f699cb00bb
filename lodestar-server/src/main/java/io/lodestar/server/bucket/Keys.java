package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.row.RowValidator;
import io.lodestar.core.schema.Schema;
import io.lodestar.storage.index.IndexRow;
import java.util.Arrays;

/** Checks on keys, and copies of index rows, that writes and lookups share. */
final class Keys {
  private Keys() {}

  /**
   * Throws {@link IllegalArgumentException} if a client has sent a key to another bucket than its
   * own.
   */
  static void checkBucket(TableInfo table, int bucket, long bucketKeyHash) {
    int expectedBucket = Schema.getBucket(bucketKeyHash, table.bucketCount());
    checkArgument(
        expectedBucket == bucket,
        "the key belongs to bucket %s, not to bucket %s",
        expectedBucket,
        bucket);
  }

  static byte[] copyKey(IndexRow row) {
    return Arrays.copyOfRange(
        row.getArray(), row.getKeyOffset(), row.getKeyOffset() + row.getKeyLength());
  }

  static byte[] copyValue(IndexRow row) {
    return Arrays.copyOfRange(
        row.getArray(), row.getValueOffset(), row.getValueOffset() + row.getValueLength());
  }

  /**
   * Returns the hash of a lookup's bucket key. Throws {@link IllegalArgumentException} or {@code
   * MalformedDataException} if the key is invalid, or belongs to another bucket.
   */
  static long hashLookup(
      TableInfo table, int bucket, LookupRequest request, RowValidator validator) {
    Schema schema = table.schema();
    byte[] key = request.key();
    validator.validateKey(
        schema,
        request.page() == null ? schema.getKeyColumnCount() : schema.getBucketKeyColumnCount(),
        key,
        0,
        key.length);
    long hash = schema.hashBucketKey(key, 0, key.length);
    checkBucket(table, bucket, hash);
    return hash;
  }
}
