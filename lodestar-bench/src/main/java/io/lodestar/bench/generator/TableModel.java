package io.lodestar.bench.generator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.bench.store.TableDefinition;
import io.lodestar.bench.store.Threshold;
import io.lodestar.bench.store.Update;
import io.lodestar.bench.workload.ColumnSpec;
import io.lodestar.bench.workload.ColumnSpec.Role;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadTable;
import io.lodestar.bench.workload.WorkloadTable.Condition;
import io.lodestar.bench.workload.WorkloadTable.HistoryQuery;
import io.lodestar.bench.workload.WorkloadTable.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link WorkloadTable} with its column names checked and resolved to indexes. */
public final class TableModel {
  /**
   * One kind of write.
   *
   * @param update null unless {@code type} is an update or an increment
   * @param writtenColumns the key columns and the columns that get a generated value
   * @param keptColumns the columns that the write must leave unchanged
   */
  public record WriteKind(
      Operation.Type type, @Nullable Update update, int[] writtenColumns, int[] keptColumns) {}

  /** A history query: the count of the rows that pass the filter, and the sum of a column. */
  public record Query(Duration every, Threshold filter, int sumColumn) {}

  private final WorkloadTable spec;
  private final TableDefinition definition;
  private final long keyCapacity;
  private final KeyCodec keyCodec;
  private final int writeIdColumn;
  private final int[] allColumns;
  private final WriteKind[] writeKinds = new WriteKind[WriteIds.PRELOAD_OPERATION + 1];
  private final Map<String, int[]> projections = new TreeMap<>();
  private final List<Query> queries = new ArrayList<>();
  private @Nullable Threshold writeCondition;
  private @Nullable WriteKind incrementKind;

  /** Resolves the workload's tables. {@code nameSuffix} is appended to their names in the store. */
  public static List<TableModel> createModels(Workload workload, String nameSuffix) {
    return workload.tables().stream()
        .map(spec -> new TableModel(workload, spec, nameSuffix))
        .toList();
  }

  private TableModel(Workload workload, WorkloadTable spec, String nameSuffix) {
    this.spec = spec;
    List<ColumnSpec> columns = spec.columns();
    allColumns = IntStream.range(0, columns.size()).toArray();
    int[] keyColumns = findColumns(columns, Role.KEY);
    checkArgument(
        keyColumns.length > 0 && keyColumns[keyColumns.length - 1] == keyColumns.length - 1,
        "table %s must begin with its columns of role key",
        spec.name());
    int[] writeIdColumns = findColumns(columns, Role.WRITE_ID);
    checkArgument(
        writeIdColumns.length == 1, "table %s needs one column of role write_id", spec.name());
    writeIdColumn = writeIdColumns[0];
    double insertCount =
        workload.estimateWriteCount() * workload.getShare(spec) * spec.getInsertShare();
    keyCapacity = spec.keys() + (long) (insertCount * 1.25);
    keyCodec = new KeyCodec(columns.subList(0, keyColumns.length), keyCapacity);
    definition =
        new TableDefinition(
            spec.name() + nameSuffix,
            columns.stream().map(ColumnSpec::name).toList(),
            columns.stream().map(ColumnSpec::type).toList(),
            keyColumns.length,
            spec.buckets(),
            spec.replicas(),
            spec.options());
    Arrays.fill(writeKinds, new WriteKind(Operation.Type.UPSERT, null, allColumns, new int[0]));
    for (int i = 0; i < spec.operations().size(); i++) {
      Operation operation = spec.operations().get(i);
      writeKinds[i] =
          operation.type() == Operation.Type.UPDATE || operation.type() == Operation.Type.INCREMENT
              ? resolveUpdate(i, operation)
              : new WriteKind(
                  operation.type(),
                  null,
                  operation.type() == Operation.Type.DELETE ? keyColumns : allColumns,
                  new int[0]);
      if (operation.type() == Operation.Type.INCREMENT) {
        incrementKind = writeKinds[i];
      }
    }
    spec.projections().forEach((name, names) -> projections.put(name, addIdentityColumns(names)));
    for (HistoryQuery query : spec.historyQueries()) {
      queries.add(
          new Query(
              query.every(), resolveCondition(query.where()), findIntegerColumn(query.sum())));
    }
  }

  private WriteKind resolveUpdate(int index, Operation operation) {
    int[] written =
        operation.type() == Operation.Type.INCREMENT
            ? Arrays.copyOf(allColumns, definition.keyColumnCount())
            : addIdentityColumns(operation.set());
    int[] added = operation.add().keySet().stream().mapToInt(this::findIntegerColumn).toArray();
    long[] amounts = operation.add().values().stream().mapToLong(Long::longValue).toArray();
    BitSet kept = new BitSet();
    kept.set(0, allColumns.length);
    IntStream.concat(IntStream.of(written), IntStream.of(added)).forEach(kept::clear);
    checkArgument(
        kept.cardinality() + written.length + added.length == allColumns.length,
        "an update of table %s both sets a column and adds to it",
        spec.name());
    Threshold condition =
        operation.require() == null ? null : resolveCondition(operation.require());
    if (condition != null) {
      // The checker remembers, per key, when one predicate was last false.
      checkArgument(
          writeCondition == null || writeCondition.equals(condition),
          "all conditional updates of table %s must require the same condition",
          spec.name());
      writeCondition = condition;
    }
    int[] set = Arrays.copyOfRange(written, definition.keyColumnCount(), written.length);
    Update update = new Update(index, set, added, amounts, condition);
    return new WriteKind(operation.type(), update, written, kept.stream().toArray());
  }

  private static int[] findColumns(List<ColumnSpec> columns, Role role) {
    return IntStream.range(0, columns.size()).filter(i -> columns.get(i).role() == role).toArray();
  }

  /** Returns the named columns, the key and the write id, ascending. */
  private int[] addIdentityColumns(List<String> names) {
    BitSet columns = new BitSet();
    columns.set(0, definition.keyColumnCount());
    columns.set(writeIdColumn);
    names.forEach(name -> columns.set(findValueColumn(name)));
    return columns.stream().toArray();
  }

  private Threshold resolveCondition(Condition condition) {
    return new Threshold(findIntegerColumn(condition.column()), condition.atLeast());
  }

  private int findValueColumn(String name) {
    int column = definition.columnNames().indexOf(name);
    checkArgument(
        column >= 0 && spec.columns().get(column).role() == Role.VALUE,
        "table %s has no value column named %s",
        spec.name(),
        name);
    return column;
  }

  private int findIntegerColumn(String name) {
    int column = findValueColumn(name);
    checkArgument(
        definition.columnTypes().get(column).isInteger(),
        "column %s of table %s must be an INT or a BIGINT to be compared, added to or summed",
        name,
        spec.name());
    return column;
  }

  public WorkloadTable getSpec() {
    return spec;
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  /** Returns a bound on the key ids of a run: the preloaded keys and the expected inserts. */
  public long getKeyCapacity() {
    return keyCapacity;
  }

  public KeyCodec getKeyCodec() {
    return keyCodec;
  }

  public int getWriteIdColumn() {
    return writeIdColumn;
  }

  public int[] getAllColumns() {
    return allColumns;
  }

  /** Returns the columns of the named projection, or all columns for null. */
  public int[] getProjection(@Nullable String name) {
    return name == null ? allColumns : requireNonNull(projections.get(name));
  }

  public WriteKind getWriteKind(int operationIndex) {
    return writeKinds[operationIndex];
  }

  /** Returns the one kind of write that leaves the write id unchanged, if the table has it. */
  public @Nullable WriteKind getIncrementKind() {
    return incrementKind;
  }

  /** Returns the condition that the table's conditional updates share. */
  public @Nullable Threshold getWriteCondition() {
    return writeCondition;
  }

  public List<Query> getQueries() {
    return queries;
  }
}
