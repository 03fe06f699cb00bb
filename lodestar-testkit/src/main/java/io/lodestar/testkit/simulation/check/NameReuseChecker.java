package io.lodestar.testkit.simulation.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Checks the successive tables of one name against the calls of one operator, who starts a call
 * only after the previous one has returned. Each call leaves its number in what it changes.
 */
public final class NameReuseChecker {
  /** The kinds of administration call. */
  public enum Kind {
    CREATE,
    RESTORE,
    DROP,
    DROP_AND_PURGE,
    ADD_COLUMN,
    SET_RETENTION
  }

  /** A finished call. {@code tableId} is 0 unless it succeeded. */
  private record Call(Kind kind, boolean refused, int tableId) {}

  private static final String CREATED_PREFIX = "created_by_";
  private static final String ADDED_PREFIX = "added_by_";

  private final Simulation simulation;
  private final SortedMap<Integer, Call> calls = new TreeMap<>();
  private final Map<UUID, Integer> restoreCallsBySource = new HashMap<>();

  /** The newest state of each table that any node has shown, by id. */
  private final SortedMap<Integer, TableMetadata> tables = new TreeMap<>();

  private final ListMultimap<UUID, Long> acknowledgedKeys = ArrayListMultimap.create();

  /** The operator has been told that the tables below this id are gone. */
  private int minLiveTableId;

  public NameReuseChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  public static Schema createSchema(int callNumber) {
    return Schema.parse("id BIGINT, " + CREATED_PREFIX + callNumber + " INT", "id");
  }

  public static Column createColumn(int callNumber) {
    return Column.parse(ADDED_PREFIX + callNumber + " INT");
  }

  public static Map<String, String> createOptions(int callNumber) {
    return Map.of("retention", callNumber + "d");
  }

  public int getMinLiveTableId() {
    return minLiveTableId;
  }

  /** Returns false if an earlier call has used {@code source}, which identifies the copy's call. */
  public boolean claimRestoreSource(UUID source, int callNumber) {
    return restoreCallsBySource.putIfAbsent(source, callNumber) == null;
  }

  public void recordSuccess(int callNumber, Kind kind, TableInfo table) {
    checkCurrent("call " + callNumber, table, minLiveTableId);
    calls.put(callNumber, new Call(kind, false, table.id()));
    minLiveTableId = table.id() + (kind == Kind.DROP || kind == Kind.DROP_AND_PURGE ? 1 : 0);
  }

  /** {@code refused} is false if the outcome is unknown. */
  public void recordFailure(int callNumber, Kind kind, boolean refused) {
    calls.put(callNumber, new Call(kind, refused, 0));
  }

  public void recordTable(TableMetadata table) {
    TableMetadata known = tables.get(table.info().id());
    if (known == null || known.version() < table.version()) {
      if (known != null && getRetentionCall(table.info()) < getRetentionCall(known.info())) {
        simulation.fail(
            "a late call changed %s to %s"
                .formatted(known.info().options(), table.info().options()),
            null);
      }
      tables.put(table.info().id(), table);
    }
  }

  public void recordWrite(TableInfo table, long key) {
    acknowledgedKeys.put(table.uuid(), key);
  }

  /** Fails the run if {@code table} was already gone when a successful {@code operation} began. */
  public void checkCurrent(String operation, TableInfo table, int minLiveTableIdAtStart) {
    if (table.id() < minLiveTableIdAtStart) {
      simulation.fail(
          "%s succeeded on table id %d, whose name was free before it began"
              .formatted(operation, table.id()),
          null);
    }
  }

  /** Returns the keys that were acknowledged in a table, or in one that it was restored from. */
  public List<Long> listExpectedKeys(UUID tableUuid) {
    List<Long> keys = new ArrayList<>(acknowledgedKeys.get(tableUuid));
    findSource(getTable(tableUuid))
        .ifPresent(source -> keys.addAll(listExpectedKeys(source.uuid())));
    return keys;
  }

  /** Checks that each call acted at most once and on no later table. */
  public void checkCalls(Set<UUID> liveTables, Set<UUID> restorableTables) {
    int previousOrigin = 0;
    for (TableMetadata metadata : tables.values()) {
      TableInfo table = metadata.info();
      int origin = getOrigin(table);
      checkCall(origin, previousOrigin, "created", table);
      previousOrigin = origin;
      Optional<TableInfo> source = findSource(table);
      for (Column column : table.schema().getColumns()) {
        if (column.name().startsWith(ADDED_PREFIX)
            && source.filter(other -> other.schema().hasColumn(column.name())).isEmpty()) {
          checkCall(parseCallNumber(column.name()), origin, "added a column to", table);
        }
      }
      if (getRetentionCall(table) != source.map(NameReuseChecker::getRetentionCall).orElse(0)) {
        checkCall(getRetentionCall(table), origin, "set the retention of", table);
      }
      if (!liveTables.contains(table.uuid())) {
        checkDrop(
            table,
            origin,
            restorableTables.contains(table.uuid()) ? Kind.DROP : Kind.DROP_AND_PURGE);
      }
    }
  }

  private void checkCall(int callNumber, int origin, String action, TableInfo table) {
    Call call = requireNonNull(calls.get(callNumber));
    if (callNumber <= origin || call.refused()) {
      throw new AssertionError(
          "call %d, %s, %s table id %d after call %d had created a table"
              .formatted(callNumber, call, action, table.id(), origin));
    }
  }

  private void checkDrop(TableInfo table, int origin, Kind kind) {
    int nextOrigin =
        tables.tailMap(table.id() + 1).values().stream()
            .findFirst()
            .map(next -> getOrigin(next.info()))
            .orElse(Integer.MAX_VALUE);
    if (calls.subMap(origin, Math.max(origin, nextOrigin)).values().stream()
        .noneMatch(
            call ->
                call.kind() == kind
                    && !call.refused()
                    && (call.tableId() == 0 || call.tableId() == table.id()))) {
      throw new AssertionError(
          "table id %d of call %d is gone without a later %s call"
              .formatted(table.id(), origin, kind));
    }
  }

  /** Returns the number of the call that created {@code table}. */
  private int getOrigin(TableInfo table) {
    return findSource(table)
        .map(source -> requireNonNull(restoreCallsBySource.get(source.uuid())))
        .orElseGet(() -> parseCallNumber(table.schema().getColumns().get(1).name()));
  }

  private Optional<TableInfo> findSource(TableInfo table) {
    return Optional.ofNullable(table.options().get("restored-from"))
        .map(uuid -> getTable(UUID.fromString(uuid)));
  }

  private TableInfo getTable(UUID uuid) {
    return tables.values().stream()
        .map(TableMetadata::info)
        .filter(table -> table.uuid().equals(uuid))
        .findFirst()
        .orElseThrow();
  }

  private static int getRetentionCall(TableInfo table) {
    return parseCallNumber(table.options().getOrDefault("retention", "0"));
  }

  private static int parseCallNumber(String text) {
    return Integer.parseInt(text.replaceAll("\\D", ""));
  }
}
