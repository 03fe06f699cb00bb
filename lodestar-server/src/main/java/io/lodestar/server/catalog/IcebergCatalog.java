package io.lodestar.server.catalog;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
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
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpHandler;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves the read endpoints of the Iceberg REST catalog API. The namespace {@code default} has, for
 * each table NAME, the table {@code NAME_changelog} and the views of {@link ViewName}. The suffix
 * {@code @SEQUENCE} or {@code @SNAPSHOT_ID} gives the changelog as of that commit. Without a
 * position, both are refused while history lags; {@code @tiered} skips that check. The view of a
 * table with transactions ends at a published cut. A caller sees only the tables that it may read.
 */
public final class IcebergCatalog implements HttpHandler {
  public static final String PATH = "/iceberg";

  private static final String NAMESPACE = "default";
  private static final long MAX_SEQUENCE = 999_999_999_999L;
  private static final Pattern TABLE_SYNTAX =
      Pattern.compile(
          "(\\w+)_(changelog|snapshot|bases)(?:@tiered|@(\\d{1,12}|"
              + ViewName.SNAPSHOT_ID_SYNTAX
              + ")(?:@([-0-9a-f]{36}))?)?");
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
      checkIdentifier(path.subList(2, path.size()));
      checkNamespace(path.get(2));
      List<String> rest = path.subList(3, path.size());
      if (rest.isEmpty()) {
        return Map.of("namespace", List.of(NAMESPACE), "properties", Map.of());
      }
      if (rest.size() <= 2 && rest.getFirst().equals("tables")) {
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
    // Without a region, PyIceberg asks Amazon for that of the bucket, whatever the endpoint is.
    String region = node.config().get(Settings.S3_REGION);
    if (!region.isEmpty() || !urls.isEmpty()) {
      defaults.put("client.region", region.isEmpty() ? S3Options.DEFAULT_ENDPOINT_REGION : region);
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
    if (table != null
        && (parts.group(4) == null || parts.group(4).equals(table.uuid().toString()))) {
      checkPinned(table, name, parts);
      TableKind kind = TableKind.valueOf(parts.group(2).toUpperCase(Locale.ROOT));
      String sequence = parts.group(3);
      RangeIndex index =
          readHistory(
              reader ->
                  sequence == null
                      ? reader.openIndex(table)
                      : findCommit(reader, table, Long.parseLong(sequence)));
      if (index == null && parts.group(4) != null) {
        throw newOutdatedViewException(table, "commit " + sequence + " is not stored any more");
      }
      if (index != null) {
        if (!name.contains("@")) {
          checkLag(name, table, index);
        }
        long oldestMillis = getNowMillis() - history.getOptions().planLifetime().toMillis();
        ObjectNode metadata =
            IcebergTables.createMetadata(
                index.getStore(), index.getHead(), kind, getSchema(table, index), oldestMillis);
        // A view's own conditions on the timestamps, under a pinned name, only prune files.
        if (parts.group(4) == null) {
          addUnreliableTimes(metadata, index);
        }
        return createResponse(index, kind, metadata);
      }
    }
    throw new CatalogException(
        404,
        "NoSuchTableException",
        "Table does not exist: " + name + (isView(call, name) ? "; " + describeView(name) : ""));
  }

  private static void addUnreliableTimes(ObjectNode metadata, RangeIndex index) {
    String ranges =
        index.getHead().tiered().uniteUnreliableTimes().ranges().stream()
            .map(range -> range.startMicros() + ".." + range.endMicros())
            .collect(Collectors.joining(","));
    if (!ranges.isEmpty()) {
      metadata.withObjectProperty("properties").put("lodestar.unreliable-times", ranges);
    }
  }

  /** Not a 404, whose message Spark discards. */
  private static CatalogException newOutdatedViewException(TableInfo table, String reason) {
    return CatalogException.newBadRequest(
        "the view of '%s' is outdated: %s; create the DataFrame or query again"
            .formatted(table.name(), reason));
  }

  private static @Nullable RangeIndex findCommit(
      HistoryReader reader, TableInfo table, long sequenceOrId) {
    long firstId = IcebergTables.getSnapshotId(reader.getStore().getTable(table.uuid()), 0);
    long sequence = sequenceOrId >= firstId ? sequenceOrId - firstId : sequenceOrId;
    return sequence <= MAX_SEQUENCE ? reader.findIndex(table, sequence) : null;
  }

  private boolean isView(HttpCall call, String name) {
    ViewName parts = ViewName.parse(name);
    return parts != null && isVisible(call, parts.table());
  }

  private boolean isVisible(HttpCall call, String tableName) {
    return node.metadata().get().findTable(tableName) != null
        && call.getCaller().hasPermission(Permission.READ, tableName);
  }

  /**
   * Bases look like the current rows, but are hours old. Only a view's pinned name reaches them.
   */
  private static void checkPinned(TableInfo table, String name, Matcher parts) {
    if (parts.group(4) == null && !parts.group(2).equals("changelog")) {
      throw new CatalogException(
          404,
          "NoSuchTableException",
          "'%s' does not hold the current rows; %s".formatted(name, describeView(table.name())));
    }
  }

  private static String describeView(String name) {
    return "read the view '%s' with Spark SQL or the Python package lodestar_iceberg"
        .formatted(name);
  }

  private Object loadView(HttpCall call, String name) {
    ViewName parts = ViewName.parse(name);
    TableInfo table = parts == null ? null : findTable(call, parts.table());
    if (parts == null || table == null) {
      throw new CatalogException(404, "NoSuchViewException", "View does not exist: " + name);
    }
    int[] buckets = parts.listBuckets(table.bucketCount());
    List<AsOfPosition> positions =
        parts.listTimes().stream()
            .map(time -> AsOfPosition.resolve(client.get(), table, time))
            .toList();
    Long snapshotId = parts.findSnapshotId();
    RangeIndex index =
        readHistory(
            reader ->
                snapshotId == null
                    ? reader.openIndex(table)
                    : findCommit(reader, table, snapshotId));
    if (index == null) {
      throw CatalogException.newBadRequest(
          "table '%s' has no stored commit with the snapshot id %d"
              .formatted(table.name(), snapshotId));
    }
    if (parts.position() == null) {
      checkLag(table.name(), table, index);
    }
    Long cutId = parts.findCutId();
    if (cutId != null || (parts.position() == null && index.getHead().cutLogId() != null)) {
      return requireNonNull(
          readHistory(reader -> loadCutView(reader, table, index, cutId, buckets)));
    }
    RowsView view =
        positions.isEmpty()
            ? RowsView.ofTieredRows(index)
            : AsOfPosition.createView(index, positions);
    return createResponse(
        index, TableKind.CHANGELOG, createViewMetadata(table, index, view, buckets));
  }

  private Object loadCutView(
      HistoryReader reader,
      TableInfo table,
      RangeIndex index,
      @Nullable Long cutId,
      int[] buckets) {
    CutPosition cut = CutPosition.resolve(reader, node.metadata().get().clusterId(), index, cutId);
    if (cutId == null) {
      cut.checkLag(
          LagCheck.computeCutoffMicros(
              node.config().get(Settings.TIERING_INTERVAL), node.clock().readTime().micros()));
    }
    ObjectNode metadata = createViewMetadata(table, cut.index(), cut.createView(), buckets);
    metadata
        .withObjectProperty("properties")
        .put(CutPosition.ID_PROPERTY, Long.toString(cut.cutId()));
    return createResponse(cut.index(), TableKind.CHANGELOG, metadata);
  }

  private ObjectNode createViewMetadata(
      TableInfo table, RangeIndex index, RowsView view, int[] buckets) {
    return view.selectBuckets(buckets)
        .createMetadata(table.withSchema(getSchema(table, index)), NAMESPACE, getNowMillis());
  }

  private void checkLag(String name, TableInfo table, RangeIndex index) {
    try {
      TableContext context = getContext(client.get().reopenTable(table.name(), table.uuid()));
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
              .formatted(name, e.getMessage(), name + "@" + ViewName.TIERED));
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
    if (!isVisible(call, name)) {
      return null;
    }
    try {
      // This node may not have learned that the name now refers to another table.
      return client.get().openTable(name).getInfo();
    } catch (LodestarException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw CatalogException.newUnavailable(e.getMessage());
    }
  }

  private <T> @Nullable T readHistory(Function<HistoryReader, @Nullable T> opener) {
    try {
      return opener.apply(history.getReader());
    } catch (CatalogException e) {
      throw e;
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

  /**
   * Iceberg also tries {@code default.history} as a metadata table of {@code default} in the empty
   * namespace, whose segment the path lacks. It tries the next meaning only after these errors.
   */
  private static void checkIdentifier(List<String> path) {
    if (path.size() < 2 || path.getFirst().equals(NAMESPACE)) {
      return;
    }
    String kind = Map.of("tables", "Table", "views", "View").get(path.get(path.size() - 2));
    if (kind != null) {
      throw new CatalogException(
          404,
          "NoSuch" + kind + "Exception",
          "%s does not exist: %s; the only namespace is '%s'"
              .formatted(kind, path.getLast(), NAMESPACE));
    }
  }

  private static void checkNamespace(String namespace) {
    if (!namespace.equals(NAMESPACE)) {
      throw new CatalogException(
          404, "NoSuchNamespaceException", "Namespace does not exist: " + namespace);
    }
  }
}
