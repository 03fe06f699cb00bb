package io.lodestar.server.api;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Table;
import io.lodestar.client.internal.query.Positions;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.NamedReaderClient;
import io.lodestar.client.internal.stream.PositionVerifier;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.json.JsonRequestParser;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves named readers. The controller checks their owners, so edits reach it in the name of the
 * HTTP caller, not through the gateway's client.
 */
final class ReaderRoutes {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final String GENERATION = "generation";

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
          TablePosition position = verifyPosition(table, parsed);
          editReader(
              call,
              ReaderRpcs.COMMIT,
              new ReaderRpcs.Commit(
                  TableReference.of(table.getInfo()),
                  readerName,
                  position.getGeneration(),
                  NamedReaderClient.toOffsets(position),
                  /* onBehalfOf= */ null));
          return Map.of("position", position.toString());
        });
  }

  void fenceReader(HttpCall call, Table table, String readerName) throws IOException {
    call.checkQueryParameters(GENERATION);
    TableApi.sendValue(call, startGeneration(call, table, readerName, ReaderRpcs.Offsets.NONE));
  }

  void resetReader(HttpCall call, Table table, String readerName) throws IOException {
    exchanges.serveBody(
        call,
        (body, _) -> {
          TablePosition start =
              Positions.findStart(table, JsonRequestParser.parseStringField(body, "position"));
          return startGeneration(
              call, table, readerName, NamedReaderClient.toOffsets(verifyPosition(table, start)));
        },
        GENERATION);
  }

  void deleteReader(HttpCall call, Table table, String readerName) throws IOException {
    call.checkQueryParameters(GENERATION);
    editReader(
        call,
        ReaderRpcs.DELETE,
        new ReaderRpcs.Deletion(
            TableReference.of(table.getInfo()), readerName, parseGeneration(call)));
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

  private Map<String, Object> startGeneration(
      HttpCall call, Table table, String readerName, ReaderRpcs.Offsets offsets) {
    var reset =
        new ReaderRpcs.Reset(
            TableReference.of(table.getInfo()),
            readerName,
            parseGeneration(call),
            UUID.randomUUID(),
            offsets,
            /* onBehalfOf= */ null);
    TablePosition position =
        new NamedReaderClient(getContext(table))
            .toPosition(editReader(call, ReaderRpcs.RESET, reset));
    return Map.of("position", position.toString(), GENERATION, position.getGeneration());
  }

  private static TablePosition verifyPosition(Table table, TablePosition position) {
    TableContext context = getContext(table);
    return context.getClient().await(() -> PositionVerifier.verifyCommit(context, position));
  }

  /** The client names the generation, so a request that arrives late cannot end a newer one. */
  private static long parseGeneration(HttpCall call) {
    String text = call.getQueryParameter(GENERATION).orElse("0");
    Long generation = Longs.tryParse(text);
    checkArgument(generation != null, "generation=%s is invalid; expected a number", text);
    return generation;
  }

  /** Repeats an edit whose outcome is unknown. No edit applies twice. */
  @CanIgnoreReturnValue
  private <Q, R> R editReader(HttpCall call, RpcMethod<Q, R> method, Q request) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    HttpException unknown = null;
    for (int attempt = 1; ; attempt++) {
      try {
        return callController(call, method, request);
      } catch (HttpException e) {
        if (e.getStatus() != 504
            || attempt == MAX_ATTEMPT_COUNT
            || System.nanoTime() - deadlineNanos >= 0) {
          throw unknown == null ? e : unknown;
        }
        unknown = e;
      }
    }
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
    fields.put(GENERATION, reader.position().getGeneration());
    fields.put("lag", reader.countLag());
    fields.put("committed_at", reader.commitTime());
    fields.put("owner", reader.owner());
    return fields;
  }
}
