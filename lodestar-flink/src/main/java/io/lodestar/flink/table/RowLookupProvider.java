package io.lodestar.flink.table;

import org.apache.flink.table.connector.source.lookup.AsyncLookupFunctionProvider;
import org.apache.flink.table.connector.source.lookup.LookupFunctionProvider;
import org.apache.flink.table.functions.AsyncLookupFunction;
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
}
