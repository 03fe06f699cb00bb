package io.lodestar.modeltest.model;

import com.dynatrace.hash4j.hashing.Hashing;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns, keys and bucket count of a table.
 *
 * @param slotNames by bit of {@code _changed}, its column's name, or an empty string
 */
public record ModelSchema(
    List<ModelColumn> columns,
    List<ModelColumn> primaryKey,
    int bucketKeyLength,
    int bucketCount,
    List<String> slotNames) {
  public ModelSchema(
      List<ModelColumn> columns,
      List<ModelColumn> primaryKey,
      int bucketKeyLength,
      int bucketCount) {
    this(
        columns,
        primaryKey,
        bucketKeyLength,
        bucketCount,
        ModelColumn.getNames(
            columns.stream().filter(column -> !primaryKey.contains(column)).toList()));
  }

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
        bucketCount,
        Stream.concat(slotNames.stream(), Stream.of(column.name())).toList());
  }

  ModelSchema withUnusedSlot() {
    return new ModelSchema(
        columns,
        primaryKey,
        bucketKeyLength,
        bucketCount,
        Stream.concat(slotNames.stream(), Stream.of("")).toList());
  }

  ModelSchema withAlteration(Alteration alteration) {
    List<String> newSlotNames = new ArrayList<>(slotNames);
    for (ModelColumn column : getValueColumns()) {
      ModelColumn altered = alteration.alterColumn(column);
      newSlotNames.set(slotNames.indexOf(column.name()), altered == null ? "" : altered.name());
    }
    newSlotNames.add("");
    return new ModelSchema(
        columns.stream().map(alteration::alterColumn).filter(Objects::nonNull).toList(),
        primaryKey.stream().map(alteration::alterColumn).toList(),
        bucketKeyLength,
        bucketCount,
        newSlotNames);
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
