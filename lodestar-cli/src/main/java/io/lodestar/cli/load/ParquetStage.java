package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.sql.EmbeddedDatabase;
import io.lodestar.cli.sql.NestedResult;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.IntPredicate;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * A DuckDB table with a few row groups of a Parquet file that has nested columns. DuckDB decodes
 * such a column from the start of its row group for each query, so paging through the file would be
 * quadratic.
 */
final class ParquetStage {
  static final String TABLE = "staged_rows";

  /**
   * The table takes further row groups until it has this many scalars, or bytes before compression.
   */
  private static final long MIN_VALUE_COUNT = 8 << 20;

  private static final long MIN_BYTE_COUNT = 128 << 20;

  /** The objects of a nested value take about this many times as much as its text. */
  private static final int BYTES_PER_CHARACTER = 4;

  private final EmbeddedDatabase database;
  private final String fileSource;
  private final Iterator<RowGroup> groups;
  private final StringJoiner expressions = new StringJoiner(", ").add("file_row_number");
  private final StringJoiner lengths = new StringJoiner(" + ");
  private final Map<Integer, NestedResult> encodedFields = new HashMap<>();
  private long endRow;

  private ParquetStage(EmbeddedDatabase database, String fileSource, ParquetFooter footer) {
    this.database = database;
    this.fileSource = fileSource;
    groups = footer.metadata().getRow_groups().iterator();
  }

  /**
   * Returns null unless an imported field is nested. {@code fileSource} has the columns c0, c1 and
   * so on.
   */
  static @Nullable ParquetStage createIfNeeded(
      EmbeddedDatabase database, String fileSource, ParquetFooter footer, IntPredicate isImported)
      throws SQLException {
    var stage = new ParquetStage(database, fileSource, footer);
    try (Statement statement = database.getConnection().createStatement()) {
      ResultSet fields = statement.executeQuery("DESCRIBE FROM " + fileSource);
      for (int field = 0; fields.next(); field++) {
        if (isImported.test(field)) {
          stage.addField(field, fields.getString(2));
        }
      }
    }
    return stage.lengths.length() == 0 ? null : stage;
  }

  static String formatQuery(String expressions, String source, long startRow, long endRow) {
    return "SELECT %s FROM %s WHERE file_row_number >= %s AND file_row_number < %s"
        .formatted(expressions, source, startRow, endRow);
  }

  /** Returns the SQL expression for the decoded size of a staged row's nested values. */
  String formatNestedBytes() {
    return BYTES_PER_CHARACTER + " * (" + lengths + ")";
  }

  /** Returns the exclusive end of the staged rows. */
  long getEndRow() {
    return endRow;
  }

  /** Replaces the staged rows with at least one of those that follow. */
  void loadNextRows() {
    long startRow = endRow;
    long valueCount = 0;
    long byteCount = 0;
    while (groups.hasNext()
        && (endRow == startRow || (valueCount < MIN_VALUE_COUNT && byteCount < MIN_BYTE_COUNT))) {
      RowGroup group = groups.next();
      endRow += group.getNum_rows();
      byteCount += group.getTotal_byte_size();
      valueCount +=
          group.getColumns().stream()
              .filter(ColumnChunk::isSetMeta_data)
              .mapToLong(chunk -> chunk.getMeta_data().getNum_values())
              .sum();
    }
    checkArgument(
        endRow > startRow, "the file is damaged: its row groups have only %s rows", endRow);
    try {
      database.execute(
          "DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s AS %2$s"
              .formatted(TABLE, formatQuery(expressions.toString(), fileSource, startRow, endRow)));
    } catch (SQLException e) {
      throw new IllegalArgumentException(EmbeddedDatabase.getMessage(e), e);
    }
  }

  /** Replaces the texts of nested values in a staged row. Thread-safe. */
  void decodeValues(@Nullable Object[] row) {
    encodedFields.forEach((field, nested) -> row[field] = nested.decodeValue(row[field]));
  }

  private void addField(int field, String typeName) {
    String name = "c" + field;
    NestedResult nested = NestedResult.forType(typeName);
    if (nested != null) {
      encodedFields.put(field, nested);
    }
    expressions.add(nested == null ? name : nested.formatExpression(name) + " AS " + name);
    if (NestedResult.isNested(typeName)) {
      lengths.add("coalesce(strlen(try(" + name + "::VARCHAR)), 0)");
    }
  }
}
