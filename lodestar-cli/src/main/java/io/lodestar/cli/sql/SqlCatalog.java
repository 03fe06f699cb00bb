package io.lodestar.cli.sql;

import com.google.common.base.Suppliers;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Defines {@code NAME}, {@code NAME_changelog}, {@code NAME_as_of(time)} and {@code
 * NAME_changelog_since(time)} for the tables of a cluster. A table's schema and end offsets are
 * fixed at first use, so all references to it agree.
 */
final class SqlCatalog {
  private static final String CHANGELOG_SUFFIX = "_changelog";
  private static final String ROWS_FUNCTION = "lodestar_rows";
  private static final String CHANGES_FUNCTION = "lodestar_changes";

  private record OpenTable(Table table, Schema schema, Supplier<Map<Integer, Long>> endOffsets) {}

  private final Lodestar client;
  private final EmbeddedDatabase database;
  private final Map<String, OpenTable> tables = new ConcurrentHashMap<>();
  private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();
  private volatile KeyFilters keyFilters = KeyFilters.NONE;

  SqlCatalog(Lodestar client, EmbeddedDatabase database) throws SQLException {
    this.client = client;
    this.database = database;
    registerFunction(ROWS_FUNCTION, this::getRows);
    registerFunction(CHANGES_FUNCTION, this::getChanges);
  }

  /** Defines the tables that {@code query} can observe. */
  void defineTables(String query) throws SQLException {
    QueryWords words = new QueryWords(query);
    List<String> names = client.getAdmin().listTables().stream().map(TableInfo::name).toList();
    boolean definesAll = words.readsCatalog() || names.stream().noneMatch(words::mentionsTable);
    Set<String> foldedNames = names.stream().map(SqlCatalog::foldCase).collect(Collectors.toSet());
    for (String name : names) {
      if (!definesAll && !words.mentionsTable(name)) {
        continue;
      }
      defineRelation(name, name + "_as_of", ROWS_FUNCTION, name, getRows(name, null));
      String changelog = name + CHANGELOG_SUFFIX;
      // A table that is itself named NAME_changelog takes precedence.
      if (!foldedNames.contains(foldCase(changelog))) {
        defineRelation(
            changelog, changelog + "_since", CHANGES_FUNCTION, name, getChanges(name, null));
      }
    }
  }

  /**
   * Makes the relations read only the keys that {@code select} can observe. It must be the only
   * query that follows. Returns whether it restricts any.
   */
  boolean applyKeyFilters(String select) throws SQLException {
    keyFilters =
        KeyFilters.analyzeQuery(
            database,
            select,
            source ->
                Set.of(ROWS_FUNCTION, CHANGES_FUNCTION).contains(source.function())
                    ? openTable(source.table()).schema()
                    : null);
    return !keyFilters.isEmpty();
  }

  /** Returns the first exception that reading a table threw, if any. */
  @Nullable RuntimeException getFirstFailure() {
    return firstFailure.get();
  }

  /** Table and column names are plain identifiers, so they need no escaping. */
  private void defineRelation(
      String view, String macro, String function, String table, Relation relation)
      throws SQLException {
    String select =
        "SELECT "
            + RelationFunction.getSelectList(relation.getFields())
            + " FROM "
            + function
            + "('"
            + table
            + "', ";
    database.execute("CREATE VIEW \"" + view + "\" AS " + select + "NULL)");
    database.execute(
        "CREATE MACRO \""
            + macro
            + "\"(_time) AS TABLE "
            + select
            + "coalesce(epoch_us(_time::TIMESTAMPTZ), error('the time is NULL')))");
  }

  private void registerFunction(
      String name, BiFunction<String, @Nullable Instant, Relation> relations) throws SQLException {
    try (DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
      builder
          .withName(name)
          .withParameters(String.class, Long.class)
          .withProjectionPushdown()
          .withFunction(
              new RelationFunction(relations, failure -> firstFailure.compareAndSet(null, failure)))
          .register(database.getConnection());
    }
  }

  private Relation getRows(String name, @Nullable Instant time) {
    OpenTable open = openTable(name);
    TableScan scan =
        keyFilters
            .getValues(new KeyFilters.Source(ROWS_FUNCTION, name, time != null))
            .applyTo(open.table().newScan());
    return new RowsRelation(
        open.table(),
        open.schema(),
        () -> time == null ? scan.asOfEndOffsets(open.endOffsets().get()) : scan.asOfTime(time));
  }

  private Relation getChanges(String name, @Nullable Instant time) {
    OpenTable open = openTable(name);
    return new ChangelogRelation(
        open.table(),
        open.schema(),
        time == null ? StreamStart.EARLIEST : new StreamStart.AtTime(time),
        open.endOffsets(),
        keyFilters
            .getValues(new KeyFilters.Source(CHANGES_FUNCTION, name, time != null))
            .toFilter(open.schema()));
  }

  private OpenTable openTable(String name) {
    return tables.computeIfAbsent(
        name,
        _ -> {
          Table table = client.openTable(name);
          return new OpenTable(
              table,
              table.getSchema(),
              Suppliers.memoize(() -> table.newScan().selectColumns().plan().getEndOffsets()));
        });
  }

  private static String foldCase(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
