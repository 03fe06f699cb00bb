package io.lodestar.modeltest.model;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The columns, keys and bucket count of a table. */
public record ModelSchema(
    List<ModelColumn> columns, List<ModelColumn> primaryKey, int bucketKeyLength, int bucketCount) {
  public List<ModelColumn> getBucketKey() {
    return primaryKey.subList(0, bucketKeyLength);
  }

  public List<ModelColumn> getValueColumns() {
    return columns.stream().filter(column -> !primaryKey.contains(column)).toList();
  }

  public List<Integer> listBuckets() {
    return IntStream.range(0, bucketCount).boxed().toList();
  }

  public ModelSchema withColumn(ModelColumn column) {
    return new ModelSchema(
        Stream.concat(columns.stream(), Stream.of(column)).toList(),
        primaryKey,
        bucketKeyLength,
        bucketCount);
  }

  public Map<String, Object> extractKey(Map<String, Object> row) {
    return extractNormalized(row, primaryKey);
  }

  public Map<String, Object> extractBucketKey(Map<String, Object> row) {
    return extractNormalized(row, getBucketKey());
  }

  public int computeBucket(Map<String, Object> row) {
    var cells = new ByteArrayOutputStream();
    Map<String, Object> bucketKey = extractBucketKey(row);
    getBucketKey()
        .forEach(
            column -> cells.writeBytes(CellCodec.encodeCell(column, bucketKey.get(column.name()))));
    long hash = Hashing.xxh3_64().hashBytesToLong(cells.toByteArray());
    return (int) (((hash >>> 32) * bucketCount) >>> 32);
  }

  private static Map<String, Object> extractNormalized(
      Map<String, Object> row, List<ModelColumn> keyColumns) {
    return ModelRows.buildRow(
        keyColumns, column -> ModelValues.normalizeZero(row.get(column.name())));
  }
}
