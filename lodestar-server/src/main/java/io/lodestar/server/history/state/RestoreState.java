package io.lodestar.server.history.state;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.history.HistoryRpcs.RestoreTable;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.ExternalPins;
import io.lodestar.history.metadata.ObjectNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicated state of restores. Deterministic, and free of I/O. */
public final class RestoreState {
  private static final int MAX_ENDED_REQUEST_COUNT = 1024;

  /**
   * Keeps a table from being purged, and what {@code head} reaches from being collected.
   *
   * @param head null for a table that has no collection, because it is dropped, and until that of
   *     an external table is chosen
   * @param externalId names the pin among the table's {@link ExternalPins}, if another cluster has
   *     it
   */
  public record Pin(UUID tableUuid, @Nullable String head, @Nullable UUID externalId) {}

  /** The stored form. The maps are by the UUID of the restored table. */
  public record Snapshot(
      SortedMap<UUID, PendingRestore> pending,
      SortedMap<UUID, List<Pin>> pins,
      @Nullable SortedSet<UUID> loading,
      @Nullable SortedMap<UUID, Long> unneededAgeMicros,
      @Nullable List<UUID> endedRequestIds,
      @Nullable List<RestoreTable> requests) {}

  private final SortedMap<UUID, PendingRestore> pending = new TreeMap<>();
  private final SortedMap<UUID, List<Pin>> pins = new TreeMap<>();

  private final SortedMap<UUID, Long> unneededAgeMicros = new TreeMap<>();
  private final SortedSet<UUID> loading = new TreeSet<>();
  private final List<UUID> endedRequestIds = new ArrayList<>();
  private final SortedMap<UUID, RestoreTable> requests = new TreeMap<>();

  /** Returns the restores that have no restore point yet, by request id. */
  public SortedMap<UUID, RestoreTable> getRequests() {
    return Collections.unmodifiableSortedMap(requests);
  }

  void addRequest(RestoreTable request) {
    requests.put(request.requestId(), request);
  }

  void removeRequest(UUID requestId) {
    requests.remove(requestId);
  }

  /** The majority that a forced recovery has lost may have completed or refused any request. */
  void discardRequests() {
    requests.clear();
  }

  /** Returns whether the restore of {@code requestId} has ended with the purge of its copy. */
  public boolean hasEnded(UUID requestId) {
    return endedRequestIds.contains(requestId);
  }

  /** Keeps later leaders from running the request of {@code tableUuid} again, if it is pending. */
  void recordPurge(UUID tableUuid) {
    PendingRestore restore = pending.get(tableUuid);
    if (restore != null) {
      endedRequestIds.add(restore.requestId());
      if (endedRequestIds.size() > MAX_ENDED_REQUEST_COUNT) {
        endedRequestIds.removeFirst();
      }
    }
  }

  /** Returns the restored tables that are not yet recorded to have served in every bucket. */
  public SortedSet<UUID> getLoading() {
    return Collections.unmodifiableSortedSet(loading);
  }

  void finishLoading(UUID tableUuid) {
    loading.remove(tableUuid);
  }

  public SortedMap<UUID, PendingRestore> getPending() {
    return Collections.unmodifiableSortedMap(pending);
  }

  /** Returns each restored table's pins. The first is on its source. */
  public SortedMap<UUID, List<Pin>> getPins() {
    return Collections.unmodifiableSortedMap(pins);
  }

  public boolean isPinned(UUID tableUuid) {
    return streamPins(tableUuid).findAny().isPresent();
  }

  public List<String> listPinnedHeads(UUID tableUuid) {
    return streamPins(tableUuid).flatMap(pin -> Stream.ofNullable(pin.head())).distinct().toList();
  }

  /**
   * Starts {@code restore} from the newer of its head and {@code publishedHead}, the source's. A
   * collection that was issued before the pin spares all that the published head reaches.
   */
  public void start(PendingRestore restore, @Nullable String publishedHead, boolean external) {
    if (pins.containsKey(restore.uuid())) {
      return;
    }
    removeRequest(restore.requestId());
    RestorePoint point = restore.point();
    if (publishedHead != null
        && ObjectNames.parseStamp(publishedHead) > ObjectNames.parseStamp(point.head())) {
      point = point.withHead(publishedHead);
    }
    pending.put(restore.uuid(), restore.withPoint(point));
    UUID sourceUuid = point.table().uuid();
    pinSource(
        restore.uuid(),
        external
            ? new Pin(sourceUuid, null, restore.uuid())
            : new Pin(sourceUuid, point.head(), null));
  }

  void pinExternalHead(UUID restoredUuid, String head) {
    PendingRestore restore = pending.get(restoredUuid);
    List<Pin> held = new ArrayList<>(pins.getOrDefault(restoredUuid, List.of()));
    if (restore != null && held.getFirst().head() == null) {
      held.set(0, new Pin(held.getFirst().tableUuid(), head, held.getFirst().externalId()));
      pins.put(restoredUuid, List.copyOf(held));
      pending.put(restoredUuid, restore.withPoint(restore.point().withHead(head)));
    }
  }

  /** Starts {@code successor} with the pins of {@code restoredUuid}, if that is pending. */
  void restart(UUID restoredUuid, PendingRestore successor) {
    if (pending.containsKey(restoredUuid)) {
      pending.put(successor.uuid(), successor);
      pins.put(successor.uuid(), requireNonNull(pins.get(restoredUuid)));
    }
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
   * The pins stay, since a backup or another cluster may use an earlier head that borrows files.
   */
  public void recordCreation(UUID tableUuid) {
    if (pending.remove(tableUuid) != null) {
      loading.add(tableUuid);
    }
  }

  /** Returns the restore that it ends, or null if its table was created. Its pins stay. */
  @CanIgnoreReturnValue
  @Nullable PendingRestore abort(UUID restoredUuid) {
    return pending.remove(restoredUuid);
  }

  /** Returns the controller's age since which the pins of a table have not been needed, or null. */
  public @Nullable Long findUnneededAgeMicros(UUID restoredUuid) {
    return unneededAgeMicros.get(restoredUuid);
  }

  void scheduleRelease(UUID restoredUuid, long ageMicros) {
    if (pins.containsKey(restoredUuid)) {
      unneededAgeMicros.put(restoredUuid, ageMicros);
    }
  }

  void releasePins(UUID restoredUuid) {
    if (!pending.containsKey(restoredUuid)) {
      unneededAgeMicros.remove(restoredUuid);
      pins.remove(restoredUuid);
    }
  }

  public Snapshot createSnapshot() {
    return new Snapshot(
        pending, pins, loading, unneededAgeMicros, endedRequestIds, List.copyOf(requests.values()));
  }

  /** {@code snapshot} is null before format version 3. */
  public void installSnapshot(@Nullable Snapshot snapshot) {
    pending.clear();
    pins.clear();
    loading.clear();
    unneededAgeMicros.clear();
    endedRequestIds.clear();
    requests.clear();
    if (snapshot != null) {
      Objects.requireNonNullElse(snapshot.requests(), List.<RestoreTable>of())
          .forEach(this::addRequest);
      endedRequestIds.addAll(Objects.requireNonNullElse(snapshot.endedRequestIds(), List.of()));
      pending.putAll(snapshot.pending());
      pins.putAll(snapshot.pins());
      unneededAgeMicros.putAll(Objects.requireNonNullElse(snapshot.unneededAgeMicros(), Map.of()));
      loading.addAll(Objects.requireNonNullElse(snapshot.loading(), List.of()));
    }
  }

  private Stream<Pin> streamPins(UUID tableUuid) {
    return pins.values().stream()
        .flatMap(List::stream)
        .filter(pin -> pin.tableUuid().equals(tableUuid));
  }
}
