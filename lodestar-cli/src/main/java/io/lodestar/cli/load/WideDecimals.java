package io.lodestar.cli.load;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Reads Parquet decimals of more than 38 digits, for which DuckDB returns wrong doubles. It has no
 * option to return their bytes, so it reads a {@link ParquetCopy}.
 */
final class WideDecimals {
  private static final int MAX_DUCKDB_PRECISION = 38;

  private WideDecimals() {}

  /** Returns the type of {@code field} if it is such a decimal. */
  static @Nullable DecimalType findType(SchemaElement field) {
    DecimalType type = null;
    if (field.isSetLogicalType() && field.getLogicalType().isSetDECIMAL()) {
      type = field.getLogicalType().getDECIMAL();
    } else if (field.getConverted_type() == ConvertedType.DECIMAL) {
      type = new DecimalType(field.getScale(), field.getPrecision());
    }
    return type != null && type.getPrecision() > MAX_DUCKDB_PRECISION ? type : null;
  }

  static BigDecimal decodeValue(DecimalType type, byte[] bytes) {
    return new BigDecimal(new BigInteger(bytes), type.getScale());
  }
}
