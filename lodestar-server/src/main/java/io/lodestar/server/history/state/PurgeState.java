package io.lodestar.server.history.state;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The replicated progress of purges. Deterministic, and free of I/O. */
public final class PurgeState {
  /** The stored form. */
  public record Snapshot(
      SortedMap<UUID, String> requests, SortedMap<UUID, Long> unregistrationAgeMicros) {}

  private final SortedMap<UUID, String> requests = new TreeMap<>();
  private final SortedMap<UUID, Long> unregistrationAgeMicros = new TreeMap<>();

  /** Returns the names of the tables whose {@link HistoryCommand.RequestPurge} is incomplete. */
  public SortedMap<UUID, String> getRequests() {
    return Collections.unmodifiableSortedMap(requests);
  }

  void addRequest(UUID tableUuid, String name) {
    requests.put(tableUuid, name);
  }

  void removeRequest(UUID tableUuid) {
    requests.remove(tableUuid);
  }

  void discardRequests() {
    requests.clear();
  }

  public @Nullable Long findUnregistrationAgeMicros(UUID tableUuid) {
    return unregistrationAgeMicros.get(tableUuid);
  }

  void recordUnregistration(UUID tableUuid, long ageMicros) {
    unregistrationAgeMicros.putIfAbsent(tableUuid, ageMicros);
  }

  void forgetTable(UUID tableUuid) {
    unregistrationAgeMicros.remove(tableUuid);
  }

  public Snapshot createSnapshot() {
    return new Snapshot(requests, unregistrationAgeMicros);
  }

  /** {@code snapshot} is null before format version 4. */
  public void installSnapshot(@Nullable Snapshot snapshot) {
    requests.clear();
    unregistrationAgeMicros.clear();
    if (snapshot != null) {
      requests.putAll(snapshot.requests());
      unregistrationAgeMicros.putAll(snapshot.unregistrationAgeMicros());
    }
  }
}
