package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.server.api.JsonExchanges.await;
import static io.lodestar.server.api.JsonExchanges.newResult;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.ForwardedCall;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.api.TableCache.NamedTable;
import io.lodestar.server.http.HttpCall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Serves one write, or many independent ones. */
final class WriteRoutes {
  private static final int MAX_WRITE_COUNT = 1000;
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;

  private final JsonExchanges exchanges;

  WriteRoutes(JsonExchanges exchanges) {
    this.exchanges = exchanges;
  }

  void write(HttpCall call, NamedTable name) throws IOException {
    Optional<String> key = findIdempotencyKey(call);
    exchanges.serveTableBody(
        call,
        name,
        (table, body, _) -> {
          ParsedWrites parsed =
              parseWrites(
                  table,
                  key.isPresent(),
                  parser -> List.of(parser.parseOperation(body, 0, body.length).toByteArray()));
          return await(submitWrites(call, table, parsed, _ -> key).getFirst());
        });
  }

  void writeMany(HttpCall call, NamedTable name) throws IOException {
    Optional<String> key = findIdempotencyKey(call);
    exchanges.serveTableBody(
        call,
        name,
        (table, body, _) -> {
          // All are parsed first, so that an error status still means that nothing was written.
          ParsedWrites parsed =
              parseWrites(
                  table, key.isPresent(), parser -> parser.parseOperations(body, MAX_WRITE_COUNT));
          if (key.isPresent() && parsed.error() == null) {
            checkDistinctRows(table.getSchema(), parsed.writes());
          }
          return Map.of(
              "results",
              submitWrites(call, table, parsed, index -> key.map(text -> text + "\n" + index))
                  .stream()
                  .map(result -> await(result.exceptionally(WriteRoutes::describeFailure)))
                  .toList());
        });
  }

  /** With an {@code error}, the writes are invalid, but release 0.2.0 may have applied them. */
  private record ParsedWrites(List<byte[]> writes, @Nullable IllegalArgumentException error) {}

  private static ParsedWrites parseWrites(
      Table table, boolean hasKey, Function<JsonRequestParser, List<byte[]>> reader) {
    try {
      return new ParsedWrites(
          table.applyWithSchema(schema -> reader.apply(new JsonRequestParser(schema))), null);
    } catch (IllegalArgumentException e) {
      if (!hasKey) {
        throw e;
      }
      return new ParsedWrites(
          reader.apply(JsonRequestParser.newTruncatingParser(table.getSchema())), e);
    }
  }

  /**
   * Throws if all writes find the table dropped, or if {@code parsed} has an error and none of them
   * is a repetition.
   */
  private static List<CompletableFuture<Object>> submitWrites(
      HttpCall call, Table table, ParsedWrites parsed, IntFunction<Optional<String>> keysByIndex) {
    IllegalArgumentException error = parsed.error();
    var forwarded =
        new ForwardedCall(call.getCaller().name(), call.getMinArrivalNanos(), error != null);
    RequestBuffer buffer = table.newRequestBuffer();
    List<CompletableFuture<Object>> results = new ArrayList<>();
    for (byte[] write : parsed.writes()) {
      var callback = new WriteResponse(new CompletableFuture<>());
      Optional<String> key = keysByIndex.apply(results.size());
      if (key.isPresent()) {
        buffer.addForwardedWrite(write, forwarded, key.get(), callback);
      } else {
        buffer.addWrite(write, 0, write.length, callback);
      }
      results.add(callback.result());
    }
    buffer.submit();
    if (error != null
        && results.stream().allMatch(result -> hasFailedWith(result, ErrorCode.INVALID_ARGUMENT))) {
      throw error;
    }
    if (!results.isEmpty()
        && results.stream().allMatch(result -> hasFailedWith(result, ErrorCode.NOT_FOUND))) {
      // Throws, so that the writes can go to a table that has taken the name.
      var unused = await(results.getFirst());
    }
    return results;
  }

  private static boolean hasFailedWith(CompletableFuture<Object> result, ErrorCode code) {
    return await(
        result.handle(
            (_, failure) -> failure instanceof LodestarException e && e.getCode() == code));
  }

  private static Optional<String> findIdempotencyKey(HttpCall call) {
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
                ByteBuffer.wrap(write, operation.getKeyOffset(), operation.getKeyLength()), index);
        checkArgument(
            earlier == null || earlier == index,
            "writes[%s] and writes[%s] have the same primary key, but writes with an Idempotency-Key are unordered; put them into one batch",
            earlier,
            index);
      }
    }
  }

  private static Object describeFailure(Throwable failure) {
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

  private record WriteResponse(CompletableFuture<Object> result) implements WriteCallback {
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
