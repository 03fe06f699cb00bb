package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Longs;
import io.lodestar.client.Table;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.units.Units;
import io.lodestar.server.api.ByteBudget.Reservation;
import io.lodestar.server.api.TableCache.NamedTable;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Serves requests with a JSON body and a JSON result, within bounds on the memory of both. */
final class JsonExchanges {
  private static final int MAX_BODY_BYTES = 8 << 20;
  private static final Duration BODY_BUDGET_TIMEOUT = Duration.ofSeconds(5);
  static final String TIMEOUT_PARAMETER = "timeout";
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(10);

  /** The request timeout of the gateway's client. */
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(30);

  interface TableHandler {
    Object computeResult(Table table, byte[] body, Reservation results);
  }

  interface TimedHandler {
    /** {@code applyTimeout} returns a handle with the time that the request has left. */
    Object computeResult(byte[] body, Reservation results, UnaryOperator<Table> applyTimeout);
  }

  private final ByteBudget bodyBudget;
  private final ByteBudget resultBudget;

  /** By path and priority. Only a permitted request for an existing table creates one. */
  private final LoadingCache<List<?>, RequestGate> gates =
      CacheBuilder.newBuilder()
          .expireAfterAccess(MAX_TIMEOUT.multipliedBy(2))
          .build(CacheLoader.from(() -> new RequestGate(System.nanoTime())));

  JsonExchanges(MemoryBudget memory) {
    bodyBudget =
        new ByteBudget(
            "request bodies",
            memory.openSharedAccount(MemoryPool.HTTP_REQUESTS, 2),
            MAX_BODY_BYTES);
    resultBudget =
        new ByteBudget(
            "results", memory.openSharedAccount(MemoryPool.HTTP_REQUESTS, 2), MAX_BODY_BYTES);
  }

  /** {@code handler} gets the body and the reservation for its result, and returns that result. */
  void serveBody(
      HttpCall call, BiFunction<byte[], Reservation, Object> handler, String... parameterNames)
      throws IOException {
    call.checkQueryParameters(parameterNames);
    try (Reservation results = resultBudget.new Reservation()) {
      TableApi.sendValue(call, handleBody(call, body -> handler.apply(body, results)));
    }
  }

  /** Like {@link #serveBody}, for a request that may run again on its table's successor. */
  void serveTableBody(
      HttpCall call, NamedTable name, TableHandler handler, String... parameterNames)
      throws IOException {
    serveTimedBody(
        call,
        (body, results, applyTimeout) ->
            name.serveRequest(
                table -> handler.computeResult(applyTimeout.apply(table), body, results)),
        parameterNames);
  }

  /** Like {@link #serveBody}, for a request that takes a timeout and a priority. */
  void serveTimedBody(HttpCall call, TimedHandler handler, String... parameterNames)
      throws IOException {
    long startNanos = System.nanoTime();
    Optional<Duration> timeout = findTimeout(call);
    serveBody(
        call,
        (body, results) -> {
          Function<UnaryOperator<Table>, Object> request =
              applyTimeout -> handler.computeResult(body, results, applyTimeout);
          return timeout.isEmpty()
              ? request.apply(UnaryOperator.identity())
              : serveInTime(call, request, body.length, timeout.get(), startNanos);
        },
        ObjectArrays.concat(
            parameterNames,
            new String[] {TIMEOUT_PARAMETER, TableApi.PRIORITY_PARAMETER},
            String.class));
  }

  /** Refuses a request that cannot finish within {@code timeout} before its body is parsed. */
  private Object serveInTime(
      HttpCall call,
      Function<UnaryOperator<Table>, Object> request,
      int bodyBytes,
      Duration timeout,
      long startNanos) {
    RequestGate gate =
        gates.getUnchecked(
            List.of(call.getPathSegments(), call.getQueryParameter(TableApi.PRIORITY_PARAMETER)));
    long nowNanos = System.nanoTime();
    Duration remaining = timeout.minusNanos(nowNanos - startNanos);
    if (remaining.compareTo(timeout.dividedBy(2)) < 0
        || !gate.tryStartRequest(bodyBytes, remaining.toNanos(), nowNanos)) {
      throw new HttpException(
          503, "the node cannot serve the request within timeout=" + timeout.toMillis() + "ms");
    }
    boolean isServed = false;
    try {
      Object result = request.apply(table -> table.withRequestTimeout(remaining));
      isServed = true;
      return result;
    } finally {
      gate.finishRequest(bodyBytes, isServed, startNanos, System.nanoTime());
    }
  }

  static Optional<Duration> findTimeout(HttpCall call) {
    return call.getQueryParameter(TIMEOUT_PARAMETER).map(JsonExchanges::parseTimeout);
  }

  private static Duration parseTimeout(String text) {
    Duration timeout = Units.parseDuration(text);
    checkArgument(
        timeout.compareTo(MIN_TIMEOUT) >= 0 && timeout.compareTo(MAX_TIMEOUT) <= 0,
        "timeout=%s is outside 10ms..30s",
        text);
    return timeout;
  }

  private Object handleBody(HttpCall call, Function<byte[], Object> handler) throws IOException {
    try (Reservation reservation = bodyBudget.new Reservation()) {
      return handler.apply(readBody(call, reservation));
    }
  }

  private static byte[] readBody(HttpCall call, Reservation reservation) throws IOException {
    Optional<Long> declaredBytes = call.getHeader("Content-Length").map(Longs::tryParse);
    if (declaredBytes.isPresent()) {
      int maxBytes = Math.clamp(declaredBytes.get(), 0, MAX_BODY_BYTES);
      reservation.resize(maxBytes, BODY_BUDGET_TIMEOUT);
      return call.readBody(maxBytes);
    }
    byte[] body =
        call.readBody(
            MAX_BODY_BYTES, byteCount -> reservation.growTo(byteCount, BODY_BUDGET_TIMEOUT));
    reservation.endGrowth();
    return body;
  }

  static Map<String, @Nullable Object> newResult(
      String firstName,
      @Nullable Object first,
      @Nullable Integer bucket,
      String lastName,
      @Nullable Long last) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put(firstName, first);
    fields.put("bucket", bucket);
    fields.put(lastName, last);
    return fields;
  }
}
