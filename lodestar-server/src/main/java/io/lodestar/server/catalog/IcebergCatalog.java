package io.lodestar.server.catalog;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.routing.TableContext;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Permission;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.S3Options;
import io.lodestar.history.iceberg.IcebergTables;
import io.lodestar.history.iceberg.RowsView;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.server.config.Settings;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpHandler;
import io.lodestar.server.node.NodeContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the read endpoints of the Iceberg REST catalog API. The namespace {@code default} has, for
 * each table NAME, the tables {@code NAME_changelog} and {@code NAME_snapshot} and the view {@code
 * NAME}. The suffix {@code @SEQUENCE} gives a table as of that commit, and {@code @TIME} the view
 * as of that time. Without a suffix, both are refused while history lags; {@code @tiered} skips
 * that check. A caller sees only the tables that it may read.
 */
public final class IcebergCatalog implements HttpHandler {
  public static final String PATH = "/iceberg";

  private static final String NAMESPACE = "default";
  private static final String TIERED_SUFFIX = "@tiered";
  private static final Pattern TABLE_SYNTAX =
      Pattern.compile(
          "(\\w+)_(changelog|snapshot|bases)(?:@tiered|@(\\d{1,12})(?:@([-0-9a-f]{36}))?)?");
  private static final Pattern VIEW_SYNTAX = Pattern.compile("(\\w+)(?:@([^@]+))?");
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "GET /v1/{prefix}/namespaces/{namespace}/views",
          "GET /v1/{prefix}/namespaces/{namespace}/views/{view}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/views/{view}");

  private final NodeContext node;
  private final HistoryService history;
  private final Supplier<Lodestar> client;

  public IcebergCatalog(NodeContext node, HistoryService history, Supplier<Lodestar> client) {
    this.client = client;
    this.node = node;
    this.history = history;
  }

  @Override
  public void handle(HttpCall call) throws IOException {
    try {
      if (!call.getMethod().equals("GET") && !call.getMethod().equals("HEAD")) {
        throw new CatalogException(403, "ForbiddenException", "the catalog is read-only");
      }
      Object response = routeCall(call);
      call.sendJson(call.getMethod().equals("HEAD") ? 204 : 200, response);
    } catch (CatalogException e) {
      var error =
          Map.of(
              "code",
              e.getStatus(),
              "type",
              e.getType(),
              "message",
              String.valueOf(e.getMessage()));
      call.sendJson(e.getStatus(), Map.of("error", error));
    }
  }

  private Object routeCall(HttpCall call) {
    List<String> path = call.getPathSegments();
    if (path.equals(List.of("v1", "config"))) {
      return Map.of("defaults", createDefaults(), "overrides", Map.of(), "endpoints", ENDPOINTS);
    }
    if (path.equals(List.of("v1", "namespaces"))) {
      Optional<String> parent = call.getQueryParameter("parent").filter(name -> !name.isEmpty());
      parent.ifPresent(IcebergCatalog::checkNamespace);
      return Map.of("namespaces", parent.isPresent() ? List.of() : List.of(List.of(NAMESPACE)));
    }
    if (path.size() >= 3 && path.subList(0, 2).equals(List.of("v1", "namespaces"))) {
      checkNamespace(path.get(2));
      List<String> rest = path.subList(3, path.size());
      if (rest.isEmpty()) {
        return Map.of("namespace", List.of(NAMESPACE), "properties", Map.of());
      }
      if (rest.size() <= 2 && rest.getFirst().equals("tables")) {
        // Listed, the table of bases would be mistaken for the current rows.
        return rest.size() == 1
            ? listIdentifiers(call, TableKind.CHANGELOG.getSuffix())
            : loadTable(call, rest.getLast());
      }
      if (rest.size() <= 2 && rest.getFirst().equals("views")) {
        return rest.size() == 1 ? listIdentifiers(call, "") : loadView(call, rest.getLast());
      }
    }
    throw new CatalogException(404, "NotFoundException", "unknown path /" + String.join("/", path));
  }

  /** Tells readers where the S3 service is. They bring their own credentials. */
  private Map<String, String> createDefaults() {
    Map<String, String> defaults = new TreeMap<>();
    List<String> urls = S3Options.splitUrls(node.config().get(Settings.S3_ENDPOINT));
    if (!urls.isEmpty()) {
      // Iceberg takes one endpoint.
      defaults.put("s3.endpoint", urls.get(node.self().id() % urls.size()));
      defaults.put("s3.path-style-access", "true");
    }
    return defaults;
  }

  private Object listIdentifiers(HttpCall call, String suffix) {
    List<Object> identifiers = new ArrayList<>();
    for (TableInfo table : node.metadata().get().listLiveTables()) {
      String name = table.name();
      if (call.getCaller().hasPermission(Permission.READ, name)) {
        identifiers.add(Map.of("namespace", List.of(NAMESPACE), "name", name + suffix));
      }
    }
    return Map.of("identifiers", identifiers);
  }

  private Object loadTable(HttpCall call, String name) {
    Matcher parts = TABLE_SYNTAX.matcher(name);
    TableInfo table = parts.matches() ? findTable(call, parts.group(1)) : null;
    if (table != null && matchesUuid(parts, table)) {
      TableKind kind = TableKind.valueOf(parts.group(2).toUpperCase(Locale.ROOT));
      String sequence = parts.group(3);
      RangeIndex index =
          readHistory(
              reader ->
                  sequence == null
                      ? reader.openIndex(table)
                      : reader.findIndex(table, Long.parseLong(sequence)));
      if (index != null) {
        if (kind == TableKind.CHANGELOG) {
          checkLag(name, table, index);
        }
        long oldestMillis = getNowMillis() - history.getOptions().planLifetime().toMillis();
        return createResponse(
            index,
            kind,
            IcebergTables.createMetadata(
                index.getStore(), index.getHead(), kind, getSchema(table, index), oldestMillis));
      }
    }
    throw new CatalogException(404, "NoSuchTableException", "Table does not exist: " + name);
  }

  /** The table of all bases has a row once per base, so only a view's pinned name reaches it. */
  private static boolean matchesUuid(Matcher parts, TableInfo table) {
    String uuid = parts.group(4);
    return uuid == null ? !parts.group(2).equals("bases") : uuid.equals(table.uuid().toString());
  }

  private Object loadView(HttpCall call, String name) {
    Matcher parts = VIEW_SYNTAX.matcher(name);
    TableInfo table = parts.matches() ? findTable(call, parts.group(1)) : null;
    if (table == null) {
      throw new CatalogException(404, "NoSuchViewException", "View does not exist: " + name);
    }
    AsOfPosition position =
        parts.group(2) == null || name.endsWith(TIERED_SUFFIX)
            ? null
            : AsOfPosition.resolve(client.get(), table, parts.group(2));
    RangeIndex index = requireNonNull(readHistory(reader -> reader.openIndex(table)));
    checkLag(name, table, index);
    RowsView view = position == null ? RowsView.ofTieredRows(index) : position.createView(index);
    return createResponse(
        index,
        TableKind.CHANGELOG,
        view.createMetadata(table.withSchema(getSchema(table, index)), NAMESPACE, getNowMillis()));
  }

  private void checkLag(String name, TableInfo table, RangeIndex index) {
    if (name.contains("@")) {
      return;
    }
    try {
      TableContext context = client.get().openTable(table.name()).getContext();
      if (!context.getInfo().uuid().equals(table.uuid())) {
        throw CatalogException.newUnavailable("table " + table.uuid() + " was dropped");
      }
      context
          .getClient()
          .await(
              () ->
                  LagCheck.verifyLag(
                      context,
                      index.getHead().tiered(),
                      node.config().get(Settings.TIERING_INTERVAL),
                      node.clock().readTime().micros()));
    } catch (LodestarException e) {
      throw CatalogException.newUnavailable(
          "'%s' may be stale: %s; '%s' has what is tiered"
              .formatted(name, e.getMessage(), name + TIERED_SUFFIX));
    }
  }

  /** The location only identifies the version: readers take the metadata from the response. */
  private static Object createResponse(RangeIndex index, TableKind kind, JsonNode metadata) {
    String file =
        Objects.requireNonNullElse(kind.getState(index.getHead()).metadataFile(), "metadata/empty");
    return Map.of(
        "metadata-location",
        index.getStore().getLocation(file),
        "metadata",
        metadata,
        "config",
        Map.of());
  }

  private @Nullable TableInfo findTable(HttpCall call, String name) {
    if (node.metadata().get().findTable(name) == null
        || !call.getCaller().hasPermission(Permission.READ, name)) {
      return null;
    }
    try {
      // This node may not have heard that the name now refers to another table.
      return client.get().openTable(name).getInfo();
    } catch (LodestarException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw CatalogException.newUnavailable(e.getMessage());
    }
  }

  private @Nullable RangeIndex readHistory(Function<HistoryReader, @Nullable RangeIndex> opener) {
    try {
      return opener.apply(history.getReader());
    } catch (RuntimeException e) {
      throw CatalogException.newUnavailable("cannot read the blob store: " + e.getMessage());
    }
  }

  /** Either this node's metadata or the head can be the first to have an added column. */
  private static Schema getSchema(TableInfo table, RangeIndex index) {
    Schema committed = index.getHead().table().schema();
    return committed.getColumnCount() > table.schema().getColumnCount()
        ? committed
        : table.schema();
  }

  private long getNowMillis() {
    return node.clock().readTime().micros() / 1000;
  }

  private static void checkNamespace(String namespace) {
    if (!namespace.equals(NAMESPACE)) {
      throw new CatalogException(
          404, "NoSuchNamespaceException", "Namespace does not exist: " + namespace);
    }
  }
}
