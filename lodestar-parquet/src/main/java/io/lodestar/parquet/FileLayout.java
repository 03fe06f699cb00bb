package io.lodestar.parquet;

import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/**
 * The columns of changelog and base files. Field ids follow from column indexes, so no schema
 * change alters them. A file also has the fields of unused indexes, which no reader presents.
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
  private static final List<FileField> BASE_PREFIX = List.of(BUCKET, OFFSET, TIMESTAMP);
  private static final List<FileField> CHANGELOG_PREFIX =
      List.of(BUCKET, OFFSET, TIMESTAMP, OPERATION, PREVIOUS_OFFSET, CHANGED);

  private final Schema schema;
  private final boolean isBase;
  private final List<FileField> fields;
  private final int prefixLength;

  FileLayout(Schema schema, boolean isBase) {
    this.schema = schema;
    this.isBase = isBase;
    List<FileField> allFields = new ArrayList<>(isBase ? BASE_PREFIX : CHANGELOG_PREFIX);
    if (hasExpiredField()) {
      allFields.add(EXPIRED);
    }
    prefixLength = allFields.size();
    for (int column = 0; column < schema.getColumnCount(); column++) {
      allFields.add(
          new FileField(
              FIRST_COLUMN_ID + 2 * column,
              getFieldName(column),
              schema.getType(column),
              schema.isKeyColumn(column)));
    }
    for (int slot = 0; !isBase && slot < schema.getValueColumnCount(); slot++) {
      int column = schema.getValueColumn(slot);
      allFields.add(
          new FileField(
              FIRST_COLUMN_ID + 2 * column + 1,
              OLD_VALUE_PREFIX + getFieldName(column),
              schema.getType(column),
              false));
    }
    fields = List.copyOf(allFields);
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
    return FIRST_COLUMN_ID + 2 * schema.getVersion() - 1;
  }

  static int countChangelogFields(Schema schema) {
    return CHANGELOG_PREFIX.size()
        + (schema.hasEverHadTtl() ? 1 : 0)
        + schema.getColumnCount()
        + schema.getValueColumnCount();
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

  /** Returns the index of the field that holds table column {@code column}. */
  int getColumnField(int column) {
    return prefixLength + column;
  }

  int getOldValueField(int slot) {
    return prefixLength + schema.getColumnCount() + slot;
  }

  boolean hasSameFields(FileLayout other) {
    return isBase == other.isBase && schema.equals(other.schema);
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
