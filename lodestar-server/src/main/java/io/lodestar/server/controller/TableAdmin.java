package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MinClientVersionOption;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.ErasureOption;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.schema.TtlOptions;
import io.lodestar.server.placement.TablePlanner;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, changes and drops tables on the controller's leader. */
final class TableAdmin {
  static final int MAX_TABLE_COUNT = 10_000;
  static final int MAX_TOTAL_BUCKET_COUNT = 500_000;
  static final int MAX_REPLICA_COUNT = 7;

  private static final Logger LOG = LoggerFactory.getLogger(TableAdmin.class);

  /** The catalog and SQL derive these names from each table's. */
  private static final List<String> RESERVED_SUFFIXES = List.of("_changelog", "_snapshot");

  private final Leadership leadership;
  private final Collection<ControllerModule> modules;
  private final Map<String, Consumer<String>> optionValidators = new TreeMap<>();

  TableAdmin(Leadership leadership, Collection<ControllerModule> modules) {
    this.leadership = leadership;
    this.modules = modules;
    optionValidators.put(
        MinClientVersionOption.NAME,
        value -> {
          var _ = MinClientVersionOption.parseVersion(value);
        });
    optionValidators.put(TtlOptions.TTL, TtlOptions::parseMillis);
    optionValidators.put(TtlOptions.RATE, TtlOptions::parseRate);
    modules.forEach(module -> optionValidators.putAll(module.getTableOptions()));
  }

  AdminRpcs.Generation getGeneration(AdminRpcs.GetGeneration request) {
    ChangeTimes.Baseline baseline = leadership.getBaseline(request.elapsedNanos());
    return leadership.getMetadata().tables().values().stream()
        .filter(TableMetadata::holdsName)
        .map(TableMetadata::info)
        .filter(table -> table.name().equals(request.table()))
        .map(
            table ->
                new AdminRpcs.Generation(
                    baseline.version(),
                    table.uuid(),
                    table.id() > baseline.lastTableId(),
                    RetentionOption.getMicros(table)))
        .findAny()
        .orElseGet(() -> new AdminRpcs.Generation(baseline.version(), null));
  }

  CompletableFuture<TableInfo> createTable(AdminRpcs.CreateTable request) {
    checkArgument(request.schema() != null, "the request has no schema");
    var creation =
        new AdminRequest(
            request.requestId(),
            ChangeVersions.getNameSubject(request.table()),
            request.baseVersion());
    Map<String, String> options = mergeOptions(Map.of(), checkOptions(request.options()));
    // A replica on a node that is down would start without redundancy.
    return leadership
        .probeNodes()
        .thenCompose(
            runningNodes ->
                editTable(
                    "Created",
                    creation,
                    editor -> addTable(editor, request, options, runningNodes)));
  }

  /** See {@link ControllerContext#checkCreatable}. */
  CompletableFuture<Empty> checkCreatable(AdminRpcs.CreateTable request) {
    Map<String, String> options = mergeOptions(Map.of(), checkOptions(request.options()));
    return leadership.checkTableEdit(
        editor -> addTable(editor, request, options, editor.getBase().nodes().keySet()));
  }

  /** Marks the table as dropped. {@link TableDropper} does the rest. */
  CompletableFuture<TableInfo> dropTable(AdminRpcs.DropTable request, long nowMicros) {
    if (!request.purge()) {
      modules.forEach(ControllerModule::checkRetentionCapacity);
    }
    return editTable(
        "Dropping",
        new AdminRequest(
            request.requestId(),
            ChangeVersions.getNameSubject(request.table()),
            AdminRequest.ANY_VERSION),
        editor -> {
          TableInfo table =
              getTable(editor, request.table(), request.tableUuid(), TableMetadata::holdsName);
          editor.markDropped(table.id(), nowMicros, request.purge());
          return table;
        });
  }

  /** See {@link ControllerContext#purgeReplicas}. */
  CompletableFuture<Empty> purgeReplicas(String name, UUID uuid) {
    return leadership.editMetadata(
        editor -> {
          for (TableMetadata table : editor.getBase().tables().values()) {
            TableDrop drop = table.drop();
            if (drop != null
                && table.info().uuid().equals(uuid)
                && table.info().name().equals(name)) {
              editor.markDropped(table.info().id(), drop.timeMicros(), /* purge= */ true);
            }
          }
        });
  }

  CompletableFuture<TableInfo> alterColumns(AdminRpcs.AlterColumns request) {
    checkArgument(request.change() != null, "the request has no change");
    checkArgument(
        !(request.change() instanceof SchemaChange.SetTtl
            || request.change() instanceof SchemaChange.TableRenamed),
        "'%s' changes no column; set the option ttl, or rename the table",
        request.change());
    boolean isAddition = request.change() instanceof SchemaChange.AddColumn;
    boolean isSchemaKnown =
        !isAddition
            && leadership.getMetadata().listLiveTables().stream()
                .anyMatch(
                    table ->
                        table.uuid().equals(request.tableUuid())
                            && table.schema().getId() == request.knownSchemaId());
    return updateTable(
        new AdminRequest(
            request.requestId(),
            ChangeVersions.getColumnsSubject(request.tableUuid()),
            isAddition || isSchemaKnown ? AdminRequest.ANY_VERSION : request.baseVersion()),
        editor -> getLiveTable(editor, request.table(), request.tableUuid()),
        table -> {
          // An earlier edit may have been queued.
          if (isSchemaKnown && table.schema().getId() != request.knownSchemaId()) {
            throw new RpcException(
                RpcError.FAILED_PRECONDITION,
                "another call has changed the columns of table '%s' since this call began"
                    .formatted(table.name()));
          }
          return table.withSchema(table.schema().withChanges(List.of(request.change())));
        });
  }

  CompletableFuture<TableInfo> renameTable(AdminRpcs.RenameTable request) {
    String newName = request.newName();
    return editTable(
        "Renamed '" + request.table() + "' to",
        new AdminRequest(
            request.requestId(), ChangeVersions.getNameSubject(newName), request.baseVersion()),
        editor -> {
          TableInfo table = getLiveTable(editor, request.table(), request.tableUuid());
          checkArgument(!newName.equals(table.name()), "table '%s' has that name already", newName);
          TableInfo renamed =
              table
                  .withName(newName)
                  .withReusesName(table.reusesName() || wasNameUsed(newName))
                  .withSchema(table.schema().withChanges(List.of(new SchemaChange.TableRenamed())));
          checkName(editor.getBase(), renamed);
          editor.updateTable(renamed);
          return renamed;
        });
  }

  private boolean wasNameUsed(String name) {
    return modules.stream().anyMatch(module -> module.wasTableDropped(name));
  }

  /** Adds the columns that history or a bucket's log holds, and that a forced recovery forgot. */
  CompletableFuture<TableInfo> restoreColumns(UUID requestId, TableInfo stored) {
    TableMetadata known = leadership.getMetadata().tables().get(stored.id());
    TableInfo current = known == null ? stored : known.info();
    return lacksColumns(current, stored)
        ? updateTable(
            new AdminRequest(requestId),
            editor -> getTable(editor, current.name(), stored.uuid(), _ -> true),
            table -> lacksColumns(table, stored) ? table.withSchema(stored.schema()) : table)
        : CompletableFuture.completedFuture(current);
  }

  private static boolean lacksColumns(TableInfo table, TableInfo stored) {
    return table.uuid().equals(stored.uuid())
        && !table.schema().conflictsWith(stored.schema())
        && table.schema().getColumnCount() < stored.schema().getColumnCount();
  }

  CompletableFuture<TableInfo> setOptions(AdminRpcs.SetTableOptions request) {
    checkArgument(
        request.options() == null || !request.options().containsKey(TableInfo.RESTORED_OPTION),
        "table option '%s' cannot be changed",
        TableInfo.RESTORED_OPTION);
    Map<String, String> changes =
        request.options() == null ? new TreeMap<>() : new TreeMap<>(request.options());
    Integer replicaCount =
        changes.containsKey(TableInfo.REPLICAS_OPTION)
            ? parseReplicaCount(changes.remove(TableInfo.REPLICAS_OPTION))
            : null;
    checkOptions(changes);
    return updateTable(
        new AdminRequest(
            request.requestId(),
            ChangeVersions.getOptionsSubject(request.tableUuid()),
            request.baseVersion()),
        editor -> {
          TableInfo table = getLiveTable(editor, request.table(), request.tableUuid());
          if (replicaCount != null && replicaCount > table.replicaCount()) {
            checkGrowth(editor.getBase(), table, replicaCount);
          }
          return replicaCount == null ? table : table.withReplicaCount(replicaCount);
        },
        table -> {
          Map<String, String> options = mergeOptions(table.options(), changes);
          return table
              .withSchema(TtlOptions.applyTtl(table.schema(), options.get(TtlOptions.TTL)))
              .withOptions(options);
        });
  }

  private static int parseReplicaCount(@Nullable String text) {
    Integer count = text == null ? null : Ints.tryParse(text);
    checkArgument(
        count != null && count >= 1 && count <= MAX_REPLICA_COUNT,
        "invalid replicas='%s'; expected an integer from 1 to %s",
        text,
        MAX_REPLICA_COUNT);
    return count;
  }

  /** Checks that the active nodes can hold {@code replicaCount} replicas of each bucket. */
  private void checkGrowth(ClusterMetadata metadata, TableInfo table, int replicaCount) {
    Multiset<Integer> replicaCounts = countReplicas(metadata);
    int nodeCount = 0;
    long freeCount = 0;
    for (NodeMetadata node : metadata.getMembers()) {
      int nodeId = node.info().id();
      if (node.state() == NodeState.ACTIVE) {
        ControllerRpcs.NodeReport report = leadership.getTracker().findReport(nodeId);
        nodeCount++;
        freeCount +=
            report == null
                ? table.bucketCount()
                : Math.max(0, report.maxReplicaCount() - replicaCounts.count(nodeId));
      }
    }
    if (nodeCount < replicaCount) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "replicas=%d needs as many active storage nodes, but the cluster has %d"
              .formatted(replicaCount, nodeCount));
    }
    long addedCount = (long) (replicaCount - table.replicaCount()) * table.bucketCount();
    if (addedCount > freeCount) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "replicas=%d adds %d replicas, but the nodes' heaps allow %d more; use more nodes or a larger heap"
              .formatted(replicaCount, addedCount, freeCount));
    }
  }

  private static Multiset<Integer> countReplicas(ClusterMetadata metadata) {
    Multiset<Integer> replicaCounts = TreeMultiset.create();
    for (TableMetadata table : metadata.tables().values()) {
      table.buckets().forEach(placement -> replicaCounts.addAll(placement.replicas()));
    }
    return replicaCounts;
  }

  private CompletableFuture<TableInfo> updateTable(
      AdminRequest request,
      Function<MetadataEditor, TableInfo> selector,
      UnaryOperator<TableInfo> update) {
    return editTable(
        "Changed",
        request,
        editor -> {
          TableInfo table = update.apply(selector.apply(editor));
          MinClientVersionOption.checkChange(editor.getBase(), table);
          ErasureOption.checkRatio(table);
          editor.updateTable(table);
          return table;
        });
  }

  private CompletableFuture<TableInfo> editTable(
      String action, AdminRequest request, Function<MetadataEditor, TableInfo> edit) {

    return leadership
        .editTable(request, edit)
        .thenCompose(
            table -> {
              LOG.info(
                  "{} table '{}' (id {}): {}", action, table.name(), table.id(), table.schema());
              return leadership.waitForPropagation().thenApply(_ -> table);
            });
  }

  @CanIgnoreReturnValue
  private TableInfo addTable(
      MetadataEditor editor,
      AdminRpcs.CreateTable request,
      Map<String, String> options,
      Set<Integer> runningNodes) {
    ClusterMetadata metadata = editor.getBase();
    var table =
        new TableInfo(
                metadata.lastTableId() + 1,
                request.requestId(),
                request.table(),
                TtlOptions.applyTtl(request.schema(), options.get(TtlOptions.TTL)),
                request.bucketCount(),
                request.replicaCount(),
                options)
            .withReusesName(wasNameUsed(request.table()));
    checkName(metadata, table);
    checkLimits(metadata, table);
    MinClientVersionOption.checkChange(metadata, table);
    ErasureOption.checkRatio(table);
    List<NodeInfo> nodes =
        metadata.getMembers().stream()
            .filter(
                node -> node.state() == NodeState.ACTIVE && runningNodes.contains(node.info().id()))
            .map(NodeMetadata::info)
            .toList();
    if (nodes.size() < table.replicaCount()) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "table '%s' needs %d running storage nodes for its replicas, but the cluster has %d"
              .formatted(table.name(), table.replicaCount(), nodes.size()));
    }
    List<List<Integer>> replicasByBucket = TablePlanner.placeTable(metadata, table, nodes);
    checkNodeCapacities(metadata, replicasByBucket);
    editor.addTable(table, replicasByBucket);
    return table;
  }

  /** A node whose replicas exhaust its heap would fail again at every restart. */
  private void checkNodeCapacities(ClusterMetadata metadata, List<List<Integer>> replicasByBucket) {
    Multiset<Integer> replicaCounts = TreeMultiset.create();
    replicasByBucket.forEach(replicaCounts::addAll);
    List<Integer> chosenNodes = List.copyOf(replicaCounts.elementSet());
    replicaCounts.addAll(countReplicas(metadata));
    for (int nodeId : chosenNodes) {
      ControllerRpcs.NodeReport report = leadership.getTracker().findReport(nodeId);
      if (report != null && replicaCounts.count(nodeId) > report.maxReplicaCount()) {
        throw new RpcException(
            RpcError.FAILED_PRECONDITION,
            "node %d would hold %d replicas, but its heap allows %d; use fewer buckets, more nodes or a larger heap"
                .formatted(nodeId, replicaCounts.count(nodeId), report.maxReplicaCount()));
      }
    }
  }

  private static void checkName(ClusterMetadata metadata, TableInfo table) {
    for (String suffix : RESERVED_SUFFIXES) {
      checkArgument(
          !table.name().toLowerCase(Locale.ROOT).endsWith(suffix),
          "table name '%s' ends with the reserved suffix '%s'",
          table.name(),
          suffix);
    }
    for (TableMetadata existing : metadata.tables().values()) {
      if (existing.info().id() == table.id()) {
        continue;
      }
      // SQL engines ignore letter case.
      boolean isTaken =
          existing.holdsName() && existing.info().name().equalsIgnoreCase(table.name());
      if (isTaken && existing.isDropped()) {
        throw new RpcException(
            RpcError.FAILED_PRECONDITION,
            "table '" + existing.info().name() + "' is still being dropped");
      }
      if (isTaken || existing.info().uuid().equals(table.uuid())) {
        throw new RpcException(
            RpcError.ALREADY_EXISTS, "table '" + existing.info().name() + "' already exists");
      }
    }
  }

  private static void checkLimits(ClusterMetadata metadata, TableInfo table) {
    checkArgument(
        table.replicaCount() <= MAX_REPLICA_COUNT,
        "replica count %s exceeds the limit of %s",
        table.replicaCount(),
        MAX_REPLICA_COUNT);
    checkArgument(
        metadata.tables().size() < MAX_TABLE_COUNT,
        "the cluster is at its limit of %s tables",
        MAX_TABLE_COUNT);
    int bucketCount =
        table.bucketCount()
            + metadata.tables().values().stream().mapToInt(other -> other.buckets().size()).sum();
    checkArgument(
        bucketCount <= MAX_TOTAL_BUCKET_COUNT,
        "the cluster would have %s buckets; the limit is %s",
        bucketCount,
        MAX_TOTAL_BUCKET_COUNT);
  }

  @CanIgnoreReturnValue
  private Map<String, String> checkOptions(@Nullable Map<String, String> options) {
    Map<String, String> checked = options == null ? Map.of() : options;
    checked.forEach(
        (name, value) -> {
          Consumer<String> validator = optionValidators.get(name);
          if (validator == null) {
            throw new IllegalArgumentException(
                "unknown table option '"
                    + name
                    + "'; the options are "
                    + optionValidators.keySet());
          }
          if (value != null && !value.isEmpty()) {
            validator.accept(value);
          }
        });
    return checked;
  }

  private static Map<String, String> mergeOptions(
      Map<String, String> options, Map<String, String> changes) {
    Map<String, String> merged = new TreeMap<>(options);
    merged.putAll(changes);
    merged.values().removeIf(value -> value == null || value.isEmpty());
    return merged;
  }

  private static TableInfo getLiveTable(MetadataEditor editor, String name, UUID uuid) {
    return getTable(editor, name, uuid, table -> !table.isDropped());
  }

  /** The name must match too, because the caller's permission was checked against it. */
  private static TableInfo getTable(
      MetadataEditor editor, String name, UUID uuid, Predicate<TableMetadata> filter) {
    return editor.getBase().tables().values().stream()
        .filter(filter)
        .map(TableMetadata::info)
        .filter(table -> table.uuid().equals(uuid) && table.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new RpcException(
                    RpcError.NOT_FOUND,
                    "table '%s' with UUID %s was dropped or renamed".formatted(name, uuid)));
  }
}
