package io.lodestar.cli.data;

import static io.lodestar.cli.output.ResultPrinter.ABSENT;
import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;

import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.client.internal.stream.ReturnedRows;
import io.lodestar.core.protocol.WriteStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns the outcome of one line of {@code lodestar write} into the values of its fields. */
final class WriteLineResult implements WriteCallback {
  /** Every line has the first four. */
  static final List<String> FIELD_NAMES =
      List.of("status", "bucket", "offset", "error", "failed_op", "results", "row");

  private static final int REQUIRED_FIELD_COUNT = 4;

  private final Table table;
  private final byte @Nullable [] returningKey;
  private final CompletableFuture<@Nullable Object[]> result;

  /** {@code returningKey} is the primary key of a write that returns its row. */
  WriteLineResult(
      Table table, byte @Nullable [] returningKey, CompletableFuture<@Nullable Object[]> result) {
    this.table = table;
    this.returningKey = returningKey;
    this.result = result;
  }

  static @Nullable Object[] formatFailure(RuntimeException failure) {
    String status = failure instanceof OutcomeUnknownException ? "unknown" : "rejected";
    return selectValues(Map.of("status", status, "error", String.valueOf(failure.getMessage())));
  }

  /** Completes {@code result} with {@code fields} by name, or with their failure. */
  static void forwardFields(
      CompletableFuture<Map<String, Object>> fields, CompletableFuture<@Nullable Object[]> result) {
    var unused =
        fields.handle(
            (values, failure) ->
                failure == null
                    ? result.complete(selectValues(values))
                    : result.completeExceptionally(unwrapFailure(failure)));
  }

  @Override
  public void onResult(WriteStatus status, int bucket, long offset) {
    String name = status.getJsonName();
    if (returningKey == null) {
      result.complete(new Object[] {name, bucket, offset, null, ABSENT, ABSENT, ABSENT});
    } else {
      forwardFields(
          ReturnedRows.fetchRow(table, returningKey, bucket, offset)
              .thenApply(
                  row ->
                      Map.of(
                          "status", name, "bucket", bucket, "offset", offset, "row", row.toMap())),
          result);
    }
  }

  @Override
  public void onUnmetCondition(WriteStatus status, int bucket, int operationIndex) {
    Object failedIndex = operationIndex < 0 ? ABSENT : operationIndex;
    result.complete(
        selectValues(
            Map.of("status", status.getJsonName(), "bucket", bucket, "failed_op", failedIndex)));
  }

  @Override
  public void onFailure(LodestarException failure) {
    result.completeExceptionally(failure);
  }

  private static @Nullable Object[] selectValues(Map<String, Object> fields) {
    @Nullable Object[] values = new Object[FIELD_NAMES.size()];
    for (int index = 0; index < values.length; index++) {
      Object value = fields.get(FIELD_NAMES.get(index));
      values[index] = value == null && index >= REQUIRED_FIELD_COUNT ? ABSENT : value;
    }
    return values;
  }
}
