package io.lodestar.flink.source;

import io.lodestar.core.row.Timestamps;
import java.util.Locale;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.DataType;

/** A property of the change that produced a record; for a snapshot row, of its last change. */
public enum MetadataColumn {
  TIMESTAMP,
  BUCKET,
  OFFSET,

  /** Whether the change is a delete of a row that has outlived the table's TTL. */
  EXPIRED;

  /** Returns the key in {@code METADATA FROM 'key'}. */
  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static MetadataColumn fromKey(String key) {
    return valueOf(key.toUpperCase(Locale.ROOT));
  }

  public DataType getDataType() {
    return switch (this) {
      case TIMESTAMP -> DataTypes.TIMESTAMP_LTZ(6).notNull();
      case BUCKET -> DataTypes.INT().notNull();
      case OFFSET -> DataTypes.BIGINT().notNull();
      case EXPIRED -> DataTypes.BOOLEAN().notNull();
    };
  }

  Object getValue(int bucket, long offset, long timestampMicros, boolean isExpired) {
    return switch (this) {
      case TIMESTAMP -> TimestampData.fromInstant(Timestamps.toInstant(timestampMicros));
      case BUCKET -> bucket;
      case OFFSET -> offset;
      case EXPIRED -> isExpired;
    };
  }
}
