package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.api.ByteBudget.Reservation;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves writes and lookups, within bounds on the memory of their bodies and results. */
final class RowRoutes {
  private static final int MAX_BODY_BYTES = 8 << 20;
  private static final int MAX_KEY_COUNT = 1000;
  private static final int MAX_RESULT_BYTES = 8 << 20;
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;
  private static final Duration BODY_BUDGET_TIMEOUT = Duration.ofSeconds(5);

  private final ByteBudget bodyBudget;
  private final ByteBudget resultBudget;

  RowRoutes(MemoryBudget memory) {
    bodyBudget =
        new ByteBudget("request bodies", memory.openSharedAccount(MemoryPool.HTTP_REQUESTS, 2));
    resultBudget = new ByteBudget("results", memory.openSharedAccount(MemoryPool.HTTP_REQUESTS, 2));
  }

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
        (body, _) -> {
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
        (body, results) -> {
          byte[] key =
              new JsonRequestParser(table.getSchema()).parseKey(body, 0, body.length).toKey();
          return lookUpKeys(table, List.of(key), results).getFirst();
        });
  }

  void lookUpMany(HttpCall call, Table table) throws IOException {
    serveBody(
        call,
        (body, results) -> {
          List<byte[]> keys =
              new JsonRequestParser(table.getSchema()).parseKeys(body, MAX_KEY_COUNT);
          return Map.of("results", lookUpKeys(table, keys, results));
        });
  }

  void findBuckets(HttpCall call, Table table) throws IOException {
    // No leader is asked, so nothing else would notice that the name refers to another table.
    TableInfo info = table.refreshInfo();
    serveBody(
        call,
        (body, _) ->
            Map.of(
                "buckets",
                new JsonRequestParser(info.schema())
                    .parseBucketKeys(body, MAX_KEY_COUNT).stream()
                        .map(
                            key ->
                                Schema.getBucket(
                                    Schema.hashKey(key, 0, key.length), info.bucketCount()))
                        .toList()));
  }

  private static List<Object> lookUpKeys(Table table, List<byte[]> keys, Reservation results) {
    RequestBuffer buffer = table.newRequestBuffer();
    var resultBytes = new AtomicLong();
    List<LookupResponse> responses = new ArrayList<>();
    for (byte[] key : keys) {
      responses.add(new LookupResponse(new CompletableFuture<>(), resultBytes, results));
      buffer.addLookup(key, 0, key.length, responses.getLast());
    }
    buffer.submit();
    return responses.stream().map(response -> await(response.result())).toList();
  }

  /** {@code handler} gets the body and the reservation for its result, and returns that result. */
  private void serveBody(HttpCall call, BiFunction<byte[], Reservation, Object> handler)
      throws IOException {
    call.checkQueryParameters();
    int maxBytes =
        Math.clamp(
            call.getHeader("Content-Length").map(Longs::tryParse).orElse((long) MAX_BODY_BYTES),
            0,
            MAX_BODY_BYTES);
    try (Reservation results = resultBudget.new Reservation()) {
      TableApi.sendValue(call, handleBody(call, maxBytes, body -> handler.apply(body, results)));
    }
  }

  private Object handleBody(HttpCall call, int maxBytes, Function<byte[], Object> handler)
      throws IOException {
    try (Reservation reservation = bodyBudget.new Reservation()) {
      reservation.resize(maxBytes, BODY_BUDGET_TIMEOUT);
      byte[] body = call.readBody(maxBytes);
      // A chunked body reserves the maximum, but only until its length is known.
      reservation.resize(body.length, Duration.ZERO);
      return handler.apply(body);
    }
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

  private record LookupResponse(
      CompletableFuture<Object> result, AtomicLong resultBytes, Reservation reservation)
      implements LookupCallback {
    @Override
    public void onRow(RowReader row, int bucket, long version) {
      long totalBytes = resultBytes.addAndGet(row.sumCellLengths());
      try {
        if (totalBytes > MAX_RESULT_BYTES) {
          throw new HttpException(
              413,
              "the rows exceed the limit of " + MAX_RESULT_BYTES + " bytes; ask for fewer keys");
        }
        // This is the client's event loop, which must not wait.
        reservation.resize((int) totalBytes, Duration.ZERO);
        result.complete(newResult("row", Row.copyOf(row).toMap(), bucket, "version", version));
      } catch (HttpException e) {
        result.completeExceptionally(e);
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
