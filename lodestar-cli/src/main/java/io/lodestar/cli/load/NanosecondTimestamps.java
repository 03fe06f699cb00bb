package io.lodestar.cli.load;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.JulianFields;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Reads Parquet's UTC nanoseconds and INT96, which DuckDB truncates, from a {@link ParquetCopy}.
 */
final class NanosecondTimestamps {
  private NanosecondTimestamps() {}

  static boolean isUsedBy(SchemaElement field) {
    LogicalType type = field.getLogicalType();
    return field.getType() == Type.INT96
        || (type != null
            && type.isSetTIMESTAMP()
            && type.getTIMESTAMP().isIsAdjustedToUTC()
            && type.getTIMESTAMP().getUnit().isSetNANOS());
  }

  /** An INT96 holds the nanoseconds of the day, and then the Julian day. */
  static Instant decodeValue(Object physicalValue) {
    if (physicalValue instanceof Long nanos) {
      return Instant.EPOCH.plusNanos(nanos);
    }
    ByteBuffer bytes = ByteBuffer.wrap((byte[]) physicalValue).order(ByteOrder.LITTLE_ENDIAN);
    return LocalDate.EPOCH
        .with(JulianFields.JULIAN_DAY, bytes.getInt(Long.BYTES))
        .atStartOfDay(ZoneOffset.UTC)
        .toInstant()
        .plusNanos(bytes.getLong(0));
  }
}
