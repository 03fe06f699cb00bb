package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.server.api.JsonExchanges.newResult;
import static io.lodestar.server.http.HandlerWaits.await;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.client.internal.stream.ReturnedRows;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Permission;
import io.lodestar.server.api.ByteBudget.Reservation;
import io.lodestar.server.api.TableCache.NamedTable;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Serves one write, or many independent ones. */
final class WriteRoutes {
  private static final int MAX_WRITE_COUNT = 1000;
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  private final JsonExchanges exchanges;
  private final HttpQuotas quotas;

  WriteRoutes(JsonExchanges exchanges, HttpQuotas quotas) {
    this.quotas = quotas;
    this.exchanges = exchanges;
  }

  void write(HttpCall call, NamedTable name) throws IOException {
    Optional<String> key = findIdempotencyKey(call);
    exchanges.serveTableBody(
        call,
        name,
        (table, body, reservation) -> {
          var returningKey = new AtomicReference<byte @Nullable []>();
          ParsedWrites writes =
              ParsedWrites.parse(
                  table,
                  key.isPresent(),
                  parser -> {
                    byte[] write = parser.parseOperation(body, 0, body.length).toByteArray();
                    returningKey.set(parser.getReturningKey());
                    return List.of(write);
                  });
          byte[] rowKey = returningKey.get();
          if (rowKey != null) {
            call.checkPermission(Permission.READ, table.getInfo().name());
          }
          Map<String, @Nullable Object> result =
              await(submitWrites(call, table, writes, key, Optional.empty()).getFirst());
          if (rowKey != null
              && result.get("offset") instanceof Long offset
              && result.get("bucket") instanceof Integer bucket) {
            Row row = await(ReturnedRows.fetchRow(table, rowKey, bucket, offset));
            reserveReturnedRow(row, reservation);
            result.put("row", row.toMap());
          }
          return result;
        });
  }

  private static void reserveReturnedRow(Row row, Reservation reservation) {
    try {
      reservation.resize(RowRoutes.estimateBytes(row), Duration.ZERO);
    } catch (HttpException e) {
      // Status 503 would say that the write had no effect.
      throw new HttpException(504, "the write applied, but " + e.getMessage());
    }
  }

  void writeMany(HttpCall call, NamedTable name) throws IOException {
    Optional<String> key = findIdempotencyKey(call);
    exchanges.serveTableBody(
        call,
        name,
        (table, body, _) -> {
          // All are parsed first, so that an error status still means that nothing was written.
          ParsedWrites writes =
              ParsedWrites.parse(
                  table, key.isPresent(), parser -> parser.parseOperations(body, MAX_WRITE_COUNT));
          if (key.isPresent() && !writes.hasProbes()) {
            checkDistinctRows(writes.getSchema(), writes.getWrites());
          }
          List<CompletableFuture<Map<String, @Nullable Object>>> results =
              submitWrites(
                  call, table, writes, key, key.map(KeyIdentity::formatLegacyFirstElementKey));
          if (writes.hasProbes()
              || (key.isPresent()
                  && KeyIdentity.parseCreationMillis(key.get()) == KeyIdentity.UNTIMED)) {
            throwIfAllFailed(results, ErrorCode.INVALID_ARGUMENT);
          }
          return Map.of(
              "results",
              results.stream()
                  .map(result -> await(result.exceptionally(WriteRoutes::describeFailure)))
                  .toList());
        });
  }

  /**
   * Throws if all writes find the table dropped or renamed, so that they can go to one that has its
   * name.
   *
   * @param legacyFirstKey under which 0.3.0 may have stored the result of the first write. That
   *     write is sent with its own key only if there is no such result.
   */
  private List<CompletableFuture<Map<String, @Nullable Object>>> submitWrites(
      HttpCall call,
      Table table,
      ParsedWrites parsed,
      Optional<String> key,
      Optional<String> legacyFirstKey) {
    List<byte[]> writes = parsed.getWrites();
    quotas.chargeRequests(call, RequestKind.WRITE, writes.size());
    RequestBuffer buffer = table.newRequestBuffer();
    List<CompletableFuture<Map<String, @Nullable Object>>> results = new ArrayList<>();
    var timing = new ServerTiming();
    for (byte[] write : writes) {
      int index = results.size();
      var response = new WriteResponse(new CompletableFuture<>());
      WriteCallback callback = index == writes.size() - 1 ? timing.traceWrite(response) : response;
      parsed.setNextEncoder(buffer, index);
      if (key.isPresent()) {
        String elementKey = KeyIdentity.formatElementKey(key.get(), index);
        buffer.addForwardedWrite(
            write,
            call.getCaller().name(),
            index == 0 ? legacyFirstKey.orElse(elementKey) : elementKey,
            callback);
      } else {
        buffer.addWrite(write, 0, write.length, callback);
      }
      results.add(response.result());
    }
    buffer.submit();
    if (legacyFirstKey.isPresent()
        && !results.isEmpty()
        && isRefusedAsUntimed(results.getFirst())) {
      var response = new WriteResponse(new CompletableFuture<>());
      parsed.setNextEncoder(buffer, 0);
      buffer.addForwardedWrite(
          writes.getFirst(),
          call.getCaller().name(),
          key.orElseThrow(),
          writes.size() == 1 ? timing.traceWrite(response) : response);
      buffer.submit();
      results.set(0, response.result());
    }
    throwIfAllFailed(results, ErrorCode.NOT_FOUND);
    results.forEach(result -> await(result.handle((_, _) -> true)));
    timing.setHeader(call);
    return results;
  }

  private static void throwIfAllFailed(
      List<? extends CompletableFuture<?>> results, ErrorCode code) {
    if (!results.isEmpty() && results.stream().allMatch(result -> hasFailedWith(result, code))) {
      var unused = await(results.getFirst());
    }
  }

  private static boolean hasFailedWith(CompletableFuture<?> result, ErrorCode code) {
    return await(
        result.handle(
            (_, failure) -> failure instanceof LodestarException e && e.getCode() == code));
  }

  private static boolean isRefusedAsUntimed(CompletableFuture<?> result) {
    return await(
        result.handle(
            (_, failure) ->
                failure instanceof LodestarException e
                    && KeyIdentity.UNTIMED_MESSAGE.equals(e.getMessage())));
  }

  static Optional<String> findIdempotencyKey(HttpCall call) {
    return call.getHeader("Idempotency-Key")
        .map(
            text -> {
              checkArgument(
                  !text.isEmpty() && text.length() <= MAX_IDEMPOTENCY_KEY_LENGTH,
                  "Idempotency-Key has %s characters; expected 1 to %s",
                  text.length(),
                  MAX_IDEMPOTENCY_KEY_LENGTH);
              return text;
            });
  }

  /** Writes with idempotency keys apply in any order, which must not decide a row's value. */
  private static void checkDistinctRows(Schema schema, List<byte[]> writes) {
    var operation = new OperationReader(schema);
    Map<ByteBuffer, Integer> indexesByKey = new HashMap<>();
    for (int index = 0; index < writes.size(); index++) {
      byte[] write = writes.get(index);
      operation.wrap(write, 0, write.length);
      while (operation.next()) {
        Integer earlier =
            indexesByKey.put(
                ByteBuffer.wrap(
                    operation.getArray(), operation.getKeyOffset(), operation.getKeyLength()),
                index);
        checkArgument(
            earlier == null || earlier == index,
            "writes[%s] and writes[%s] have the same primary key, but writes with an Idempotency-Key are unordered; put them into one batch",
            earlier,
            index);
      }
    }
  }

  private static Map<String, @Nullable Object> describeFailure(Throwable failure) {
    Map<String, @Nullable Object> fields =
        newResult(
            "status",
            failure instanceof OutcomeUnknownException ? "unknown" : "rejected",
            null,
            "offset",
            null);
    fields.put("error", failure.getMessage());
    return fields;
  }

  private record WriteResponse(CompletableFuture<Map<String, @Nullable Object>> result)
      implements WriteCallback {
    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      result.complete(newResult("status", status.getJsonName(), bucket, "offset", offset));
    }

    @Override
    public void onUnmetCondition(WriteStatus status, int bucket, int operationIndex) {
      Map<String, @Nullable Object> fields =
          newResult("status", status.getJsonName(), bucket, "offset", null);
      if (operationIndex >= 0) {
        fields.put("failed_op", operationIndex);
      }
      result.complete(fields);
    }

    @Override
    public void onFailure(LodestarException failure) {
      result.completeExceptionally(failure);
    }
  }
}
