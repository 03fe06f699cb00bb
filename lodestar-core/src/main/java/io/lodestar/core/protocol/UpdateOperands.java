package io.lodestar.core.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.row.Cells;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import org.jspecify.annotations.Nullable;

/** The values that an update combines with the current ones: by addition, maximum or minimum. */
public final class UpdateOperands {
  private final RowBuilder values;
  private final byte[] actions;

  public UpdateOperands(Schema schema) {
    values = new RowBuilder(schema);
    actions = new byte[schema.getColumnCount()];
  }

  public void clear() {
    values.clear();
  }

  /** {@code action} is {@code ADD}, {@code MAX} or {@code MIN} of {@link OperationWriter}. */
  public void setOperand(int column, int action, @Nullable Object value) {
    String name = values.getSchema().getColumn(column).name();
    checkArgument(!values.isAssigned(column), "column '%s' is assigned twice", name);
    checkArgument(
        value != null,
        "the %s of column '%s' is null",
        action == OperationWriter.ADD ? "increment" : "operand",
        name);
    if (action != OperationWriter.ADD) {
      Cells.checkComparable(values.getSchema().getColumn(column));
    }
    values.set(column, value);
    actions[column] = (byte) action;
  }

  RowBuilder getValues() {
    return values;
  }

  int getAction(int column) {
    return actions[column];
  }
}
