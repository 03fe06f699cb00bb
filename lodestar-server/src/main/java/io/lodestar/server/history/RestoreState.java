package io.lodestar.server.history;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.ObjectNames;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of restores. Deterministic, and free of I/O. */
final class RestoreState {
  /**
   * Keeps a table from being purged, and what {@code head} reaches from being collected.
   *
   * @param head null for a table that has no collection, because it is dropped or not known
   */
  record Pin(UUID tableUuid, @Nullable String head) {}

  /** The stored form. Both maps are by the UUID of the restored table. */
  record Snapshot(SortedMap<UUID, PendingRestore> pending, SortedMap<UUID, List<Pin>> pins) {}

  private final SortedMap<UUID, PendingRestore> pending = new TreeMap<>();
  private final SortedMap<UUID, List<Pin>> pins = new TreeMap<>();

  SortedMap<UUID, PendingRestore> getPending() {
    return Collections.unmodifiableSortedMap(pending);
  }

  /** Returns each restored table's pins. The first is on its source. */
  SortedMap<UUID, List<Pin>> getPins() {
    return Collections.unmodifiableSortedMap(pins);
  }

  boolean isPinned(UUID tableUuid) {
    return streamPins(tableUuid).findAny().isPresent();
  }

  List<String> listPinnedHeads(UUID tableUuid) {
    return streamPins(tableUuid).flatMap(pin -> Stream.ofNullable(pin.head())).distinct().toList();
  }

  /**
   * Starts {@code restore} from the newer of its head and {@code publishedHead}, the source's. A
   * collection that was issued before the pin spares all that the published head reaches.
   */
  void start(PendingRestore restore, @Nullable String publishedHead) {
    if (pins.containsKey(restore.uuid())) {
      return;
    }
    RestorePoint point = restore.point();
    if (publishedHead != null
        && ObjectNames.parseStamp(publishedHead) > ObjectNames.parseStamp(point.head())) {
      point = point.withHead(publishedHead);
    }
    pending.put(restore.uuid(), restore.withPoint(point));
    pinSource(restore.uuid(), new Pin(point.table().uuid(), point.head()));
  }

  /**
   * A source whose own restore is incomplete references files of other tables, so those pins
   * follow.
   */
  void pinSource(UUID restoredUuid, Pin sourcePin) {
    List<Pin> inherited = pins.getOrDefault(sourcePin.tableUuid(), List.of());
    pins.putIfAbsent(
        restoredUuid, Stream.concat(Stream.of(sourcePin), inherited.stream()).toList());
  }

  void advance(UUID restoredUuid, PendingRestore.Progress progress) {
    PendingRestore restore = pending.get(restoredUuid);
    if (restore == null
        || !(progress.sequence() == restore.getSequence() + 1
            || progress.equals(restore.progress()))) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "commit %d does not follow the newest one of the restored table %s"
              .formatted(progress.sequence(), restoredUuid));
    }
    pending.put(restoredUuid, restore.withProgress(progress));
  }

  /**
   * A table that borrows nothing from its start needs no pin, because no plan names such a file.
   */
  void recordCreation(UUID tableUuid) {
    PendingRestore restore = pending.remove(tableUuid);
    PendingRestore.Progress progress = restore == null ? null : restore.progress();
    if (progress != null && progress.linked() && !progress.borrowsFiles()) {
      pins.remove(tableUuid);
    }
  }

  /** Returns the restore that it ends, or null if its table was created. Its pins stay. */
  @Nullable PendingRestore abort(UUID restoredUuid) {
    return pending.remove(restoredUuid);
  }

  void releasePins(UUID restoredUuid) {
    if (!pending.containsKey(restoredUuid)) {
      pins.remove(restoredUuid);
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(pending, pins);
  }

  /** {@code snapshot} is null before format version 3. */
  void installSnapshot(@Nullable Snapshot snapshot) {
    pending.clear();
    pins.clear();
    if (snapshot != null) {
      pending.putAll(snapshot.pending());
      pins.putAll(snapshot.pins());
    }
  }

  private Stream<Pin> streamPins(UUID tableUuid) {
    return pins.values().stream()
        .flatMap(List::stream)
        .filter(pin -> pin.tableUuid().equals(tableUuid));
  }
}
