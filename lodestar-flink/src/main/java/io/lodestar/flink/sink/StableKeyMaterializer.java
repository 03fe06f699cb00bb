package io.lodestar.flink.sink;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.array.IntPrimitiveArraySerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.operators.sink.SinkUpsertMaterializerV2;
import org.apache.flink.table.runtime.sequencedmultisetstate.SequencedMultiSetState.Strategy;
import org.apache.flink.table.runtime.sequencedmultisetstate.SequencedMultiSetStateContext;
import org.apache.flink.table.runtime.sequencedmultisetstate.linked.LinkedMultiSetState;
import org.apache.flink.table.runtime.sequencedmultisetstate.linked.MetaSqnInfoSerializer;

/**
 * Flink's materializer, finding a retracted row by its stable fields. The strategies {@code MAP}
 * and {@code ADAPTIVE} store an index of the rows, so one that was restored with keys of other
 * fields is rebuilt.
 */
final class StableKeyMaterializer extends SinkUpsertMaterializerV2 {
  private static final long serialVersionUID = 1L;

  private final SequencedMultiSetStateContext stateContext;
  private final int[] stableFields;
  private transient boolean hasOutdatedIndex;

  /** The key extractor of {@code stateContext} must keep only {@code stableFields}. */
  StableKeyMaterializer(SequencedMultiSetStateContext stateContext, int[] stableFields) {
    super(/* hasUpsertKey= */ false, stateContext);
    this.stateContext = stateContext;
    this.stableFields = stableFields;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    ListState<int[]> indexedFields =
        context
            .getOperatorStateStore()
            .getListState(
                new ListStateDescriptor<>(
                    "indexed-fields-v1", IntPrimitiveArraySerializer.INSTANCE));
    // After rescaling, a subtask can have no entry. A needless rebuild changes nothing.
    hasOutdatedIndex =
        context.isRestored()
            && !Arrays.equals(Iterables.getFirst(indexedFields.get(), new int[0]), stableFields);
    indexedFields.update(List.of(stableFields));
  }

  @Override
  public void open() throws Exception {
    super.open();
    if (hasOutdatedIndex && stateContext.config.getStrategy() != Strategy.VALUE_STATE) {
      rebuildIndex();
    }
  }

  private void rebuildIndex() throws Exception {
    LinkedMultiSetState rows = LinkedMultiSetState.create(stateContext, getRuntimeContext());
    // Each key with indexed rows has a value in this state of LinkedMultiSetState.
    TypeSerializer<?> serializer = new MetaSqnInfoSerializer();
    getKeyedStateBackend()
        .applyToAllKeys(
            VoidNamespace.INSTANCE,
            VoidNamespaceSerializer.INSTANCE,
            new ValueStateDescriptor<>("highestSqnState", serializer),
            (key, state) -> {
              List<Tuple2<RowData, Long>> entries = ImmutableList.copyOf(rows.iterator());
              rows.clear();
              for (Tuple2<RowData, Long> entry : entries) {
                rows.append(entry.f0, entry.f1);
              }
            });
  }
}
