package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.cli.sql.EmbeddedDatabase.escapePath;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import io.lodestar.cli.sql.EmbeddedDatabase;
import io.lodestar.cli.sql.ResultRows;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/**
 * The rows of any Parquet file. DuckDB reads it, because Lodestar's own reader knows only the
 * encodings that it writes. Its driver converts values slowly, so several threads fetch consecutive
 * pages of rows ahead.
 */
final class ParquetSource implements FieldSource {
  private static final Map<String, String> LENGTH_FUNCTIONS =
      Map.of("VARCHAR", "strlen", "JSON", "strlen", "BLOB", "octet_length");

  private static final Map<Object, Long> INFINITE_COUNTS =
      Map.of(
          Timestamps.toInstant(Long.MAX_VALUE),
          Long.MAX_VALUE,
          Timestamps.toInstant(-Long.MAX_VALUE),
          -Long.MAX_VALUE);
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 2, 2, 6);
  private static final int PAGE_BYTES = 4 << 20;
  private static final int MAX_PAGE_ROW_COUNT = 32_768;

  /** About the size of a boxed value. */
  private static final int BYTES_PER_VALUE = 16;

  /** The first rows of a range, and the rest of it, which did not fit. */
  private record Page(List<@Nullable Object[]> rows, long nextRow, long endRow) {}

  private final EmbeddedDatabase database;
  private final InputFile readableFile;
  private final String fileSource;
  private final int[] columns;

  /** For each field, corrects a non-null value that DuckDB returns. */
  private final List<UnaryOperator<Object>> corrections;

  /** Null unless a nested column is imported. */
  private final @Nullable ParquetStage stage;

  /** The SQL expression for the decoded size of a row. */
  private final String rowBytesExpression;

  private final long rowCount;
  private final long pageRowCount;
  private final ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
  private final ArrayDeque<CompletableFuture<Page>> pages = new ArrayDeque<>();
  private Iterator<@Nullable Object[]> rows = Collections.emptyIterator();
  private long requestedCount;
  private long position;

  /** Takes ownership of {@code database} if it succeeds. */
  private ParquetSource(EmbeddedDatabase database, Path file, Schema schema, InputOptions options)
      throws IOException, SQLException {
    this.database = database;
    database.execute("SET GLOBAL parquet_metadata_cache = true");
    Connection connection = database.getConnection();
    var matcher = new ColumnMatcher(schema, options);
    List<String> names = new ArrayList<>();
    var lengths = new StringBuilder();
    try (PreparedStatement statement =
        connection.prepareStatement("DESCRIBE FROM read_parquet(?, hive_partitioning = false)")) {
      statement.setString(1, escapePath(file));
      for (ResultSet fields = statement.executeQuery(); fields.next(); ) {
        String function = LENGTH_FUNCTIONS.get(fields.getString(2));
        if (function != null
            && matcher.findColumn(fields.getString(1)) != ColumnMatcher.NO_COLUMN) {
          lengths.append(" + coalesce(" + function + "(c" + names.size() + "), 0)");
        }
        names.add(fields.getString(1));
      }
    }
    ParquetFooter footer = ParquetFooter.read(file);
    // DuckDB renames the second of two columns that differ only in letter case.
    columns =
        matcher.resolveHeader(
            Streams.zip(
                    footer.listFields().stream().map(SchemaElement::getName),
                    names.stream(),
                    (stored, renamed) -> stored.isBlank() ? renamed : stored)
                .toList());
    ParquetChecksums.verifyPages(file, footer);
    rowCount = footer.metadata().getNum_rows();
    long byteCount =
        footer.listChunks().stream().mapToLong(ColumnMetaData::getTotal_uncompressed_size).sum();
    long valueCount = footer.listChunks().stream().mapToLong(ColumnMetaData::getNum_values).sum();
    double rowBytes = (double) Math.max(byteCount, BYTES_PER_VALUE * valueCount) / rowCount;
    pageRowCount = Math.clamp((long) (PAGE_BYTES / rowBytes), 1, MAX_PAGE_ROW_COUNT);
    var calendar = new LegacyCalendar(footer.metadata());
    // DuckDB truncates an INT96 correctly, but a count of nanoseconds toward 1970.
    Predicate<SchemaElement> hasRawTime =
        field ->
            field.getType() == Type.INT96
                ? !options.truncatesTimestamps
                : NanosecondTimestamps.isUsedBy(field);
    corrections =
        footer.listSubtrees().stream()
            .map(ParquetNode::fromElements)
            .map(
                field ->
                    field.createMapper(
                        leaf -> createCorrection(leaf, calendar, hasRawTime.test(leaf))))
            .toList();
    readableFile =
        ParquetCopy.createIfNeeded(
            file,
            footer,
            name -> matcher.findColumn(name) != ColumnMatcher.NO_COLUMN,
            hasRawTime.or(field -> WideDecimals.findType(field) != null));
    // Numbered columns cannot hide the virtual column file_row_number.
    fileSource =
        "read_parquet('%s', hive_partitioning = false) AS rows(%s)"
            .formatted(
                escapePath(readableFile.path()).replace("'", "''"),
                IntStream.range(0, columns.length)
                    .mapToObj(index -> "c" + index)
                    .collect(Collectors.joining(", ")));
    try {
      stage =
          ParquetStage.createIfNeeded(
              database, fileSource, footer, field -> columns[field] != ColumnMatcher.NO_COLUMN);
    } catch (SQLException e) {
      readableFile.close();
      throw e;
    }
    rowBytesExpression =
        BYTES_PER_VALUE * columns.length
            + lengths.toString()
            + (stage == null ? "" : " + " + stage.formatNestedBytes());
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
        Object value = values[field];
        sink.acceptField(
            columns[field], value == null ? null : corrections.get(field).apply(value));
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
    try (readableFile;
        database) {
      threads.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  private static UnaryOperator<Object> createCorrection(
      SchemaElement field, LegacyCalendar calendar, boolean hasRawTime) {
    if (hasRawTime) {
      return calendar.isUsedBy(field)
          ? value -> calendar.rebaseValue(field.getName(), NanosecondTimestamps.decodeValue(value))
          : NanosecondTimestamps::decodeValue;
    }
    DecimalType wideType = WideDecimals.findType(field);
    if (wideType != null) {
      return value -> WideDecimals.decodeValue(wideType, (byte[]) value);
    }
    LogicalType type = requireNonNullElseGet(field.getLogicalType(), LogicalType::new);
    if (type.isSetJSON() || field.getConverted_type() == ConvertedType.JSON) {
      return Object::toString;
    }
    if (calendar.isUsedBy(field)) {
      return value -> calendar.rebaseValue(field.getName(), value);
    }
    if (type.isSetTIMESTAMP() && !type.getTIMESTAMP().getUnit().isSetMICROS()) {
      ChronoUnit unit =
          type.getTIMESTAMP().getUnit().isSetNANOS() ? ChronoUnit.NANOS : ChronoUnit.MILLIS;
      return value -> restoreExtremeTimestamp(value, unit);
    }
    return UnaryOperator.identity();
  }

  /** DuckDB takes the extreme counts for infinities, and does not convert them to microseconds. */
  private static Object restoreExtremeTimestamp(Object value, ChronoUnit unit) {
    Long count = INFINITE_COUNTS.get(value);
    return count == null ? value : Instant.EPOCH.plus(count, unit);
  }

  private List<@Nullable Object[]> awaitNextPage() {
    if (stage != null && pages.isEmpty() && requestedCount == stage.getEndRow()) {
      stage.loadNextRows();
    }
    long availableCount = stage == null ? rowCount : stage.getEndRow();
    while (pages.size() <= THREAD_COUNT && requestedCount < availableCount) {
      long endRow = Math.min(availableCount, requestedCount + pageRowCount);
      pages.add(requestPage(requestedCount, endRow));
      requestedCount = endRow;
    }
    try {
      Page page = pages.remove().join();
      if (page.nextRow() < page.endRow()) {
        pages.addFirst(requestPage(page.nextRow(), page.endRow()));
      }
      return page.rows();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private CompletableFuture<Page> requestPage(long startRow, long endRow) {
    return CompletableFuture.supplyAsync(() -> fetchPage(startRow, endRow), threads);
  }

  private Page fetchPage(long startRow, long endRow) {
    String values =
        IntStream.range(0, columns.length)
            .mapToObj(index -> columns[index] == ColumnMatcher.NO_COLUMN ? "NULL" : "c" + index)
            .collect(Collectors.joining(", "));
    List<@Nullable Object[]> page = new ArrayList<>();
    try (Connection connection =
        database.getConnection().unwrap(DuckDBConnection.class).duplicate()) {
      long nextRow = findPageEnd(connection, startRow, endRow);
      try (PreparedStatement statement = prepareQuery(connection, values, startRow, nextRow)) {
        ResultSet results = statement.executeQuery();
        @Nullable Object[] row;
        while ((row = ResultRows.readNextRow(results, columns.length)) != null) {
          if (stage != null) {
            stage.decodeValues(row);
          }
          page.add(row);
        }
      }
      checkArgument(
          page.size() == nextRow - startRow,
          "the file is damaged: its footer declares %s rows",
          rowCount);
      return new Page(page, nextRow, endRow);
    } catch (SQLException e) {
      throw new IllegalArgumentException(EmbeddedDatabase.getMessage(e), e);
    }
  }

  /**
   * The footer's sizes count a repeated value or prefix once, so only DuckDB can measure a page.
   */
  private long findPageEnd(Connection connection, long startRow, long endRow) throws SQLException {
    long count = endRow - startRow;
    while (count > 1) {
      try (PreparedStatement statement =
          prepareQuery(
              connection, "sum(" + rowBytesExpression + ")::BIGINT", startRow, startRow + count)) {
        ResultSet result = statement.executeQuery();
        long byteCount = result.next() ? result.getLong(1) : 0;
        if (byteCount <= 2 * PAGE_BYTES) {
          break;
        }
        count = Math.max(1, count * PAGE_BYTES / byteCount);
      }
    }
    return startRow + count;
  }

  private PreparedStatement prepareQuery(
      Connection connection, String expressions, long startRow, long endRow) throws SQLException {
    return connection.prepareStatement(
        ParquetStage.formatQuery(
            expressions, stage == null ? fileSource : ParquetStage.TABLE, startRow, endRow));
  }
}
