package io.lodestar.server.api;

import static io.lodestar.server.http.HandlerWaits.await;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.io.Resources;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.core.admin.ErasureStatus;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.security.Permission;
import io.lodestar.server.api.TableCache.NamedTable;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpEndpoint;
import io.lodestar.server.http.HttpException;
import io.lodestar.server.http.HttpHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Routes the requests that {@code openapi.yaml} describes. The gateway's client holds the node's
 * credentials, so each route checks the caller's permission before it touches a table.
 */
public final class TableApi {
  private interface Route<T> {
    void serve(HttpCall call, T table) throws IOException;
  }

  static final String PRIORITY_PARAMETER = "priority";

  private final Supplier<Lodestar> client;
  private final TableCache tables;
  private final TableCache lowPriorityTables;
  private final ListingLimiter listings = new ListingLimiter();
  private final JsonExchanges exchanges;
  private final HttpQuotas quotas;
  private final RowRoutes rows;
  private final WriteRoutes writes;
  private final TransactionRoutes transactions;
  private final ReaderRoutes readers;
  private final QueryRoutes queries;

  private TableApi(
      NodeContext node, Supplier<Lodestar> client, Supplier<Lodestar> lowPriorityClient) {
    long heapBytes = node.config().getMachine().heapBytes();
    exchanges = new JsonExchanges(node.memory());
    quotas = new HttpQuotas(node.quotas());
    rows = new RowRoutes(exchanges, quotas);
    writes = new WriteRoutes(exchanges, quotas);
    transactions = new TransactionRoutes(exchanges, quotas);
    readers = new ReaderRoutes(node, exchanges);
    queries =
        new QueryRoutes(
            heapBytes,
            node.memory(),
            () -> node.metadata().get(),
            readers,
            node.config().get(Settings.HTTP_STREAM_DURATION));
    this.client = client;
    tables = new TableCache(() -> node.metadata().get(), client);
    lowPriorityTables = new TableCache(() -> node.metadata().get(), lowPriorityClient);
  }

  public static void addHandlers(
      HttpEndpoint http,
      NodeContext node,
      Supplier<Lodestar> client,
      Supplier<Lodestar> lowPriorityClient) {
    var api = new TableApi(node, client, lowPriorityClient);
    http.addHandler("/v1/tables", convertFailures(api::handle));
    http.addHandler("/v1/transactions", convertFailures(api::commitTransaction));
    http.addHandler("/v1/cut", convertFailures(api::findCut));
    http.addInlineHandler("/v1/tables", "/lookup", api::lookUpInline);
    http.addAnonymousHandler(
        "/v1/openapi.yaml",
        call -> {
          call.checkMethod("GET", "HEAD");
          call.sendBytes(
              200,
              "application/yaml",
              Resources.toByteArray(Resources.getResource(TableApi.class, "openapi.yaml")));
        });
  }

  static void sendValue(HttpCall call, Object value) throws IOException {
    call.sendBody(200, "application/json", output -> writeValue(output, value));
  }

  static void writeValue(OutputStream output, Object value) throws IOException {
    try (JsonGenerator generator = JsonValues.newGenerator(output)) {
      JsonValues.write(generator, value);
      generator.writeRaw('\n');
    }
  }

  private CompletableFuture<byte[]> lookUpInline(HttpCall call, byte[] body) {
    List<String> path = call.getPathSegments();
    call.checkPermission(Permission.READ, path.getFirst());
    call.checkQueryParameters(JsonExchanges.TIMEOUT_PARAMETER);
    Table table = path.size() == 2 ? tables.findOpenTable(path.getFirst()) : null;
    if (table == null || !quotas.isLookupUnlimited(call)) {
      throw new HttpException(404, "the path names no open table, or the caller has a quota");
    }
    return InlineLookup.lookUpRow(
        call, JsonExchanges.findTimeout(call).map(table::withRequestTimeout).orElse(table), body);
  }

  private static HttpHandler convertFailures(HttpHandler handler) {
    return call -> {
      try {
        handler.handle(call);
      } catch (LodestarException e) {
        throw new HttpException(getStatus(e.getCode()), e.getMessage());
      }
    };
  }

  private void commitTransaction(HttpCall call) throws IOException {
    checkResource(call, "POST");
    transactions.commitTransaction(call, selectTables(call));
  }

  private void findCut(HttpCall call) throws IOException {
    checkResource(call, "GET");
    TransactionRoutes.findCut(call, client.get());
  }

  private static void checkResource(HttpCall call, String method) {
    if (!call.getPathSegments().isEmpty()) {
      throw new HttpException(404, "this resource has no paths below it");
    }
    call.checkMethod(method);
  }

  private void handle(HttpCall call) throws IOException {
    List<String> path = call.getPathSegments();
    if (path.isEmpty()) {
      call.checkMethod("GET");
      call.checkQueryParameters();
      sendValue(
          call,
          Map.of(
              "tables",
              listings.collectListing(client.get().getAdmin()::listTables).stream()
                  .filter(table -> call.getCaller().canDescribe(table.name()))
                  .map(TableApi::describeTable)
                  .toList()));
    } else if (path.size() == 3 && path.get(1).equals("readers")) {
      routeReaderRequest(call, path.getFirst(), path.getLast());
    } else if (path.size() == 4 && path.get(1).equals("readers")) {
      routeReaderAction(call, path.getFirst(), path.get(2), path.getLast());
    } else {
      routeTableRequest(call, path.getFirst(), String.join("/", path.subList(1, path.size())));
    }
  }

  private void routeTableRequest(HttpCall call, String name, String action) throws IOException {
    switch (action) {
      case "" ->
          serve(
              call,
              "GET",
              call.getCaller().canDescribe(name) ? Permission.AUTHENTICATED : Permission.READ,
              name,
              (_, table) -> {
                call.checkQueryParameters();
                sendValue(call, describeTable(table.refreshInfo()));
              });
      case "alter" -> alterTable(call, name);
      case "erasure-status" -> sendErasureStatus(call, name);
      case "write" -> servePost(call, Permission.WRITE, name, writes::write);
      case "multi-write" -> servePost(call, Permission.WRITE, name, writes::writeMany);
      case "lookup" -> servePost(call, Permission.READ, name, rows::lookUp);
      case "multi-get" -> servePost(call, Permission.READ, name, rows::lookUpMany);
      case "scan-bucket-key" -> servePost(call, Permission.READ, name, rows::scanBucketKey);
      case "buckets" -> servePost(call, Permission.READ, name, rows::findBuckets);
      case "scan" -> serve(call, "GET", Permission.READ, name, queries::scan);
      case "changes" -> serve(call, "GET", Permission.READ, name, queries::readChanges);
      case "readers" -> serve(call, "GET", Permission.READ, name, readers::listReaders);
      default ->
          throw new HttpException(
              404,
              "unknown action '"
                  + action
                  + "'; expected alter, erasure-status, write, multi-write, lookup, multi-get, scan-bucket-key, buckets, scan, changes or readers");
    }
  }

  private void alterTable(HttpCall call, String name) throws IOException {
    call.checkMethod("POST");
    call.checkPermission(Permission.ADMIN, name);
    exchanges.serveBody(
        call,
        (body, _) ->
            describeTable(await(AlterRequest.applyRequest(client.get().getAdmin(), name, body))));
  }

  private void sendErasureStatus(HttpCall call, String name) throws IOException {
    call.checkMethod("GET");
    call.checkPermission(Permission.ADMIN, name);
    call.checkQueryParameters();
    ErasureStatus status = await(client.get().getAdmin().getErasureStatusAsync(name));
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("erased_before", status.erasedBefore());
    fields.put("deadline", status.deadline());
    fields.put("meets_deadline", status.meetsDeadline());
    fields.put("obstacles", status.obstacles());
    fields.put("exclusions", status.exclusions());
    sendValue(call, fields);
  }

  private void routeReaderRequest(HttpCall call, String name, String readerName)
      throws IOException {
    call.checkMethod("PUT", "DELETE");
    if (call.getMethod().equals("PUT")) {
      serve(
          call,
          "PUT",
          Permission.READ,
          name,
          (_, table) -> readers.commitPosition(call, table, readerName));
    } else {
      serve(
          call,
          "DELETE",
          Permission.ADMIN,
          name,
          (_, table) -> readers.deleteReader(call, table, readerName));
    }
  }

  private void routeReaderAction(HttpCall call, String name, String readerName, String action)
      throws IOException {
    Route<Table> route =
        switch (action) {
          case "fence" -> (_, table) -> readers.fenceReader(call, table, readerName);
          case "reset" -> (_, table) -> readers.resetReader(call, table, readerName);
          default ->
              throw new HttpException(
                  404, "unknown action '" + action + "'; expected fence or reset");
        };
    serve(call, "POST", Permission.READ, name, route);
  }

  private void serve(
      HttpCall call, String method, Permission permission, String name, Route<Table> route)
      throws IOException {
    call.checkMethod(method);
    call.checkPermission(permission, name);
    route.serve(call, await(client.get().openTableAsync(name)));
  }

  private void servePost(HttpCall call, Permission permission, String name, Route<NamedTable> route)
      throws IOException {
    call.checkMethod("POST");
    call.checkPermission(permission, name);
    route.serve(call, selectTables(call).resolveName(name));
  }

  private TableCache selectTables(HttpCall call) {
    Priority priority =
        call.getQueryParameter(PRIORITY_PARAMETER).map(Priority::parse).orElse(Priority.NORMAL);
    return quotas.limitPriority(call, priority) == Priority.LOW ? lowPriorityTables : tables;
  }

  private static Map<String, Object> describeTable(TableInfo table) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", table.name());
    fields.put("buckets", table.bucketCount());
    fields.put("replicas", table.replicaCount());
    fields.put("primary_key", table.schema().getPrimaryKey());
    fields.put("bucket_key", table.schema().getBucketKey());
    fields.put("columns", table.schema().getColumns());
    fields.put("options", table.options());
    fields.put("uuid", table.uuid());
    return fields;
  }

  private static int getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> 400;
      case PERMISSION_DENIED -> 403;
      case NOT_FOUND -> 404;
      case ALREADY_EXISTS, FAILED_PRECONDITION -> 409;
      case INTERNAL -> 500;
      case UNAVAILABLE -> 503;
      case OUTCOME_UNKNOWN -> 504;
    };
  }
}
