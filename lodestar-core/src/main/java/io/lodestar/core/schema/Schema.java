package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.lodestar.core.bytes.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns and keys of a table. Columns are only ever appended, so a column's index is its
 * permanent id, and the newest schema decodes every older row.
 *
 * <p>A row is stored as a key (the primary-key cells, in primary-key order) and a value (the other
 * columns). A column's <em>slot</em> is its index among the key columns or among the value columns.
 */
@JsonAutoDetect(getterVisibility = Visibility.NONE, isGetterVisibility = Visibility.NONE)
public final class Schema {
  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int ID_COUNT_MASK = Integer.highestOneBit(Limits.MAX_COLUMN_COUNT) * 2 - 1;

  /** A schema id fits in a varint of four bytes. */
  private static final int ID_HASH_MASK = ((1 << 28) - 1) & ~ID_COUNT_MASK;

  private final List<Column> columns;
  private final List<String> primaryKey;
  private final List<String> bucketKey;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final int[] keyColumns;
  private final int[] valueColumns;
  private final DataType[] types;
  private final int[] widths;
  private final boolean[] keyFlags;

  /** By column count, the id of the schema that has only those first columns. */
  private final int[] prefixIds;

  /**
   * Makes the key columns {@code NOT NULL}. {@code bucketKey} is a prefix of {@code primaryKey}.
   */
  @JsonCreator
  public Schema(
      @JsonProperty("columns") List<Column> columns,
      @JsonProperty("primaryKey") List<String> primaryKey,
      @JsonProperty("bucketKey") List<String> bucketKey) {
    checkArgument(
        columns.size() <= Limits.MAX_COLUMN_COUNT,
        "%s columns exceed the limit of %s",
        columns.size(),
        Limits.MAX_COLUMN_COUNT);
    checkArgument(!primaryKey.isEmpty(), "the primary key is empty");
    checkArgument(
        new HashSet<>(primaryKey).size() == primaryKey.size(),
        "primary key %s repeats a column",
        primaryKey);
    checkArgument(
        !bucketKey.isEmpty() && Collections.indexOfSubList(primaryKey, bucketKey) == 0,
        "bucket key %s is not a prefix of primary key %s",
        bucketKey,
        primaryKey);
    // SQL engines ignore letter case, so names that differ only in case would collide there.
    Set<String> foldedNames = new HashSet<>();
    for (Column column : columns) {
      checkArgument(
          foldedNames.add(column.name().toLowerCase(Locale.ROOT)),
          "column '%s' is defined twice",
          column.name());
      indexesByName.put(column.name(), indexesByName.size());
    }
    this.primaryKey = List.copyOf(primaryKey);
    this.bucketKey = List.copyOf(bucketKey);
    this.columns =
        columns.stream()
            .map(
                column ->
                    primaryKey.contains(column.name())
                        ? new Column(column.name(), column.type(), false)
                        : column)
            .toList();
    keyColumns = primaryKey.stream().mapToInt(this::getColumnIndex).toArray();
    keyFlags = new boolean[columns.size()];
    for (int column : keyColumns) {
      keyFlags[column] = true;
    }
    valueColumns = IntStream.range(0, columns.size()).filter(column -> !keyFlags[column]).toArray();
    types = columns.stream().map(Column::type).toArray(DataType[]::new);
    widths = Arrays.stream(types).mapToInt(DataType::getWidth).toArray();
    prefixIds = computePrefixIds(this.columns);
  }

  /** Returns a schema whose bucket key is the whole primary key. See {@link Column#parseList}. */
  public static Schema parse(String columnDefinitions, String... primaryKey) {
    return new Schema(
        Column.parseList(columnDefinitions), List.of(primaryKey), List.of(primaryKey));
  }

  public Schema withBucketKey(String... newBucketKey) {
    return new Schema(columns, primaryKey, List.of(newBucketKey));
  }

  /** Returns the next schema. The new column is null in all existing rows. */
  public Schema withColumn(Column column) {
    checkArgument(
        column.nullable(),
        "added column '%s' cannot be NOT NULL, because existing rows have no value for it",
        column.name());
    List<Column> extended = new ArrayList<>(columns);
    extended.add(column);
    return new Schema(extended, primaryKey, bucketKey);
  }

  @JsonProperty
  public List<Column> getColumns() {
    return columns;
  }

  @JsonProperty
  public List<String> getPrimaryKey() {
    return primaryKey;
  }

  @JsonProperty
  public List<String> getBucketKey() {
    return bucketKey;
  }

  /**
   * Returns the column count and a hash of the columns. The count alone is ambiguous, because a
   * forced recovery of the controller can forget a column, whose index is then used again.
   */
  public int getId() {
    return prefixIds[types.length];
  }

  public static int extractColumnCount(int schemaId) {
    return schemaId & ID_COUNT_MASK;
  }

  /** Returns whether {@code schemaId} identifies this schema or one of its predecessors. */
  public boolean hasPrefix(int schemaId) {
    int columnCount = extractColumnCount(schemaId);
    return columnCount < prefixIds.length && prefixIds[columnCount] == schemaId;
  }

  /** Returns whether {@code other} has a different column at some index. */
  public boolean conflictsWith(Schema other) {
    int commonCount = Math.min(getColumnCount(), other.getColumnCount());
    return !columns.subList(0, commonCount).equals(other.columns.subList(0, commonCount));
  }

  public int getColumnCount() {
    return types.length;
  }

  public Column getColumn(int column) {
    return columns.get(column);
  }

  public DataType getType(int column) {
    return types[column];
  }

  /** Returns {@link DataType#getWidth} of {@code column}. */
  public int getWidth(int column) {
    return widths[column];
  }

  /** Returns the index of the column {@code name}, or throws {@link IllegalArgumentException}. */
  public int getColumnIndex(String name) {
    Integer index = indexesByName.get(name);
    if (index == null) {
      throw new UnknownColumnException(
          "unknown column '"
              + name
              + "'; the columns are "
              + columns.stream().map(Column::name).toList());
    }
    return index;
  }

  public boolean hasColumn(String name) {
    return indexesByName.containsKey(name);
  }

  public boolean isKeyColumn(int column) {
    return keyFlags[column];
  }

  public int getKeyColumnCount() {
    return keyColumns.length;
  }

  public int getBucketKeyColumnCount() {
    return bucketKey.size();
  }

  /** Returns the column in key slot {@code slot}. */
  public int getKeyColumn(int slot) {
    return keyColumns[slot];
  }

  public int getValueColumnCount() {
    return valueColumns.length;
  }

  /** Returns the column in value slot {@code slot}. Value columns keep their schema order. */
  public int getValueColumn(int slot) {
    return valueColumns[slot];
  }

  /** Returns the length of the bucket-key prefix of a valid key, or of a valid bucket key. */
  public int getBucketKeyLength(byte[] key, int offset, int length) {
    int columnCount = bucketKey.size();
    if (columnCount == keyColumns.length) {
      return length;
    }
    int position = offset;
    for (int slot = 0; slot < columnCount; slot++) {
      position = skipCell(keyColumns[slot], key, position);
    }
    return position - offset;
  }

  /** Returns XXH3-64 (seed 0) of the bucket-key prefix of a valid key, or of a valid bucket key. */
  public long hashBucketKey(byte[] key, int offset, int length) {
    return hashKey(key, offset, getBucketKeyLength(key, offset, length));
  }

  /** Returns XXH3-64 (seed 0) of a whole key. */
  public static long hashKey(byte[] key, int offset, int length) {
    return HASHER.hashBytesToLong(key, offset, length);
  }

  /** Maps the high 32 bits of a bucket-key hash onto {@code 0..bucketCount-1}. */
  public static int getBucket(long bucketKeyHash, int bucketCount) {
    return (int) (((bucketKeyHash >>> 32) * bucketCount) >>> 32);
  }

  /** Returns the end of the valid cell of {@code column} that starts at {@code offset}. */
  public int skipCell(int column, byte[] array, int offset) {
    int width = widths[column];
    if (width != DataType.VARIABLE_WIDTH) {
      return offset + width;
    }
    int length = Bytes.getVarInt(array, offset);
    return offset + Bytes.getVarIntLength(length) + length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Schema schema
        && columns.equals(schema.columns)
        && primaryKey.equals(schema.primaryKey)
        && bucketKey.equals(schema.bucketKey);
  }

  @Override
  public int hashCode() {
    return Objects.hash(columns, primaryKey, bucketKey);
  }

  @Override
  public String toString() {
    return columns + " primary key " + primaryKey + " bucket key " + bucketKey;
  }

  private static int[] computePrefixIds(List<Column> columns) {
    int[] ids = new int[columns.size() + 1];
    HashStream64 hash = HASHER.hashStream();
    for (int count = 1; count < ids.length; count++) {
      hash.putString(columns.get(count - 1).toString());
      ids[count] = (hash.getAsInt() & ID_HASH_MASK) | count;
    }
    return ids;
  }
}
