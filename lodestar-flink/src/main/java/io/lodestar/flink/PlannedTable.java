package io.lodestar.flink;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.Serializable;
import java.util.List;
import java.util.UUID;

/**
 * A table as it was when the job was planned. It is part of the job graph, so a restarted task
 * behaves as before, whatever has happened to the table's name or schema.
 */
public record PlannedTable(
    String name,
    UUID uuid,
    List<String> columnDefinitions,
    List<String> primaryKey,
    List<String> bucketKey,
    int schemaVersion)
    implements Serializable {

  public static PlannedTable of(TableInfo info) {
    Schema schema = info.schema();
    return new PlannedTable(
        info.name(),
        info.uuid(),
        schema.getColumns().stream().map(Column::toString).toList(),
        List.copyOf(schema.getPrimaryKey()),
        List.copyOf(schema.getBucketKey()),
        schema.getVersion());
  }

  /** Returns the planned columns. Their indexes need not be the table's. */
  public Schema toSchema() {
    return new Schema(
        columnDefinitions.stream().map(Column::parse).toList(), primaryKey, bucketKey);
  }

  public static void checkSameTable(String name, UUID expectedUuid, UUID actualUuid) {
    if (!expectedUuid.equals(actualUuid)) {
      throw new InvalidJobStateException(
          "the job belongs to table %s, but '%s' was created again as %s; start the job without its state"
              .formatted(expectedUuid, name, actualUuid),
          null);
    }
  }
}
