package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowReader;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves writes and lookups, within a bound on the memory of their bodies. */
final class RowRoutes {
  private static final int MAX_BODY_BYTES = 8 << 20;
  private static final int MAX_TOTAL_BODY_BYTES = 64 << 20;
  private static final int MAX_KEY_COUNT = 1000;
  private static final int MAX_RESULT_BYTES = 8 << 20;
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;
  private static final Duration BODY_BUDGET_TIMEOUT = Duration.ofSeconds(5);

  private final Semaphore freeBodyBytes = new Semaphore(MAX_TOTAL_BODY_BYTES);

  void write(HttpCall call, Table table) throws IOException {
    Optional<String> key = call.getHeader("Idempotency-Key");
    key.ifPresent(
        text ->
            checkArgument(
                !text.isEmpty() && text.length() <= MAX_IDEMPOTENCY_KEY_LENGTH,
                "Idempotency-Key has %s characters; expected 1 to %s",
                text.length(),
                MAX_IDEMPOTENCY_KEY_LENGTH));
    serveBody(
        call,
        body -> {
          ByteWriter operation =
              table.applyWithSchema(
                  schema -> new JsonRequestParser(schema).parseOperation(body, 0, body.length));
          var callback = new WriteResponse(new CompletableFuture<>());
          RequestBuffer buffer = table.newRequestBuffer();
          if (key.isPresent()) {
            // The caller's name keeps one caller from reading or preempting another's results.
            buffer.addIdempotentWrite(
                operation, call.getCaller().name() + "\n" + key.get(), callback);
          } else {
            buffer.addWrite(operation, callback);
          }
          buffer.submit();
          return await(callback.result());
        });
  }

  void lookUp(HttpCall call, Table table) throws IOException {
    serveBody(
        call,
        body ->
            lookUpKeys(
                    table,
                    List.of(
                        new JsonRequestParser(table.getSchema())
                            .parseKey(body, 0, body.length)
                            .toKey()))
                .getFirst());
  }

  void lookUpMany(HttpCall call, Table table) throws IOException {
    serveBody(
        call,
        body ->
            Map.of(
                "results",
                lookUpKeys(
                    table,
                    new JsonRequestParser(table.getSchema()).parseKeys(body, MAX_KEY_COUNT))));
  }

  private static List<Object> lookUpKeys(Table table, List<byte[]> keys) {
    RequestBuffer buffer = table.newRequestBuffer();
    var resultBytes = new AtomicLong();
    List<LookupResponse> responses = new ArrayList<>();
    for (byte[] key : keys) {
      responses.add(new LookupResponse(new CompletableFuture<>(), resultBytes));
      buffer.addLookup(key, 0, key.length, responses.getLast());
    }
    buffer.submit();
    return responses.stream().map(response -> await(response.result())).toList();
  }

  private void serveBody(HttpCall call, Function<byte[], Object> handler) throws IOException {
    call.checkQueryParameters();
    int reservedBytes =
        Math.clamp(
            call.getHeader("Content-Length").map(Longs::tryParse).orElse((long) MAX_BODY_BYTES),
            0,
            MAX_BODY_BYTES);
    if (!Uninterruptibles.tryAcquireUninterruptibly(
        freeBodyBytes, reservedBytes, BODY_BUDGET_TIMEOUT)) {
      throw new HttpException(
          503, "the node is at its limit of " + MAX_TOTAL_BODY_BYTES + " bytes of request bodies");
    }
    Object response;
    try {
      byte[] body = call.readBody(reservedBytes);
      // A chunked body reserves the maximum, but only until its length is known.
      freeBodyBytes.release(reservedBytes - body.length);
      reservedBytes = body.length;
      response = handler.apply(body);
    } finally {
      freeBodyBytes.release(reservedBytes);
    }
    TableApi.sendValue(call, response);
  }

  /** An interrupt must not turn a write that may apply into a rejection, so none is honored. */
  private static Object await(CompletableFuture<Object> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static Map<String, @Nullable Object> newResult(
      String firstName, @Nullable Object first, int bucket, String lastName, @Nullable Long last) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put(firstName, first);
    fields.put("bucket", bucket);
    fields.put(lastName, last);
    return fields;
  }

  private record WriteResponse(CompletableFuture<Object> result) implements WriteCallback {
    @Override
    public void onResult(WriteStatus status, int bucket, long offset) {
      result.complete(
          newResult(
              "status",
              status.getJsonName(),
              bucket,
              "offset",
              status == WriteStatus.APPLIED ? offset : null));
    }

    @Override
    public void onFailure(LodestarException failure) {
      result.completeExceptionally(failure);
    }
  }

  private record LookupResponse(CompletableFuture<Object> result, AtomicLong resultBytes)
      implements LookupCallback {
    @Override
    public void onRow(RowReader row, int bucket, long version) {
      if (resultBytes.addAndGet(row.sumCellLengths()) > MAX_RESULT_BYTES) {
        result.completeExceptionally(
            new HttpException(
                413,
                "the rows exceed the limit of " + MAX_RESULT_BYTES + " bytes; ask for fewer keys"));
      } else {
        result.complete(newResult("row", Row.copyOf(row).toMap(), bucket, "version", version));
      }
    }

    @Override
    public void onNoRow(int bucket) {
      result.complete(newResult("row", null, bucket, "version", null));
    }

    @Override
    public void onFailure(LodestarException failure) {
      result.completeExceptionally(failure);
    }
  }
}
