package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.TableBinding;
import java.io.Serializable;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.base.array.IntPrimitiveArraySerializer;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the rows that a materializer has restored from another query or an earlier release. A
 * key's rows are in the order of their arrival, so each kind is a prefix of them:
 *
 * <ul>
 *   <li>An edited row has the values of a former expression, so its retraction does not equal it.
 *   <li>An unverified row may have left the result, because earlier releases dropped a retraction
 *       with another time or offset. The last restored row is in the table in any case.
 * </ul>
 */
final class RestoredRows implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final String EXPRESSION_HASH = "expression-hash-v1";

  private final String tableName;
  private final FieldProjection allFields;
  private final FieldProjection stableFields;
  private final boolean hasUnstableFields;
  private final long expressionHash;

  /** Whether all rows of a key come from one source row, so that any change retracts them all. */
  private final boolean hasOneSourceRow;

  /** Whether each retraction belongs to a stored row. */
  private final boolean storesRetractedRows;

  /** The key's counts of edited and of unverified rows. */
  private transient @Nullable ValueState<int[]> counts;

  private transient @Nullable Callable<List<RowData>> rowReader;

  RestoredRows(Transformation<?> materializer, TableBinding binding, boolean hasStateTtl) {
    int fieldCount = binding.rowType().getFieldCount();
    int[] stableIndexes = StableColumnEqualiser.findStableFields(materializer);
    tableName = binding.tableName();
    allFields = new FieldProjection(binding.rowType(), IntStream.range(0, fieldCount).toArray());
    stableFields = new FieldProjection(binding.rowType(), stableIndexes);
    hasUnstableFields = stableIndexes.length < fieldCount;
    expressionHash = UnionBranch.hashOperators(materializer, RestoredRows::describeExpressions);
    hasOneSourceRow =
        ColumnOrigin.identifiesSourceRow(
            materializer, new PrimaryKeySelector(binding).getKeyFields());
    storesRetractedRows = !hasStateTtl && UpstreamGraph.retractsOnlyEmittedRows(materializer);
  }

  /** A source's options and a projection's filter do not change the values of a row. */
  private static String describeExpressions(Transformation<?> node) {
    return node instanceof SourceTransformation
        ? UpstreamGraph.getColumnNames(node).toString()
        : String.valueOf(node.getDescription()).replaceFirst("(?s)(Calc\\(.*), where=\\[.*", "$1)");
  }

  /**
   * @param stateNames the materializer's states, of which one has a value for each key
   * @param rowReader returns the current key's stored rows
   */
  void open(
      AbstractStreamOperator<?> operator,
      List<String> stateNames,
      Callable<List<RowData>> rowReader)
      throws Exception {
    this.rowReader = rowReader;
    counts =
        operator
            .getRuntimeContext()
            .getState(
                new ValueStateDescriptor<>(
                    "restored-row-counts-v1", IntPrimitiveArraySerializer.INSTANCE));
    BroadcastState<String, Long> hashState =
        operator
            .getOperatorStateBackend()
            .getBroadcastState(new MapStateDescriptor<>(EXPRESSION_HASH, Types.STRING, Types.LONG));
    Long restoredHash = hashState.get(EXPRESSION_HASH);
    hashState.put(EXPRESSION_HASH, expressionHash);
    // An earlier release's query is unknown, so only a retraction without a row reveals an edit.
    boolean marksEdited =
        restoredHash == null
            ? hasOneSourceRow || storesRetractedRows
            : restoredHash != expressionHash;
    boolean marksUnverified = restoredHash == null && hasUnstableFields;
    if (!marksEdited && !marksUnverified) {
      return;
    }
    for (String stateName : stateNames) {
      // The materializer has registered the state, so only the descriptor's name is used.
      operator
          .getKeyedStateBackend()
          .applyToAllKeys(
              VoidNamespace.INSTANCE,
              VoidNamespaceSerializer.INSTANCE,
              new ValueStateDescriptor<>(stateName, Types.VOID),
              (key, state) -> markRows(marksEdited, marksUnverified));
    }
  }

  private void markRows(boolean marksEdited, boolean marksUnverified) throws Exception {
    int rowCount = requireNonNull(rowReader).call().size();
    int[] restored = requireNonNullElse(requireNonNull(counts).value(), new int[2]);
    updateCounts(marksEdited ? rowCount : 0, marksUnverified ? rowCount - 1 : restored[1]);
  }

  /** Returns the change to apply, which for an edited row is a retraction of the stored values. */
  RowData resolveChange(RowData change) throws Exception {
    int[] restored = requireNonNull(counts).value();
    if (restored == null) {
      return change;
    }
    List<RowData> rows = requireNonNull(rowReader).call();
    if (rows.isEmpty()) {
      // The rows have expired.
      counts.clear();
      return change;
    }
    if (RowDataUtil.isAccumulateMsg(change)) {
      return change;
    }
    int editedCount = restored[0];
    int unverifiedCount = restored[1];
    int index = Iterables.indexOf(rows, row -> stableFields.countDifferences(row, change) == 0);
    RowData retraction = change;
    if (index < 0) {
      if (editedCount == 0) {
        return change;
      }
      if (!hasOneSourceRow && !(storesRetractedRows && editedCount == 1)) {
        throw createFailure("its query was edited, so a retraction does not identify its row");
      }
      index = 0;
      retraction = allFields.expandRow(allFields.projectRow(rows.get(index)));
      retraction.setRowKind(change.getRowKind());
    }
    int lastIndex = rows.size() - 1;
    boolean exposesUnverifiedRow = index == lastIndex && index > 0 && index <= unverifiedCount;
    boolean mayKeepRetractedRow =
        index < unverifiedCount
            && index < lastIndex
            && stableFields.countDifferences(rows.get(lastIndex), retraction) == 0;
    if (exposesUnverifiedRow || mayKeepRetractedRow) {
      throw createFailure(
          "an earlier release has kept retracted rows with a time or metadata column, so the key's"
              + " remaining rows may have left the result");
    }
    updateCounts(
        index < editedCount ? editedCount - 1 : editedCount,
        index < unverifiedCount ? unverifiedCount - 1 : unverifiedCount);
    return retraction;
  }

  private void updateCounts(int editedCount, int unverifiedCount) throws Exception {
    if (editedCount > 0 || unverifiedCount > 0) {
      requireNonNull(counts).update(new int[] {editedCount, unverifiedCount});
    } else {
      requireNonNull(counts).clear();
    }
  }

  private InvalidJobStateException createFailure(String reason) {
    return new InvalidJobStateException(
        ("the ON CONFLICT clause of table '%s' cannot retract a row of the restored state: %s; run"
                + " the job again without state into an empty table")
            .formatted(tableName, reason),
        null);
  }
}
