package io.lodestar.history.iceberg;

import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.IcebergState;
import io.lodestar.parquet.FileLayout;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** The two Iceberg tables of a Lodestar table. */
public enum TableKind {
  /** Every change, partitioned by day. */
  CHANGELOG("_changelog"),
  /** The newest base of every bucket, partitioned by bucket. */
  SNAPSHOT("_snapshot");

  private final String suffix;

  TableKind(String suffix) {
    this.suffix = suffix;
  }

  /** Returns what the catalog appends to the table's name. */
  public String getSuffix() {
    return suffix;
  }

  public IcebergState getState(Head head) {
    return this == CHANGELOG ? head.changelogTable() : head.snapshotTable();
  }

  /** Returns the exclusive end offset, by bucket, of the changes that the table reflects. */
  public long[] getEndOffsets(Head head) {
    return this == CHANGELOG
        ? head.tiered().offsets()
        : head.baseSummaries().stream().mapToLong(BaseSummary::endOffset).toArray();
  }

  /** Returns the Iceberg schema, with the field ids of the Parquet files. */
  org.apache.iceberg.Schema createSchema(Schema schema) {
    var fields =
        this == CHANGELOG
            ? FileLayout.getChangelogFields(schema)
            : FileLayout.getBaseFields(schema);
    return new org.apache.iceberg.Schema(
        schema.getColumnCount(),
        fields.stream()
            .map(
                field ->
                    Types.NestedField.builder()
                        .withId(field.id())
                        .withName(field.name())
                        .ofType(convertType(field.type()))
                        .isOptional(!field.required())
                        .build())
            .toList());
  }

  /** Returns the partition spec. It has one field, whose values are ints. */
  PartitionSpec createSpec(Schema schema) {
    PartitionSpec.Builder builder = PartitionSpec.builderFor(createSchema(schema));
    return (this == CHANGELOG ? builder.day("_timestamp") : builder.identity("_bucket")).build();
  }

  static Type convertType(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case STRING -> Types.StringType.get();
      case BYTES -> Types.BinaryType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withZone();
      case UUID -> Types.UUIDType.get();
    };
  }
}
