package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MetadataDelta;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The controller's replicated state: the metadata and the states of the modules. A metadata command
 * holds the leader's result, not its input, so replicas agree even if their planners differ.
 */
final class ControllerState {
  static final String METADATA_OWNER = "metadata";

  private static final int FORMAT_VERSION = 3;

  /**
   * A request that must not apply again, with its result if it is about a table.
   *
   * @param tableId replaces {@code table} once that has been discarded
   */
  record CompletedRequest(
      UUID requestId,
      @Nullable String subject,
      @Nullable TableInfo table,
      @Nullable Integer tableId) {}

  /** A delta whose base version is 0 replaces the metadata. */
  record MetadataCommand(byte[] delta, int epoch, @Nullable CompletedRequest request) {
    MetadataCommand {
      checkArgument(delta != null, "a metadata command has no delta");
    }
  }

  private record MetadataSnapshot(
      byte @Nullable [] metadata,
      int epoch,
      List<CompletedRequest> requests,
      ChangeVersions.@Nullable Snapshot changes) {}

  private final SortedMap<String, ControllerModule> modules = new TreeMap<>();
  private final Map<String, byte[]> initialSnapshots = new HashMap<>();
  private CompletedRequests requests = new CompletedRequests();

  /** History entries cause most snapshots, and encoding 50,000 placements stalls the loop. */
  private DeltaCache snapshotDeltas = new DeltaCache();

  private ChangeVersions changeVersions = new ChangeVersions(0);
  private @Nullable ClusterMetadata metadata;
  private int epoch;

  static byte[] encodeCommand(String owner, byte[] command) {
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeString(owner);
    output.writeBytes(command);
    return output.toByteArray();
  }

  void addModule(ControllerModule module) {
    checkArgument(
        !module.getName().equals(METADATA_OWNER) && modules.put(module.getName(), module) == null,
        "module name '%s' is taken",
        module.getName());
    initialSnapshots.put(module.getName(), module.createSnapshot());
  }

  Collection<ControllerModule> getModules() {
    return modules.values();
  }

  /** Returns null until the first leader has stored the metadata of the new cluster. */
  @Nullable ClusterMetadata findMetadata() {
    return metadata;
  }

  int getEpoch() {
    return epoch;
  }

  ChangeVersions getChangeVersions() {
    return changeVersions;
  }

  Optional<CompletedRequest> findRequest(UUID requestId) {
    return requests.findRequest(requestId);
  }

  /** Returns the command's result, or throws {@link RpcException} if it is rejected. */
  Object applyCommand(byte[] payload) {
    ByteReader input = openReader(payload);
    String owner = input.readString();
    byte[] command = input.readBytes(input.getRemaining());
    if (owner.equals(METADATA_OWNER)) {
      applyMetadata(Json.decode(command, MetadataCommand.class));
      return Empty.INSTANCE;
    }
    return getModule(owner).applyCommand(command);
  }

  byte[] createSnapshot() {
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    byte[] encodedMetadata =
        metadata == null ? null : snapshotDeltas.getDelta(metadata, 0, NodeInfo.NO_NODE);
    output.writeSizedBytes(
        Json.encode(
            new MetadataSnapshot(
                encodedMetadata, epoch, requests.listRequests(), changeVersions.createSnapshot())));
    modules.forEach(
        (name, module) -> {
          output.writeString(name);
          output.writeSizedBytes(module.createSnapshot());
        });
    return output.toByteArray();
  }

  /** Replaces the state. An empty {@code payload} stands for the initial state. */
  void installSnapshot(byte[] payload) {
    SortedMap<String, byte[]> moduleSnapshots = new TreeMap<>(initialSnapshots);
    var snapshot = new MetadataSnapshot(null, 0, List.of(), null);
    if (payload.length > 0) {
      ByteReader input = openReader(payload);
      snapshot = Json.decode(input.readSizedBytes(), MetadataSnapshot.class);
      while (input.hasRemaining()) {
        moduleSnapshots.put(input.readString(), input.readSizedBytes());
      }
    }
    byte[] encodedMetadata = snapshot.metadata();
    metadata =
        encodedMetadata == null
            ? null
            : ClusterMetadata.fromDelta(MetadataCodec.decode(encodedMetadata));
    snapshotDeltas = new DeltaCache();
    epoch = snapshot.epoch();
    ChangeVersions.Snapshot changes = snapshot.changes();
    changeVersions = changes == null ? new ChangeVersions(0) : new ChangeVersions(changes);
    requests = new CompletedRequests();
    snapshot.requests().forEach(requests::addRequest);
    moduleSnapshots.forEach(
        (name, moduleSnapshot) -> getModule(name).installSnapshot(moduleSnapshot));
  }

  private void applyMetadata(MetadataCommand command) {
    MetadataDelta delta = MetadataCodec.decode(command.delta());
    ClusterMetadata previous = metadata;
    ClusterMetadata current;
    if (delta.baseVersion() == 0) {
      current = ClusterMetadata.fromDelta(delta);
      if (previous != null) {
        requests.removeLastIf(request -> isReverted(request, previous, current));
      }
      // After a forced recovery, the log may lack any of the earlier changes. The first
      // version has none, and a call can have begun before it.
      changeVersions.raiseFloor(current.version() == 1 ? 0 : current.version());
      snapshotDeltas = new DeltaCache();
    } else if (previous != null && previous.version() == delta.baseVersion()) {
      current = previous.applyDelta(delta);
    } else {
      throw new RpcException(
          RpcError.UNAVAILABLE, "the metadata changed after version " + delta.baseVersion());
    }
    metadata = current;
    epoch = command.epoch();
    if (command.request() != null) {
      String subject = command.request().subject();
      if (subject != null) {
        changeVersions.recordChange(subject, current.version());
      }
      recordFreedName(previous, command.request().table(), current.version());
      requests.addRequest(command.request());
    }
    ClusterMetadata before =
        previous != null ? previous : ClusterMetadata.createInitial(current.clusterId(), List.of());
    modules.values().forEach(module -> module.onMetadataChanged(before, current));
  }

  /** A renaming changes two names, and its request states only the new one. */
  private void recordFreedName(
      @Nullable ClusterMetadata previous, @Nullable TableInfo table, long version) {
    if (previous != null && table != null) {
      TableMetadata before = previous.tables().get(table.id());
      if (before != null && !before.info().name().equals(table.name())) {
        changeVersions.recordChange(ChangeVersions.getNameSubject(before.info().name()), version);
      }
    }
  }

  /**
   * Returns whether {@code request} made the last edit of {@code previous}, and the metadata of a
   * forced recovery may lack it. Its retry must then run again, instead of getting its result.
   */
  private boolean isReverted(
      CompletedRequest request, ClusterMetadata previous, ClusterMetadata recovered) {
    String subject = request.subject();
    if (subject == null || !changeVersions.wasChangedAt(subject, previous.version())) {
      return false;
    }
    if (request.table() == null) {
      return !previous.nodes().equals(recovered.nodes());
    }
    TableMetadata edited = previous.tables().get(request.table().id());
    TableMetadata adopted = recovered.tables().get(request.table().id());
    return edited != null
        && (adopted == null
            || !adopted.info().equals(edited.info())
            || adopted.isDropped() != edited.isDropped());
  }

  private ControllerModule getModule(String name) {
    ControllerModule module = modules.get(name);
    if (module == null) {
      throw new IllegalStateException(
          "the controller's log names module '" + name + "', which this release lacks");
    }
    return module;
  }

  private static ByteReader openReader(byte[] payload) {
    var input = new ByteReader(payload);
    int formatVersion = input.readByte();
    checkState(
        formatVersion >= 1 && formatVersion <= FORMAT_VERSION,
        "the controller's log has format version %s; expected 1 to %s",
        formatVersion,
        FORMAT_VERSION);
    return input;
  }
}
