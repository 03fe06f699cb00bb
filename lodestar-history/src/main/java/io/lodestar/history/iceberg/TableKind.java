package io.lodestar.history.iceberg;

import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.Segment;
import io.lodestar.parquet.FileField;
import io.lodestar.parquet.FileLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The Iceberg tables of a Lodestar table. */
public enum TableKind {
  /** Every change, partitioned by day. */
  CHANGELOG("_changelog"),
  /** The newest base of every bucket, partitioned by bucket. */
  SNAPSHOT("_snapshot"),
  /** Every base, partitioned by bucket and end offset. The views of older states select from it. */
  BASES("_bases");

  /** A base's end offset. It is in no file: readers take it from the partition. */
  private static final FileField BASE_OFFSET =
      new FileField(7, "_base_offset", FileLayout.OFFSET.type(), /* required= */ false);

  private final String suffix;

  TableKind(String suffix) {
    this.suffix = suffix;
  }

  /** Returns what the catalog appends to the table's name. */
  public String getSuffix() {
    return suffix;
  }

  public IcebergState getState(Head head) {
    return switch (this) {
      case CHANGELOG -> head.changelogTable();
      case SNAPSHOT -> head.snapshotTable();
      case BASES -> head.basesTable();
    };
  }

  /** Returns the manifests of the table's current snapshot. */
  List<Manifest> getManifests(Head head) {
    return this == CHANGELOG
        ? head.segments().stream().map(Segment::manifest).toList()
        : head.basePages().values().stream()
            .map(page -> this == BASES ? page.allBasesManifest() : page.manifest())
            .filter(Objects::nonNull)
            .toList();
  }

  /** Returns the exclusive end offset, by bucket, of the changes that the table reflects. */
  public long[] getEndOffsets(Head head) {
    return this == CHANGELOG
        ? head.tiered().offsets()
        : head.baseSummaries().stream().mapToLong(BaseSummary::endOffset).toArray();
  }

  /** Returns the Iceberg schema, with the field ids of the Parquet files. */
  org.apache.iceberg.Schema createSchema(Schema schema) {
    List<FileField> fields =
        new ArrayList<>(
            this == CHANGELOG
                ? FileLayout.getChangelogFields(schema)
                : FileLayout.getBaseFields(schema));
    if (this == BASES) {
      fields.add(BASE_OFFSET);
    }
    return new org.apache.iceberg.Schema(schema.getColumnCount(), convertFields(fields));
  }

  /** Returns the partition spec, whose first field has int values. */
  PartitionSpec createSpec(Schema schema) {
    PartitionSpec.Builder builder = PartitionSpec.builderFor(createSchema(schema));
    return switch (this) {
      case CHANGELOG -> builder.day("_timestamp").build();
      case SNAPSHOT -> builder.identity("_bucket").build();
      case BASES -> builder.identity("_bucket").identity(BASE_OFFSET.name()).build();
    };
  }

  static List<Types.NestedField> convertFields(List<FileField> fields) {
    return fields.stream()
        .map(
            field ->
                Types.NestedField.builder()
                    .withId(field.id())
                    .withName(field.name())
                    .ofType(convertType(field))
                    .isOptional(!field.required())
                    .build())
        .toList();
  }

  private static Type convertType(FileField field) {
    DataType type = field.type();
    List<FileField> children = field.children();
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case STRING, JSON -> Types.StringType.get();
      case BYTES -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withZone();
      case UUID -> Types.UUIDType.get();
      case ARRAY ->
          Types.ListType.ofOptional(children.getFirst().id(), convertType(children.getFirst()));
      case MAP ->
          Types.MapType.ofOptional(
              children.getFirst().id(),
              children.getLast().id(),
              convertType(children.getFirst()),
              convertType(children.getLast()));
      case ROW -> Types.StructType.of(convertFields(children));
    };
  }
}
