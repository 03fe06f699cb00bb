package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.server.api.JsonExchanges.newResult;
import static io.lodestar.server.http.HandlerWaits.await;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.RowPage;
import io.lodestar.client.Table;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.row.NestedValue;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.api.ByteBudget.Reservation;
import io.lodestar.server.api.TableCache.NamedTable;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Serves lookups by primary key and by bucket key. */
final class RowRoutes {
  private static final int MAX_KEY_COUNT = 1000;
  private static final int MAX_PAGE_ROW_COUNT = 1000;
  private static final int MAX_RESULT_BYTES = 8 << 20;

  // The budget multiplies a reservation by eight. These cover the objects around the values.
  private static final int BYTES_PER_RESULT = 24;
  private static final int BYTES_PER_DECODED_CELL = 2;
  private static final int BYTES_PER_DECODED_VALUE = 8;

  private record LookupResult(@Nullable EncodedRow row, int bucket, @Nullable Long version) {
    Object describe() {
      return newResult("row", row == null ? null : row.toProjection(), bucket, "version", version);
    }
  }

  private final JsonExchanges exchanges;
  private final HttpQuotas quotas;

  RowRoutes(JsonExchanges exchanges, HttpQuotas quotas) {
    this.quotas = quotas;
    this.exchanges = exchanges;
  }

  void lookUp(HttpCall call, NamedTable name) throws IOException {
    exchanges.serveTableBody(
        call,
        name,
        (table, body, results) -> {
          byte[] key =
              new JsonRequestParser(table.getSchema()).parseKey(body, 0, body.length).toKey();
          return lookUpKeys(call, table, List.of(key), results).getFirst();
        });
  }

  void lookUpMany(HttpCall call, NamedTable name) throws IOException {
    exchanges.serveTableBody(
        call,
        name,
        (table, body, results) -> {
          List<byte[]> keys =
              new JsonRequestParser(table.getSchema()).parseKeys(body, MAX_KEY_COUNT);
          return Map.of("results", lookUpKeys(call, table, keys, results));
        });
  }

  void scanBucketKey(HttpCall call, NamedTable name) throws IOException {
    String limitText = call.getQueryParameter("limit").orElse(String.valueOf(MAX_PAGE_ROW_COUNT));
    int limit = Objects.requireNonNullElse(Ints.tryParse(limitText), 0);
    checkArgument(
        limit >= 1 && limit <= MAX_PAGE_ROW_COUNT,
        "limit=%s is invalid; expected 1 to %s",
        limitText,
        MAX_PAGE_ROW_COUNT);
    exchanges.serveTableBody(
        call,
        name,
        (table, body, reservation) -> {
          var parser = new JsonRequestParser(table.getSchema());
          Row afterKey =
              call.getQueryParameter("after")
                  .map(parser::parseKey)
                  .map(Row::copyKeyOf)
                  .orElse(null);
          quotas.chargeRequests(call, RequestKind.LOOKUP, 1);
          // Charged on the client's event loop, before that decodes the page of another request.
          RowPage page =
              await(
                  table
                      .scanBucketKeyAsync(
                          Row.copyBucketKeyOf(parser.parseBucketKey(body)), afterKey, limit)
                      .thenApply(fetched -> reservePage(fetched, reservation)));
          Map<String, @Nullable Object> fields = new LinkedHashMap<>();
          fields.put(
              "results",
              Lists.transform(
                  page.rows(),
                  stored ->
                      newResult(
                          "row",
                          stored.row().toMap(),
                          stored.bucket(),
                          "version",
                          stored.version())));
          fields.put(
              "next", page.nextKey() == null ? null : JsonValues.format(page.nextKey().toMap()));
          return fields;
        },
        "limit",
        "after");
  }

  void findBuckets(HttpCall call, NamedTable name) throws IOException {
    exchanges.serveTableBody(
        call,
        name,
        (table, body, _) -> {
          // No leader is asked, so nothing else would notice that the name refers to another table.
          TableInfo info = table.refreshInfo();
          return Map.of(
              "buckets",
              new JsonRequestParser(info.schema())
                  .parseBucketKeys(body, MAX_KEY_COUNT).stream()
                      .map(
                          key ->
                              Schema.getBucket(
                                  Schema.hashKey(key, 0, key.length), info.bucketCount()))
                      .toList());
        });
  }

  private List<Object> lookUpKeys(
      HttpCall call, Table table, List<byte[]> keys, Reservation results) {
    quotas.chargeRequests(call, RequestKind.LOOKUP, keys.size());
    RequestBuffer buffer = table.newRequestBuffer();
    var resultBytes = new AtomicLong();
    int overheadBytes =
        keys.size() * (BYTES_PER_RESULT + table.getSchema().getColumnCount() / Long.SIZE);
    results.resize(overheadBytes, Duration.ZERO);
    List<LookupResponse> responses = new ArrayList<>();
    var timing = new ServerTiming();
    for (byte[] key : keys) {
      responses.add(
          new LookupResponse(new CompletableFuture<>(), resultBytes, overheadBytes, results));
      buffer.addLookup(
          key,
          0,
          key.length,
          responses.size() == keys.size()
              ? timing.traceLookup(responses.getLast())
              : responses.getLast());
    }
    buffer.submit();
    List<LookupResult> found =
        responses.stream().map(response -> await(response.result())).toList();
    timing.setHeader(call);
    // The view decodes one row at a time, while the response is written.
    return Lists.transform(found, LookupResult::describe);
  }

  private static RowPage reservePage(RowPage page, Reservation reservation) {
    int byteCount = page.rows().stream().mapToInt(stored -> estimateBytes(stored.row())).sum();
    reservation.resize(Math.min(byteCount, MAX_RESULT_BYTES), Duration.ZERO);
    return page;
  }

  static int estimateBytes(Row row) {
    int byteCount = 0;
    for (Object value : row.toMap().values()) {
      byteCount +=
          BYTES_PER_DECODED_CELL
              + switch (value) {
                case null -> 0;
                case NestedValue nested -> BYTES_PER_DECODED_VALUE + nested.getCellLength();
                case String text -> BYTES_PER_DECODED_VALUE + text.length();
                case byte[] bytes -> BYTES_PER_DECODED_VALUE + bytes.length;
                default -> BYTES_PER_DECODED_VALUE;
              };
    }
    return byteCount;
  }

  private record LookupResponse(
      CompletableFuture<LookupResult> result,
      AtomicLong resultBytes,
      int overheadBytes,
      Reservation reservation)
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
        reservation.resize(
            (int) Math.min(totalBytes + overheadBytes, MAX_RESULT_BYTES), Duration.ZERO);
        result.complete(new LookupResult(new EncodedRow(row), bucket, version));
      } catch (HttpException e) {
        result.completeExceptionally(e);
      }
    }

    @Override
    public void onNoRow(int bucket) {
      result.complete(new LookupResult(null, bucket, null));
    }

    @Override
    public void onFailure(LodestarException failure) {
      result.completeExceptionally(failure);
    }
  }
}
