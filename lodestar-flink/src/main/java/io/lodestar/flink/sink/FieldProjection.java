package io.lodestar.flink.sink;

import java.io.Serializable;
import java.util.Arrays;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.utils.ProjectedRowData;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;

/**
 * The fields of a row that a buffer stores. Leaving out the others keeps its state readable after a
 * column is added to the table.
 */
final class FieldProjection implements Serializable {
  private static final long serialVersionUID = 1L;

  private final int rowFieldCount;
  private final int[] fields;
  private final RowData.FieldGetter[] getters;
  private final RowDataSerializer serializer;

  FieldProjection(RowType rowType, int[] fields) {
    this.fields = fields;
    rowFieldCount = rowType.getFieldCount();
    LogicalType[] types =
        Arrays.stream(fields)
            .mapToObj(field -> rowType.getTypeAt(field).copy(true))
            .toArray(LogicalType[]::new);
    getters = new RowData.FieldGetter[types.length];
    Arrays.setAll(getters, index -> RowData.createFieldGetter(types[index], index));
    serializer = new RowDataSerializer(types);
  }

  RowDataSerializer getSerializer() {
    return serializer;
  }

  /** Returns a copy, because the operator that emitted {@code row} may reuse it. */
  RowData projectRow(RowData row) {
    return serializer.copy(ProjectedRowData.from(fields).replaceRow(row));
  }

  /** Reverses {@link #projectRow}, with null in the other fields. */
  RowData expandRow(RowData projected) {
    var row = new GenericRowData(projected.getRowKind(), rowFieldCount);
    for (int index = 0; index < fields.length; index++) {
      row.setField(fields[index], getters[index].getFieldOrNull(projected));
    }
    return row;
  }
}
