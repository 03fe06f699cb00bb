package io.lodestar.core.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.TtlOptions;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The definition of a table. Neither {@code id} nor {@code uuid} is ever reused: a re-created or
 * restored table gets new ones.
 *
 * @param options per-table settings, such as retention
 * @param initialColumnCount the number of columns that every version of this definition has, and
 *     that buckets therefore do not store; 0 for a table from before release 0.3.0
 * @param reusesName whether an earlier table had this name, so that bare offsets may be of that one
 */
public record TableInfo(
    int id,
    UUID uuid,
    String name,
    Schema schema,
    int bucketCount,
    int replicaCount,
    Map<String, String> options,
    int initialColumnCount,
    boolean reusesName) {
  /** Marks a restored table. Its value is the UUID of the source table. */
  public static final String RESTORED_OPTION = "restored-from";

  /** The time of the cut at which a table with transactions was restored, in ISO 8601. */
  public static final String RESTORED_CUT_OPTION = "restored-cut";

  /** Sets {@link #replicaCount} in a change of the options. It is not stored among them. */
  public static final String REPLICAS_OPTION = "replicas";

  public TableInfo {
    Column.checkName("table", name);
    checkArgument(
        bucketCount >= 1 && bucketCount <= Limits.MAX_BUCKET_COUNT,
        "bucket count %s is outside 1..%s",
        bucketCount,
        Limits.MAX_BUCKET_COUNT);
    checkArgument(replicaCount >= 1, "replica count %s is below 1", replicaCount);
    checkArgument(
        initialColumnCount >= 0 && initialColumnCount <= schema.getColumnCount(),
        "initialColumnCount=%s is outside 0..%s",
        initialColumnCount,
        schema.getColumnCount());
    options = new TreeMap<>(options);
    // The schema has the TTL, and a client or a bucket can learn of a schema by itself.
    options.compute(
        TtlOptions.TTL,
        (option, text) ->
            schema.getTtlMillis() == 0 ? null : TtlOptions.formatMillis(schema.getTtlMillis()));
    options = Collections.unmodifiableMap(options);
  }

  /** Creates the first definition of a table. */
  public TableInfo(
      int id,
      UUID uuid,
      String name,
      Schema schema,
      int bucketCount,
      int replicaCount,
      Map<String, String> options) {
    this(
        id, uuid, name, schema, bucketCount, replicaCount, options, schema.getColumnCount(), false);
  }

  public TableInfo withReusesName(boolean newValue) {
    return new TableInfo(
        id, uuid, name, schema, bucketCount, replicaCount, options, initialColumnCount, newValue);
  }

  public TableInfo withSchema(Schema newSchema) {
    return new TableInfo(
        id,
        uuid,
        name,
        newSchema,
        bucketCount,
        replicaCount,
        options,
        initialColumnCount,
        reusesName);
  }

  public TableInfo withOptions(Map<String, String> newOptions) {
    return new TableInfo(
        id,
        uuid,
        name,
        schema,
        bucketCount,
        replicaCount,
        newOptions,
        initialColumnCount,
        reusesName);
  }

  public TableInfo withName(String newName) {
    return new TableInfo(
        id,
        uuid,
        newName,
        schema,
        bucketCount,
        replicaCount,
        options,
        initialColumnCount,
        reusesName);
  }

  public TableInfo withReplicaCount(int newCount) {
    return new TableInfo(
        id, uuid, name, schema, bucketCount, newCount, options, initialColumnCount, reusesName);
  }

  public void checkBucket(int bucket) {
    checkArgument(
        bucket >= 0 && bucket < bucketCount,
        "bucket %s is outside 0..%s of table '%s'",
        bucket,
        bucketCount - 1,
        name);
  }

  public long getGroupId(int bucket) {
    return GroupIds.of(id, bucket);
  }

  /** Returns the bucket of an encoded key or bucket key. */
  public int getBucket(byte[] key, int offset, int length) {
    return Schema.getBucket(schema.hashBucketKey(key, offset, length), bucketCount);
  }
}
