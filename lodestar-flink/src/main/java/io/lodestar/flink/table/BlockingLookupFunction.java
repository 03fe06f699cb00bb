package io.lodestar.flink.table;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.functions.LookupFunction;

/**
 * Waits for each lookup, so that no checkpoint has one in flight. Public because Flink's generated
 * code calls it.
 */
public final class BlockingLookupFunction extends LookupFunction {
  private static final long serialVersionUID = 1L;

  private final RowLookupFunction function;

  BlockingLookupFunction(RowLookupFunction function) {
    this.function = function;
  }

  @Override
  public void open(FunctionContext context) throws Exception {
    AsyncLookupState.checkNoneRestored(context, function.getTableName());
    function.open(context);
  }

  @Override
  public Collection<RowData> lookup(RowData keyRow) throws IOException {
    try {
      // Unlike join, get returns when Flink interrupts the task to cancel it.
      return function.asyncLookup(keyRow).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    function.close();
  }
}
