package io.lodestar.parquet;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.LeafColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of changelog and base files. Field ids follow from column indexes, so no schema
 * change alters them. A file also has the fields of unused indexes, which no reader presents.
 *
 * <p>A row group has one chunk for each leaf. A nested field has adjacent leaves, and its index is
 * that of the first.
 */
public final class FileLayout {
  public static final FileField BUCKET = new FileField(1, "_bucket", DataType.INT, true);

  /** A change's offset, or the version of a row in a base. */
  public static final FileField OFFSET = new FileField(2, "_offset", DataType.BIGINT, true);

  public static final FileField TIMESTAMP =
      new FileField(3, "_timestamp", DataType.TIMESTAMP, true);

  /** {@code insert}, {@code update} or {@code delete}. */
  public static final FileField OPERATION = new FileField(4, "_op", DataType.STRING, true);

  /** The version that the change replaces; null for an insert. */
  public static final FileField PREVIOUS_OFFSET =
      new FileField(5, "_previous_offset", DataType.BIGINT, false);

  /** For an update, a bitmap in which bit i is set if the i-th non-key column changed. */
  public static final FileField CHANGED = new FileField(6, "_changed", DataType.BYTES, false);

  /** True for a delete by the TTL, and otherwise null. Only if {@link Schema#hasEverHadTtl}. */
  public static final FileField EXPIRED = new FileField(8, "_expired", DataType.BOOLEAN, false);

  /** The prefix of the columns that hold the values which an update replaced. */
  public static final String OLD_VALUE_PREFIX = "_old_";

  // The indexes of the fields above in a file.
  static final int BUCKET_INDEX = 0;
  static final int OFFSET_INDEX = 1;
  static final int TIMESTAMP_INDEX = 2;
  static final int OPERATION_INDEX = 3;
  static final int PREVIOUS_OFFSET_INDEX = 4;
  static final int CHANGED_INDEX = 5;
  static final int EXPIRED_INDEX = 6;

  /**
   * A file is full once it has this many column chunks. Each takes up to 220 bytes in the footer,
   * and about 450 bytes of its writer's heap.
   */
  static final int MAX_CHUNK_COUNT = 32_768;

  private static final int FIRST_COLUMN_ID = 100;

  /** Above the id of any column. The parts of nested columns follow in depth-first order. */
  private static final int FIRST_CHILD_ID = 3000;

  private static final List<FileField> BASE_PREFIX = List.of(BUCKET, OFFSET, TIMESTAMP);
  private static final List<FileField> CHANGELOG_PREFIX =
      List.of(BUCKET, OFFSET, TIMESTAMP, OPERATION, PREVIOUS_OFFSET, CHANGED);

  private final Schema schema;
  private final boolean isBase;
  private final List<FileField> fields;
  private final List<LeafColumn> leaves;

  /** By position in {@link #fields}, and for their end. */
  private final int[] firstLeaves;

  private final int prefixLength;

  FileLayout(Schema schema, boolean isBase) {
    this.schema = schema;
    this.isBase = isBase;
    List<FileField> allFields = new ArrayList<>(isBase ? BASE_PREFIX : CHANGELOG_PREFIX);
    if (hasExpiredField()) {
      allFields.add(EXPIRED);
    }
    prefixLength = allFields.size();
    List<FileField> oldValueFields = new ArrayList<>();
    int childId = FIRST_CHILD_ID;
    for (int column = 0; column < schema.getColumnCount(); column++) {
      int id = FIRST_COLUMN_ID + 2 * column;
      String name = getFieldName(column);
      DataType type = schema.getType(column);
      allFields.add(createField(id, name, type, schema.isKeyColumn(column), childId));
      if (!isBase && !schema.isKeyColumn(column)) {
        oldValueFields.add(
            createField(id + 1, OLD_VALUE_PREFIX + name, type, /* required= */ false, childId + 1));
      }
      childId += 2 * type.countDescendants();
    }
    allFields.addAll(oldValueFields);
    fields = List.copyOf(allFields);
    List<LeafColumn> allLeaves = new ArrayList<>(fields.size());
    firstLeaves = new int[fields.size() + 1];
    for (int index = 0; index < fields.size(); index++) {
      FileSchemas.addLeaves(fields.get(index), allLeaves);
      firstLeaves[index + 1] = allLeaves.size();
    }
    leaves = List.copyOf(allLeaves);
  }

  /** Returns the change fields, the table's columns, and the old values of its non-key columns. */
  public static List<FileField> getChangelogFields(Schema schema) {
    return new FileLayout(schema, /* isBase= */ false).listUsedFields();
  }

  /** Returns {@link #BUCKET}, {@link #OFFSET}, {@link #TIMESTAMP} and the table's columns. */
  public static List<FileField> getBaseFields(Schema schema) {
    return new FileLayout(schema, /* isBase= */ true).listUsedFields();
  }

  /** Returns an id that no field of {@code schema} or of an earlier version exceeds. */
  public static int getMaxFieldId(Schema schema) {
    int childCount = listTypes(schema).mapToInt(DataType::countDescendants).sum();
    return childCount == 0
        ? FIRST_COLUMN_ID + 2 * schema.getVersion() - 1
        : FIRST_CHILD_ID + 2 * childCount - 1;
  }

  static int countChangelogLeaves(Schema schema) {
    return CHANGELOG_PREFIX.size()
        + (schema.hasEverHadTtl() ? 1 : 0)
        + 2 * listTypes(schema).mapToInt(DataType::countLeaves).sum()
        - schema.getKeyColumnCount();
  }

  Schema getSchema() {
    return schema;
  }

  boolean isBase() {
    return isBase;
  }

  boolean hasExpiredField() {
    return !isBase && schema.hasEverHadTtl();
  }

  List<FileField> getFields() {
    return fields;
  }

  List<LeafColumn> getLeaves() {
    return leaves;
  }

  /** Passes each nested field's type and index to {@code action}. */
  void forEachNestedField(ObjIntConsumer<DataType> action) {
    for (int position = 0; position < fields.size(); position++) {
      if (fields.get(position).type().isNested()) {
        action.accept(fields.get(position).type(), firstLeaves[position]);
      }
    }
  }

  /** Returns the index of the field that holds table column {@code column}. */
  int getColumnField(int column) {
    return firstLeaves[prefixLength + column];
  }

  int getOldValueField(int slot) {
    return firstLeaves[prefixLength + schema.getColumnCount() + slot];
  }

  boolean hasSameFields(FileLayout other) {
    return isBase == other.isBase && schema.equals(other.schema);
  }

  private static Stream<DataType> listTypes(Schema schema) {
    return IntStream.range(0, schema.getColumnCount()).mapToObj(schema::getType);
  }

  /** The descendants take every second id from {@code firstChildId}, as the columns do. */
  private static FileField createField(
      int id, String name, DataType type, boolean required, int firstChildId) {
    List<FileField> children = new ArrayList<>();
    int childId = firstChildId;
    for (Column child : type.children()) {
      children.add(
          createField(childId, child.name(), child.type(), !child.nullable(), childId + 2));
      childId += 2 * (1 + child.type().countDescendants());
    }
    return new FileField(id, name, type, required, List.copyOf(children));
  }

  private String getFieldName(int column) {
    return schema.hasColumn(column) ? schema.getColumn(column).name() : "_unused_" + column;
  }

  private List<FileField> listUsedFields() {
    return fields.stream()
        .filter(
            field ->
                field.id() < FIRST_COLUMN_ID
                    || schema.hasColumn((field.id() - FIRST_COLUMN_ID) / 2))
        .toList();
  }
}
