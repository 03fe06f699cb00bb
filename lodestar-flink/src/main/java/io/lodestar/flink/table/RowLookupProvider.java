package io.lodestar.flink.table;

import java.util.Collection;
import org.apache.flink.table.connector.source.lookup.AsyncLookupFunctionProvider;
import org.apache.flink.table.connector.source.lookup.LookupFunctionProvider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.AsyncLookupFunction;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.table.functions.LookupFunction;

/**
 * Offers both kinds of lookup. The planner prefers the asynchronous one, but only with the other
 * can it store a row's matches, to retract them after the looked-up table has changed.
 */
public record RowLookupProvider(RowLookupFunction function)
    implements AsyncLookupFunctionProvider, LookupFunctionProvider {
  @Override
  public AsyncLookupFunction createAsyncLookupFunction() {
    return function;
  }

  @Override
  public LookupFunction createLookupFunction() {
    return new BlockingLookupFunction(function);
  }

  /** Public because Flink's generated code calls it. */
  public static final class BlockingLookupFunction extends LookupFunction {
    private static final long serialVersionUID = 1L;

    private final RowLookupFunction function;

    private BlockingLookupFunction(RowLookupFunction function) {
      this.function = function;
    }

    @Override
    public void open(FunctionContext context) {
      function.open(context);
    }

    @Override
    public Collection<RowData> lookup(RowData keyRow) {
      return function.asyncLookup(keyRow).join();
    }

    @Override
    public void close() {
      function.close();
    }
  }
}
