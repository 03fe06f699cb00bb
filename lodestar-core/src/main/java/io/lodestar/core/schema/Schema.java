package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import io.lodestar.core.bytes.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns and keys of a table, and the changes that led to them.
 *
 * <p>A column's index is its permanent field id. Every {@link SchemaChange} takes the next index,
 * also one that adds no column, so the number of indexes is the schema's <em>version</em>, and the
 * newest schema decodes every older row. After a drop, a rename or a widening some indexes are
 * unused: {@link #getColumns} and {@link #getColumnIndexes} omit them.
 *
 * <p>A row is stored as a key (the primary-key cells, in primary-key order) and a value (the other
 * columns). A column's <em>slot</em> is its index among the key columns or among the value columns,
 * the unused ones included. A value's slot count therefore identifies the version that wrote it.
 */
@JsonAutoDetect(getterVisibility = Visibility.NONE, isGetterVisibility = Visibility.NONE)
public final class Schema {
  /** A change of a column's type. {@code index} is the one that the change took. */
  public record Widening(int index, int column, DataType oldType, DataType newType) {}

  /** The JSON form. {@code changes} start with the first that adds no column. */
  record Definition(
      List<Column> columns,
      List<String> primaryKey,
      List<String> bucketKey,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SchemaChange> changes) {
    Definition {
      changes = changes == null ? List.of() : List.copyOf(changes);
    }
  }

  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final int ID_COUNT_MASK = Integer.highestOneBit(Limits.MAX_SCHEMA_VERSION) * 2 - 1;

  /** A schema id fits in a varint of four bytes. */
  private static final int ID_HASH_MASK = ((1 << 28) - 1) & ~ID_COUNT_MASK;

  private final Definition definition;

  /** By index, the unused ones included. */
  private final List<Column> indexedColumns;

  private final List<Column> columns;
  private final int[] columnIndexes;
  private final List<String> primaryKey;
  private final List<String> bucketKey;
  private final Map<String, Integer> indexesByName;
  private final Map<String, Integer> firstIndexesByFormerName;
  private final BitSet droppedColumns;
  private final List<Widening> widenings;
  private final SchemaChange.@Nullable SetTtl lastTtl;
  private final int[] references;
  private final int[] keyColumns;
  private final int[] valueColumns;
  private final DataType[] types;
  private final int[] widths;
  private final boolean[] keyFlags;

  /** By version, the id of that version of this schema. */
  private final int[] prefixIds;

  /**
   * Makes the key columns {@code NOT NULL}. {@code bucketKey} is a prefix of {@code primaryKey}.
   */
  public Schema(List<Column> columns, List<String> primaryKey, List<String> bucketKey) {
    this(columns, primaryKey, bucketKey, List.of());
  }

  private Schema(
      List<Column> columns,
      List<String> primaryKey,
      List<String> bucketKey,
      List<SchemaChange> changes) {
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
    var editor = new SchemaEditor(columns, primaryKey);
    int additionCount = 0;
    while (additionCount < changes.size()
        && changes.get(additionCount) instanceof SchemaChange.AddColumn) {
      editor.applyChange(changes.get(additionCount++));
    }
    definition =
        new Definition(
            List.copyOf(editor.columns),
            List.copyOf(primaryKey),
            List.copyOf(bucketKey),
            changes.subList(additionCount, changes.size()));
    definition.changes().forEach(editor::applyChange);

    indexedColumns = isAltered() ? List.copyOf(editor.columns) : definition.columns();
    columnIndexes = editor.listColumnIndexes();
    this.columns =
        isAltered()
            ? Arrays.stream(columnIndexes).mapToObj(indexedColumns::get).toList()
            : indexedColumns;
    indexesByName = editor.indexesByName;
    firstIndexesByFormerName = editor.firstIndexesByFormerName;
    droppedColumns = editor.droppedColumns;
    widenings = List.copyOf(editor.widenings);
    lastTtl = editor.lastTtl;
    references = IntStream.range(0, indexedColumns.size()).toArray();
    widenings.forEach(widening -> references[widening.column()] = widening.index());
    keyColumns = editor.keyColumns;
    for (int keyColumn : keyColumns) {
      Column column = indexedColumns.get(keyColumn);
      checkArgument(
          !column.type().equals(DataType.JSON),
          "key column '%s' cannot be JSON, because equal documents can differ in their text",
          column.name());
      checkArgument(
          !column.type().isNested(),
          "key column '%s' cannot have the nested type %s",
          column.name(),
          column.type());
    }
    this.primaryKey =
        Arrays.stream(keyColumns).mapToObj(column -> getColumn(column).name()).toList();
    this.bucketKey = this.primaryKey.subList(0, bucketKey.size());
    keyFlags = new boolean[indexedColumns.size()];
    for (int column : keyColumns) {
      keyFlags[column] = true;
    }
    valueColumns =
        IntStream.range(0, keyFlags.length).filter(column -> !keyFlags[column]).toArray();
    types = indexedColumns.stream().map(Column::type).toArray(DataType[]::new);
    widths = Arrays.stream(types).mapToInt(DataType::getWidth).toArray();
    prefixIds = computePrefixIds(listChanges(0));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Schema fromDefinition(Definition definition) {
    return new Schema(
        definition.columns(),
        definition.primaryKey(),
        definition.bucketKey(),
        definition.changes());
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
    return withChanges(List.of(new SchemaChange.AddColumn(column)));
  }

  /**
   * Returns a later version, or throws {@link IllegalArgumentException} for an impossible change.
   */
  public Schema withChanges(List<SchemaChange> changes) {
    return new Schema(
        definition.columns(),
        definition.primaryKey(),
        definition.bucketKey(),
        Stream.concat(definition.changes().stream(), changes.stream()).toList());
  }

  /** Returns this schema as it was at {@code version}, which has all key columns. */
  public Schema getPrefix(int version) {
    if (version == getVersion()) {
      return this;
    }
    int columnCount = Math.min(version, definition.columns().size());
    return new Schema(
        definition.columns().subList(0, columnCount),
        definition.primaryKey(),
        definition.bucketKey(),
        definition.changes().subList(0, version - columnCount));
  }

  /** Returns the changes after {@code version}. Those after version 0 add the first columns. */
  public List<SchemaChange> listChanges(int version) {
    return Stream.concat(
            definition.columns().stream().<SchemaChange>map(SchemaChange.AddColumn::new),
            definition.changes().stream())
        .skip(version)
        .toList();
  }

  /** Returns the number of indexes. Each change increments it. */
  public int getVersion() {
    return types.length;
  }

  /** Returns whether any change did something else than add a column. */
  public boolean isAltered() {
    return !definition.changes().isEmpty();
  }

  /** Returns whether a change after {@code version} did something else than add a column. */
  public boolean isAlteredAfter(int version) {
    List<SchemaChange> changes = definition.changes();
    for (int index = Math.max(0, version - definition.columns().size());
        index < changes.size();
        index++) {
      if (!(changes.get(index) instanceof SchemaChange.AddColumn)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the table was renamed after {@code version}. */
  public boolean isTableRenamedAfter(int version) {
    int index = definition.changes().lastIndexOf(new SchemaChange.TableRenamed());
    return index >= 0 && definition.columns().size() + index >= version;
  }

  /** Returns the time after its last write at which a row expires, or 0 for never. */
  public long getTtlMillis() {
    return lastTtl == null ? 0 : lastTtl.millis();
  }

  /** Returns whether the table has or had a TTL, so that its changes can include expiries. */
  public boolean hasEverHadTtl() {
    return lastTtl != null;
  }

  /** Returns the last version before any column was dropped, renamed or widened. */
  public int getUnalteredVersion() {
    return definition.columns().size();
  }

  /** Returns the columns that exist. Their indexes are {@link #getColumnIndexes}. */
  public List<Column> getColumns() {
    return columns;
  }

  public int[] getColumnIndexes() {
    return columnIndexes.clone();
  }

  public List<String> getPrimaryKey() {
    return primaryKey;
  }

  public List<String> getBucketKey() {
    return bucketKey;
  }

  /**
   * Returns the version and a hash of the changes. The version alone is ambiguous, because a forced
   * recovery of the controller can forget a change, whose index is then used again.
   */
  public int getId() {
    return prefixIds[types.length];
  }

  public static int extractVersion(int schemaId) {
    return schemaId & ID_COUNT_MASK;
  }

  /** Returns whether {@code schemaId} identifies this schema or one of its predecessors. */
  public boolean hasPrefix(int schemaId) {
    int version = extractVersion(schemaId);
    return version < prefixIds.length && prefixIds[version] == schemaId;
  }

  /** Returns whether neither this schema nor {@code other} is a version of the other. */
  public boolean conflictsWith(Schema other) {
    int version = Math.min(getVersion(), other.getVersion());
    return !listChanges(0).subList(0, version).equals(other.listChanges(0).subList(0, version));
  }

  /** Returns the number of indexes, the unused ones included. */
  public int getColumnCount() {
    return types.length;
  }

  /**
   * Returns the column at an index. At an unused one it is nullable, and its name means nothing.
   */
  public Column getColumn(int column) {
    return indexedColumns.get(column);
  }

  /** Returns whether {@code column} is the index of one of {@link #getColumns}. */
  public boolean hasColumn(int column) {
    return Arrays.binarySearch(columnIndexes, column) >= 0;
  }

  /** Returns whether {@code column} was dropped. Rows from before the drop keep its cells. */
  public boolean isDropped(int column) {
    return droppedColumns.get(column);
  }

  public boolean hasDroppedColumns() {
    return !droppedColumns.isEmpty();
  }

  /** Returns the first column that ever had the name that {@code column} has. */
  public int getFirstNameHolder(int column) {
    return firstIndexesByFormerName.getOrDefault(getColumn(column).name(), column);
  }

  /** Returns the widenings, oldest first. */
  public List<Widening> getWidenings() {
    return widenings;
  }

  public boolean isWidenedAfter(int version) {
    return !widenings.isEmpty() && widenings.get(widenings.size() - 1).index() >= version;
  }

  /** Returns the slot count from which a value has the current type in each slot. */
  public int getMinCurrentSlotCount() {
    return widenings.isEmpty()
        ? 0
        : widenings.get(widenings.size() - 1).index() + 1 - keyColumns.length;
  }

  /**
   * Returns the number that stands for {@code column} and its current type in operations and stream
   * blocks: the index of its last widening, or else its own.
   */
  public int getReference(int column) {
    return references[column];
  }

  /** Returns the column of a reference of this or an earlier version. */
  public int resolveReference(int reference) {
    for (int index = 0; index < widenings.size(); index++) {
      if (widenings.get(index).index() == reference) {
        return widenings.get(index).column();
      }
    }
    return reference;
  }

  /** Returns the type of the cells that follow a reference of this or an earlier version. */
  public DataType getReferenceType(int reference) {
    return getTypeAt(resolveReference(reference), reference + 1);
  }

  /** Returns the type that {@code column} had at {@code version}, or its first if it came later. */
  public DataType getTypeAt(int column, int version) {
    for (int index = 0; index < widenings.size(); index++) {
      Widening widening = widenings.get(index);
      if (widening.column() == column && widening.index() >= version) {
        return widening.oldType();
      }
    }
    return types[column];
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
      throw new UnknownColumnException(name, columns);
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

  /** The inverse of {@link #getValueColumn}. */
  public int getValueSlot(int column) {
    return Arrays.binarySearch(valueColumns, column);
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
    return other instanceof Schema schema && definition.equals(schema.definition);
  }

  @Override
  public int hashCode() {
    return getId();
  }

  @Override
  public String toString() {
    return columns + " primary key " + primaryKey + " bucket key " + bucketKey;
  }

  @JsonValue
  Definition getDefinition() {
    return definition;
  }

  private static int[] computePrefixIds(List<SchemaChange> changes) {
    int[] ids = new int[changes.size() + 1];
    HashStream64 hash = HASHER.hashStream();
    for (int count = 1; count < ids.length; count++) {
      hash.putString(changes.get(count - 1).toString());
      ids[count] = (hash.getAsInt() & ID_HASH_MASK) | count;
    }
    return ids;
  }
}
