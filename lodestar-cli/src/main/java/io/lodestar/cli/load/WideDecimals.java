package io.lodestar.cli.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.ByteStreams;
import com.google.common.io.LittleEndianDataOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Reads Parquet decimals of more than 38 digits, for which DuckDB returns wrong doubles. It has no
 * option to return their bytes, so it gets a copy of the file that does not declare them as
 * decimals.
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

  /** Returns the file that DuckDB has to read: {@code file} itself, unless it has such a column. */
  static InputFile declareAsBytes(Path file, ParquetFooter footer) throws IOException {
    if (footer.listFields().stream().allMatch(field -> findType(field) == null)) {
      return new InputFile(file, false);
    }
    FileMetaData metadata = footer.metadata().deepCopy();
    for (SchemaElement field : metadata.getSchema()) {
      if (findType(field) != null) {
        field.unsetLogicalType();
        field.unsetConverted_type();
      }
    }
    var encoded = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, encoded);
    InputFile copy = InputFile.createTemporary();
    try (InputStream input = Files.newInputStream(file);
        var output = new LittleEndianDataOutputStream(Files.newOutputStream(copy.path()))) {
      ByteStreams.limit(input, footer.startPosition()).transferTo(output);
      encoded.writeTo(output);
      output.writeInt(encoded.size());
      output.write("PAR1".getBytes(US_ASCII));
    } catch (IOException e) {
      throw copy.createCopyException(file, e);
    }
    return copy;
  }
}
