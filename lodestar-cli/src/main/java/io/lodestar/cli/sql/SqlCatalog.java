package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Suppliers;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.routing.TableDefinition;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.FileLayout;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Defines {@code NAME}, {@code NAME_changelog}, {@code NAME_as_of(time)}, {@code
 * NAME_changelog_since(time)} , {@link VersionsMacro} and {@link AsOfJoinMacro} for the tables of a
 * cluster. A table's schema and end offsets are fixed at first use, so all references to it agree.
 */
final class SqlCatalog {
  private static final String CHANGELOG_SUFFIX = "_changelog";
  static final String ROWS_FUNCTION = "lodestar_rows";
  static final String CHANGES_FUNCTION = "lodestar_changes";

  // DuckDB's driver reports no error codes.
  private static final Pattern UNKNOWN_TABLE = Pattern.compile("Catalog Error: Table ");
  private static final Pattern UNKNOWN_COLUMN = Pattern.compile("Binder Error: .*[Cc]olumn");

  private record OpenTable(Table table, Schema schema, Supplier<UnreliableTimes> unreliableTimes) {}

  private final Lodestar client;
  private final EmbeddedDatabase database;
  private final InfiniteTimes infiniteTimes;
  private final QueryCut cut;
  private final Map<String, OpenTable> tables = new ConcurrentHashMap<>();
  private final AtomicReference<RuntimeException> firstFailure = new AtomicReference<>();
  private volatile KeyFilters keyFilters = KeyFilters.NONE;
  private boolean isTableListUnconfirmed;

  SqlCatalog(Lodestar client, EmbeddedDatabase database, InfiniteTimes infiniteTimes, QueryCut cut)
      throws SQLException {
    this.cut = cut;
    this.client = client;
    this.database = database;
    this.infiniteTimes = infiniteTimes;
    registerFunction(ROWS_FUNCTION, (name, time, _) -> getRows(name, time));
    registerFunction(CHANGES_FUNCTION, this::getChanges);
  }

  /** Defines the tables that {@code query} can observe. */
  void defineTables(String query) throws SQLException {
    QueryWords words = new QueryWords(query);
    ClientContext context = getContext(client);
    AdminRpcs.TableNames tableList =
        context.await(() -> context.call(AdminRpcs.LIST_TABLE_NAMES, Empty.INSTANCE));
    isTableListUnconfirmed = tableList.unconfirmed();
    List<String> names = tableList.names();
    boolean definesAll = words.readsCatalog() || names.stream().noneMatch(words::mentionsTable);
    Set<String> foldedNames = names.stream().map(SqlCatalog::foldCase).collect(Collectors.toSet());
    for (String name : names) {
      if (!definesAll && !words.mentionsTable(name)) {
        continue;
      }
      defineRelation(name, name + "_as_of", ROWS_FUNCTION, name, getRows(name, null));
      Relation changes = getChanges(name, null, null);
      database.execute(
          VersionsMacro.createSql(
              name,
              openTable(name).schema(),
              formatQuery(
                  CHANGES_FUNCTION, name, changes, formatMicros("_start"), formatMicros("_end"))));
      database.execute(AsOfJoinMacro.createSql(name, openTable(name).schema()));
      String changelog = name + CHANGELOG_SUFFIX;
      // A table that is itself named NAME_changelog takes precedence.
      if (!foldedNames.contains(foldCase(changelog))) {
        defineRelation(changelog, changelog + "_since", CHANGES_FUNCTION, name, changes);
      }
    }
    // Defining a view binds its table. A script's later statements are bound after the first read.
    cut.clearTables();
    if (SqlText.splitScript(query).size() > 1) {
      names.stream()
          .filter(words::mentionsTable)
          .forEach(name -> cut.addTable(openTable(name).table()));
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

  Set<String> getTableNames() {
    return tables.keySet();
  }

  /**
   * Refuses a comparison of a changelog's timestamps with an unreliable time. Only a statement on a
   * table that has such times is planned for this.
   *
   * @param script the text that can define the statement's views and macros
   */
  void checkTimestampConditions(String script, SqlText statement, boolean mayReadPipe)
      throws SQLException {
    var words = new QueryWords(script);
    if (!words.containsWord(FileLayout.TIMESTAMP.name())) {
      return;
    }
    List<String> affectedTables =
        tables.keySet().stream()
            .filter(
                name ->
                    words.containsWord(name + CHANGELOG_SUFFIX)
                        || words.containsWord(name + CHANGELOG_SUFFIX + "_since"))
            .filter(name -> !openTable(name).unreliableTimes().get().ranges().isEmpty())
            .toList();
    if (affectedTables.isEmpty()) {
      return;
    }
    JsonNode plans =
        mayReadPipe
            ? MissingNode.getInstance()
            : KeyFilters.fetchPlan(database, statement.text()).path("plans");
    TimestampConditions.visitComparedTimes(
        plans,
        (table, micros) ->
            checkTimes(
                table,
                micros,
                micros,
                "cannot compare _timestamp with " + Timestamps.toInstant(micros)));
    if (plans.isEmpty()
        && new QueryWords(statement.text()).containsWord(FileLayout.TIMESTAMP.name())) {
      affectedTables.forEach(
          table ->
              checkTimes(
                  table,
                  Long.MIN_VALUE,
                  Long.MAX_VALUE,
                  "cannot check the uses of _timestamp in an invalid statement, or in one that reads CSV, JSON or a pipe (load those into a table first)"));
    }
  }

  /** Returns whether {@code query} names a defined table that has a BYTES column. */
  boolean mentionsBytes(String query) {
    var words = new QueryWords(query);
    return tables.entrySet().stream()
        .filter(entry -> words.mentionsTable(entry.getKey()))
        .flatMap(entry -> entry.getValue().schema().getColumns().stream())
        .anyMatch(column -> hasBytes(column.type()));
  }

  private static boolean hasBytes(DataType type) {
    return type.equals(DataType.BYTES)
        || type.children().stream().anyMatch(child -> hasBytes(child.type()));
  }

  /** Returns the cause of a query's failure: a table's read, outdated metadata or the query. */
  RuntimeException convertFailure(SQLException failure) {
    RuntimeException readFailure = firstFailure.get();
    if (readFailure != null) {
      return readFailure;
    }
    String message = EmbeddedDatabase.getMessage(failure);
    String summary = message.lines().findFirst().orElse("");
    boolean mayExist =
        UNKNOWN_TABLE.matcher(summary).lookingAt()
            ? isTableListUnconfirmed
            : UNKNOWN_COLUMN.matcher(summary).lookingAt() && hasUnconfirmedSchema();
    return mayExist
        ? TableDefinition.newUnconfirmedException(summary, failure)
        : new IllegalArgumentException(message, failure);
  }

  private boolean hasUnconfirmedSchema() {
    return tables.values().stream()
        .anyMatch(open -> getContext(open.table()).getDefinition().isUnconfirmed());
  }

  private void defineRelation(
      String view, String macro, String function, String table, Relation relation)
      throws SQLException {
    database.execute(
        "CREATE VIEW \""
            + view
            + "\" AS "
            + formatQuery(function, table, relation, "NULL", "NULL"));
    database.execute(
        "CREATE MACRO \""
            + macro
            + "\"(_time) AS TABLE "
            + formatQuery(function, table, relation, formatMicros("_time"), "NULL"));
  }

  /** Table and column names are plain identifiers, so they need no escaping. */
  private static String formatQuery(
      String function, String table, Relation relation, String time, String endTime) {
    return "SELECT %s FROM %s('%s', %s, %s)"
        .formatted(
            RelationFunction.getSelectList(relation.getFields()), function, table, time, endTime);
  }

  private static String formatMicros(String parameter) {
    return "coalesce(epoch_us(" + parameter + "::TIMESTAMPTZ), error('the time is NULL'))";
  }

  private void registerFunction(String name, RelationFunction.Factory relations)
      throws SQLException {
    try (DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
      builder
          .withName(name)
          .withParameters(String.class, Long.class, Long.class)
          .withProjectionPushdown()
          .withFunction(
              new RelationFunction(
                  relations, infiniteTimes, failure -> firstFailure.compareAndSet(null, failure)))
          .register(database.getConnection());
    }
  }

  private Relation getRows(String name, @Nullable Instant time) {
    OpenTable open = openTable(name);
    TableScan scan =
        keyFilters
            .getValues(new KeyFilters.Source(ROWS_FUNCTION, name, time != null))
            .applyTo(open.table().newScan());
    if (time != null) {
      return new RowsRelation(open.table(), open.schema(), () -> scan.asOfTime(time));
    }
    cut.addTable(open.table());
    return new RowsRelation(
        open.table(), open.schema(), () -> scan.asOfEndOffsets(cut.getEndOffsets(open.table())));
  }

  /** With {@code endTime}, the changes are those after {@code time} and up to it. */
  private Relation getChanges(String name, @Nullable Instant time, @Nullable Instant endTime) {
    OpenTable open = openTable(name);
    StreamStart start = time == null ? StreamStart.EARLIEST : new StreamStart.AtTime(time);
    Supplier<TablePosition> endOffsets = () -> cut.getEndOffsets(open.table());
    if (time != null && endTime != null) {
      checkArgument(!time.isAfter(endTime), "the start %s is after the end %s", time, endTime);
      start = new StreamStart.AtTime(time.plus(1, ChronoUnit.MICROS));
      endOffsets =
          () -> {
            TablePosition ends =
                open.table().newScan().selectColumns().asOfTime(endTime).plan().getEndOffsets();
            checkTimes(
                name,
                Timestamps.toMicros(time),
                Timestamps.toMicros(endTime),
                "the versions would have wrong intervals");
            return ends;
          };
    } else {
      cut.addTable(open.table());
    }
    return new ChangelogRelation(
        open.table(),
        open.schema(),
        start,
        endOffsets,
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
              table, table.getSchema(), Suppliers.memoize(() -> fetchUnreliableTimes(table)));
        });
  }

  private static UnreliableTimes fetchUnreliableTimes(Table table) {
    TableContext context = getContext(table);
    List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    return context.getClient().await(() -> new OffsetFinder(context).findUnreliableTimes(buckets));
  }

  /** Refuses {@code subject} unless the timestamps resolve each time in a range. */
  private void checkTimes(String table, long minMicros, long maxMicros, String subject) {
    openTable(table)
        .unreliableTimes()
        .get()
        .findOverlap(minMicros, maxMicros)
        .ifPresent(
            range -> {
              throw new LodestarException(
                  ErrorCode.FAILED_PRECONDITION,
                  subject + ": " + range.describeCause("table '" + table + "'"));
            });
  }

  private static String foldCase(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
