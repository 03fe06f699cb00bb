package io.lodestar.client.internal.query;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Receives the results of a query, on the thread that runs it. */
public interface ResultSink {
  /** Returns false if every field is a column of the output, even one that no result has. */
  default boolean omitsAbsentFields() {
    return true;
  }

  /** Called once, first, when the query has proved valid. */
  void begin(List<String> fieldNames);

  /** Takes one value per field, which JsonValues can write. They are valid only during the call. */
  void accept(@Nullable Object[] values);

  /**
   * Called between the changes of a stream: before the first, after the last, before it waits, and
   * every few seconds.
   *
   * @param position returns the {@code B:O,...} that continues after the changes so far
   */
  default void checkpoint(Supplier<String> position) {}
}
