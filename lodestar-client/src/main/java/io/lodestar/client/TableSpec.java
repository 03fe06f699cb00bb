package io.lodestar.client;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The definition of a table to create.
 *
 * @param bucketKey a prefix of the primary key; empty means all of it
 */
public record TableSpec(
    String name,
    List<Column> columns,
    List<String> primaryKey,
    List<String> bucketKey,
    int bucketCount,
    int replicaCount,
    Map<String, String> options) {
  private static final int DEFAULT_BUCKET_COUNT = 16;
  private static final int DEFAULT_REPLICA_COUNT = 3;

  public TableSpec {
    Column.checkName("table", name);
    columns = List.copyOf(columns);
    primaryKey = List.copyOf(primaryKey);
    bucketKey = List.copyOf(bucketKey);
    options = Collections.unmodifiableMap(new TreeMap<>(options));
  }

  /** Starts a definition with 16 buckets and 3 replicas. It still needs a primary key. */
  public static TableSpec of(String name, Field<?>... fields) {
    return new TableSpec(
        name,
        Arrays.stream(fields).map(Field::getColumn).toList(),
        List.of(),
        List.of(),
        DEFAULT_BUCKET_COUNT,
        DEFAULT_REPLICA_COUNT,
        Map.of());
  }

  /** Starts a definition with 16 buckets and 3 replicas. */
  public static TableSpec of(String name, Schema schema) {
    return new TableSpec(
        name,
        schema.getColumns(),
        schema.getPrimaryKey(),
        schema.getBucketKey(),
        DEFAULT_BUCKET_COUNT,
        DEFAULT_REPLICA_COUNT,
        Map.of());
  }

  public TableSpec withPrimaryKey(Field<?>... fields) {
    return new TableSpec(
        name, columns, getNames(fields), bucketKey, bucketCount, replicaCount, options);
  }

  public TableSpec withBucketKey(Field<?>... fields) {
    return new TableSpec(
        name, columns, primaryKey, getNames(fields), bucketCount, replicaCount, options);
  }

  public TableSpec withBucketCount(int count) {
    return new TableSpec(name, columns, primaryKey, bucketKey, count, replicaCount, options);
  }

  public TableSpec withReplicaCount(int count) {
    return new TableSpec(name, columns, primaryKey, bucketKey, bucketCount, count, options);
  }

  public TableSpec withOptions(Map<String, String> newOptions) {
    return new TableSpec(
        name, columns, primaryKey, bucketKey, bucketCount, replicaCount, newOptions);
  }

  /** Validates the columns and keys. */
  public Schema toSchema() {
    return new Schema(columns, primaryKey, bucketKey.isEmpty() ? primaryKey : bucketKey);
  }

  private static List<String> getNames(Field<?>[] fields) {
    return Arrays.stream(fields).map(Field::getName).toList();
  }
}
