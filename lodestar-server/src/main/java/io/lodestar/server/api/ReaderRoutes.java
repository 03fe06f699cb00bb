package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.NamedReaderClient;
import io.lodestar.client.internal.stream.PositionVerifier;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves named readers. The controller checks their owners, so edits reach it in the name of the
 * HTTP caller, not through the gateway's client.
 */
final class ReaderRoutes {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final NodeContext node;
  private final JsonExchanges exchanges;
  private final ListingLimiter listings = new ListingLimiter();

  ReaderRoutes(NodeContext node, JsonExchanges exchanges) {
    this.node = node;
    this.exchanges = exchanges;
  }

  void listReaders(HttpCall call, Table table) throws IOException {
    call.checkQueryParameters();
    TableApi.sendValue(
        call,
        Map.of(
            "readers",
            listings.collectListing(
                () ->
                    new NamedReaderClient(getContext(table))
                        .mapLags(ReaderRoutes::describeReader))));
  }

  void commitPosition(HttpCall call, Table table, String readerName) throws IOException {
    exchanges.serveBody(
        call,
        (body, _) -> {
          TablePosition parsed =
              TablePosition.parse(JsonRequestParser.parseStringField(body, "position"));
          checkArgument(!parsed.isEmpty(), "the position has no BUCKET:OFFSET");
          TableContext context = getContext(table);
          TablePosition position =
              context.getClient().await(() -> PositionVerifier.verifyCommit(context, parsed));
          editReader(
              call,
              ReaderRpcs.COMMIT,
              version ->
                  new ReaderRpcs.Commit(
                      TableReference.of(table.getInfo()),
                      readerName,
                      position,
                      position.getEpochs(),
                      version));
          return Map.of("position", position.toString());
        });
  }

  void deleteReader(HttpCall call, Table table, String readerName) throws IOException {
    call.checkQueryParameters();
    editReader(
        call,
        ReaderRpcs.DELETE,
        version ->
            new ReaderRpcs.Deletion(TableReference.of(table.getInfo()), readerName, version));
    TableApi.sendValue(call, Map.of());
  }

  /** Throws unless the caller may commit to the reader. */
  void checkOwner(HttpCall call, Table table, String readerName) {
    ReaderRpcs.checkReaderName(readerName);
    var unused =
        callController(
            call,
            ReaderRpcs.RESUME,
            new ReaderRpcs.Selection(TableReference.of(table.getInfo()), readerName));
  }

  /** Repeats an edit whose outcome is unknown. Its version keeps it from applying twice. */
  private <Q> void editReader(
      HttpCall call, RpcMethod<Q, ReaderRpcs.EditResult> method, LongFunction<Q> newRequest) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    HttpException unknown = null;
    Q request = null;
    for (int attempt = 1; ; attempt++) {
      try {
        if (request == null) {
          request = newRequest.apply(fetchBaseVersion(call));
        }
        if (callController(call, method, request).applied()) {
          return;
        }
        break;
      } catch (HttpException e) {
        if (e.getStatus() != 504
            || attempt == MAX_ATTEMPT_COUNT
            || System.nanoTime() - deadlineNanos >= 0) {
          throw unknown == null ? e : unknown;
        }
        unknown = e;
      }
    }
    // An earlier attempt may have applied before the conflicting edit.
    throw new HttpException(504, "the reader was edited concurrently; repeat the request");
  }

  /** Returns a version that precedes the edits that the client makes after it abandons the call. */
  private long fetchBaseVersion(HttpCall call) {
    long version = callController(call, ReaderRpcs.GET_VERSION, Empty.INSTANCE).version();
    if (call.isAbandoned()) {
      throw new HttpException(
          503, "the request was delayed and the client has closed the connection; repeat it");
    }
    return version;
  }

  private <Q, R> R callController(HttpCall call, RpcMethod<Q, R> method, Q request) {
    var context = new RpcContext(call.getCaller(), TIMEOUT_NANOS);
    try {
      return CompletableFuture.completedFuture(request)
          .thenComposeAsync(
              _ -> node.rpcServer().invoke(method, request, context), node.controlLoop())
          .join();
    } catch (CompletionException e) {
      throw HttpException.from(e);
    }
  }

  private static Map<String, @Nullable Object> describeReader(NamedReaders.ReaderLag reader) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("name", reader.name());
    fields.put("position", reader.position().toString());
    fields.put("lag", reader.countLag());
    fields.put("committed_at", reader.commitTime());
    fields.put("owner", reader.owner());
    return fields;
  }
}
