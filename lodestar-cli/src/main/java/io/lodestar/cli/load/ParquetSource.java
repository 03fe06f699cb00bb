package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.lodestar.cli.sql.EmbeddedDatabase;
import io.lodestar.cli.sql.ResultRows;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * The rows of any Parquet file. DuckDB reads it, because Lodestar's own reader knows only the
 * encodings that it writes. Its driver converts values slowly, so several threads fetch consecutive
 * pages of rows ahead.
 */
final class ParquetSource implements FieldSource {
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[]");
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 2, 2, 6);
  private static final int PAGE_BYTES = 4 << 20;
  private static final int MAX_PAGE_ROW_COUNT = 32_768;

  private final EmbeddedDatabase database;
  private final String path;
  private final int[] columns;
  private final long rowCount;
  private final long pageRowCount;
  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final ArrayDeque<CompletableFuture<List<@Nullable Object[]>>> pages = new ArrayDeque<>();
  private Iterator<@Nullable Object[]> rows = Collections.emptyIterator();
  private long requestedCount;
  private long position;

  /** Takes ownership of {@code database} if it succeeds. */
  private ParquetSource(EmbeddedDatabase database, Path file, Schema schema, InputOptions options)
      throws IOException, SQLException {
    this.database = database;
    path = GLOB_CHARACTER.matcher(file.toAbsolutePath().toString()).replaceAll("[$0]");
    database.execute("SET GLOBAL parquet_metadata_cache = true");
    Connection connection = database.getConnection();
    rowCount = queryNumber(connection, "SELECT num_rows FROM parquet_file_metadata(?)");
    long byteCount = ParquetSize.readUncompressedBytes(file);
    pageRowCount =
        Math.clamp((long) ((double) PAGE_BYTES * rowCount / byteCount), 1, MAX_PAGE_ROW_COUNT);
    List<String> names = new ArrayList<>();
    try (PreparedStatement statement =
        connection.prepareStatement("DESCRIBE FROM read_parquet(?, hive_partitioning = false)")) {
      statement.setString(1, path);
      for (ResultSet fields = statement.executeQuery(); fields.next(); ) {
        names.add(fields.getString(1));
      }
    }
    var matcher = new ColumnMatcher(schema, options);
    columns = matcher.resolveHeader(names);
    if (!options.truncatesTimestamps) {
      checkKeyPrecision(schema, matcher);
    }
  }

  static ParquetSource open(Path file, Schema schema, InputOptions options) throws IOException {
    try {
      EmbeddedDatabase database = new EmbeddedDatabase();
      try {
        return new ParquetSource(database, file, schema, options);
      } catch (SQLException | RuntimeException e) {
        database.close();
        throw e;
      }
    } catch (SQLException e) {
      throw new IllegalArgumentException(EmbeddedDatabase.getMessage(e), e);
    }
  }

  @Override
  public boolean readRow(Sink sink) {
    if (position++ == rowCount) {
      return false;
    }
    if (!rows.hasNext()) {
      rows = awaitNextPage().iterator();
    }
    @Nullable Object[] values = rows.next();
    for (int field = 0; field < columns.length; field++) {
      if (columns[field] != ColumnMatcher.NO_COLUMN) {
        sink.acceptField(columns[field], values[field]);
      }
    }
    return true;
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
    try (database) {
      threads.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private List<@Nullable Object[]> awaitNextPage() {
    while (pages.size() <= THREAD_COUNT && requestedCount < rowCount) {
      long startRow = requestedCount;
      long endRow = Math.min(rowCount, startRow + pageRowCount);
      pages.add(CompletableFuture.supplyAsync(() -> fetchPage(startRow, endRow), threads));
      requestedCount = endRow;
    }
    try {
      return pages.remove().join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private List<@Nullable Object[]> fetchPage(long startRow, long endRow) {
    // Numbered columns cannot hide the virtual column file_row_number.
    String aliases =
        IntStream.range(0, columns.length)
            .mapToObj(index -> "c" + index)
            .collect(Collectors.joining(", "));
    String query =
        "FROM read_parquet(?, hive_partitioning = false) AS rows("
            + aliases
            + ") WHERE file_row_number >= "
            + startRow
            + " AND file_row_number < "
            + endRow;
    List<@Nullable Object[]> page = new ArrayList<>();
    try (Connection connection =
            database.getConnection().unwrap(DuckDBConnection.class).duplicate();
        PreparedStatement statement = connection.prepareStatement(query)) {
      statement.setString(1, path);
      ResultSet results = statement.executeQuery();
      @Nullable Object[] row;
      while ((row = ResultRows.readNextRow(results, columns.length)) != null) {
        page.add(row);
      }
    } catch (SQLException e) {
      throw new IllegalArgumentException(EmbeddedDatabase.getMessage(e), e);
    }
    checkArgument(
        page.size() == endRow - startRow,
        "the file is damaged: its footer declares %s rows",
        rowCount);
    return page;
  }

  /** DuckDB truncates UTC nanoseconds and INT96, which could merge distinct keys unseen. */
  private void checkKeyPrecision(Schema schema, ColumnMatcher matcher) throws SQLException {
    String query =
        "SELECT name FROM parquet_schema(?) WHERE type = 'INT96' OR logical_type LIKE '%isAdjustedToUTC=1%NanoSeconds%'";
    try (PreparedStatement statement = database.getConnection().prepareStatement(query)) {
      statement.setString(1, path);
      for (ResultSet fields = statement.executeQuery(); fields.next(); ) {
        int column = matcher.findColumn(fields.getString(1));
        checkArgument(
            column == ColumnMatcher.NO_COLUMN || !schema.isKeyColumn(column),
            "key column '%s' has nanoseconds in the file and microseconds in the table, so distinct keys"
                + " may merge; pass --truncate-timestamps",
            fields.getString(1));
      }
    }
  }

  private long queryNumber(Connection connection, String query) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(query)) {
      statement.setString(1, path);
      ResultSet result = statement.executeQuery();
      return result.next() ? result.getLong(1) : 0;
    }
  }
}
