package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.sql.EmbeddedDatabase;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The rows of any Parquet file. DuckDB reads it, because Lodestar's own reader knows only the
 * encodings that it writes.
 */
final class ParquetSource implements RowSource {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[]");

  private final Schema schema;
  private final TextConverter converter;
  private final EmbeddedDatabase database;
  private final ResultSet results;
  private final int[] columns;
  private final long rowCount;
  private long position;

  /** Takes ownership of {@code database} if it succeeds. */
  private ParquetSource(
      EmbeddedDatabase database,
      Path file,
      Schema schema,
      InputOptions options,
      Consumer<String> notes)
      throws SQLException {
    this.database = database;
    this.schema = schema;
    converter = new TextConverter(options, /* suspectsDecimalComma= */ false);
    ResultSet count = queryFile("count(*)", file);
    count.next();
    rowCount = count.getLong(1);
    results = queryFile("*", file);
    List<String> names = new ArrayList<>();
    for (int field = 1; field <= results.getMetaData().getColumnCount(); field++) {
      names.add(results.getMetaData().getColumnLabel(field));
    }
    columns = new ColumnMatcher(schema, options).resolveHeader(names, notes);
  }

  static ParquetSource open(Path file, Schema schema, InputOptions options, Consumer<String> notes)
      throws IOException {
    try {
      EmbeddedDatabase database = EmbeddedDatabase.openStreaming();
      try {
        return new ParquetSource(database, file, schema, options, notes);
      } catch (SQLException | RuntimeException e) {
        database.close();
        throw e;
      }
    } catch (SQLException e) {
      throw new IllegalArgumentException(EmbeddedDatabase.getMessage(e), e);
    }
  }

  @Override
  public boolean readRow(RowBuilder row) {
    position++;
    try {
      if (!results.next()) {
        checkArgument(
            position > rowCount, "the file is damaged: its footer announces %s rows", rowCount);
        return false;
      }
      for (int field = 0; field < columns.length; field++) {
        if (columns[field] != ColumnMatcher.NO_COLUMN) {
          Object value = EmbeddedDatabase.readValue(results, field + 1);
          row.set(
              columns[field],
              value instanceof String text
                  ? converter.convert(schema.getColumn(columns[field]), text)
                  : value);
        }
      }
      return true;
    } catch (SQLException e) {
      throw new IllegalArgumentException(EmbeddedDatabase.getMessage(e), e);
    }
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public String getPositionUnit() {
    return "row";
  }

  @Override
  public double getProgress() {
    return (double) position / rowCount;
  }

  @Override
  public void close() throws IOException {
    try {
      database.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** The statement is closed with the database. */
  private ResultSet queryFile(String selectList, Path file) throws SQLException {
    PreparedStatement statement =
        database
            .getConnection()
            .prepareStatement(
                "SELECT " + selectList + " FROM read_parquet(?, hive_partitioning = false)");
    statement.setString(
        1, GLOB_CHARACTER.matcher(file.toAbsolutePath().toString()).replaceAll("[$0]"));
    return statement.executeQuery();
  }
}
