package io.lodestar.history.cut;

import com.google.common.primitives.Longs;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * The published cuts of one cluster in the blob store. Each is true whoever wrote it, so a deposed
 * leader needs no fence. Thread-safe and blocking.
 */
public final class CutLog {
  /**
   * A copy of the newest cut, which saves readers a listing. A backup keeps an old version.
   *
   * @param pendingCuts the oldest of each group. The controller's next leader publishes them, so
   *     cuts advance even if no term lasts until they are tiered.
   */
  public record Latest(PublishedCut cut, List<PendingCut> pendingCuts) {}

  /** From {@code minAge} on, only the last cut of each {@code interval} is kept. */
  private record Thinning(Duration minAge, Duration interval) {}

  private static final List<Thinning> THINNINGS =
      List.of(
          new Thinning(Duration.ofDays(90), Duration.ofDays(1)),
          new Thinning(Duration.ofDays(7), Duration.ofHours(1)),
          new Thinning(Duration.ofDays(1), Duration.ofMinutes(2)),
          new Thinning(Duration.ofHours(1), Duration.ofSeconds(30)));

  private static final String DIRECTORY = "cuts";

  private static final String LATEST_NAME = DIRECTORY + "/latest";

  /** The directory is named like a table's, so that backups and access policies include it. */
  private final TableStore store;

  public CutLog(HistoryStore histories, UUID clusterId) {
    store = histories.getTable(clusterId);
  }

  public void writeCut(PublishedCut cut) {
    store.writeDocument(getName(cut.id()), cut);
  }

  /** Follows {@link #writeCut}. */
  public void writeLatest(Latest latest) {
    store.writeDocument(LATEST_NAME, latest);
  }

  /** Returns the cut {@code id}, unless it is missing or damaged. */
  public Optional<PublishedCut> findCut(long id) {
    return id == PublishedCut.INITIAL.id()
        ? Optional.of(PublishedCut.INITIAL)
        : readIfIntact(getName(id), PublishedCut.class);
  }

  /** Returns the last cut that was written, or the newest intact one. */
  public PublishedCut readLatestCut() {
    return readLatest().cut();
  }

  public Latest readLatest() {
    return findLatest()
        .orElseGet(
            () ->
                new Latest(
                    listIds().stream()
                        .map(this::findCut)
                        .flatMap(Optional::stream)
                        .findFirst()
                        .orElse(PublishedCut.INITIAL),
                    List.of()));
  }

  /** Returns whether both copies of the newest cut are intact, and are the cut {@code id}. */
  public boolean isLatestCut(long id) {
    return findLatest().filter(latest -> latest.cut().id() == id).isPresent()
        && findCut(id).isPresent();
  }

  /** Returns the ids of the stored cuts, newest first. */
  public NavigableSet<Long> listIds() {
    NavigableSet<Long> ids = new TreeSet<>(Comparator.reverseOrder());
    for (String name : store.getBlobStore().list(store.getBlobName(DIRECTORY))) {
      Long id = Longs.tryParse(name.substring(name.lastIndexOf('/') + 1));
      if (id != null) {
        ids.add(id);
      }
    }
    // A listing may lack recent objects.
    findLatest()
        .map(latest -> latest.cut().id())
        .filter(id -> id != PublishedCut.INITIAL.id())
        .ifPresent(ids::add);
    return ids;
  }

  /** Deletes old cuts, by their age when {@code newestId} was published. */
  public void thinCuts(long newestId) {
    List<String> names = new ArrayList<>();
    long keptId = Long.MAX_VALUE;
    for (long id : listIds()) {
      long interval = getIntervalMicros(newestId - id);
      if (id / interval == keptId / interval) {
        names.add(getName(id));
      } else {
        keptId = id;
      }
    }
    if (!names.isEmpty()) {
      store.delete(names);
    }
  }

  private static long getIntervalMicros(long ageMicros) {
    return THINNINGS.stream()
        .filter(thinning -> ageMicros >= TimeUnit.MICROSECONDS.convert(thinning.minAge()))
        .mapToLong(thinning -> TimeUnit.MICROSECONDS.convert(thinning.interval()))
        .findFirst()
        .orElse(1);
  }

  private Optional<Latest> findLatest() {
    return readIfIntact(LATEST_NAME, Latest.class);
  }

  private <T> Optional<T> readIfIntact(String name, Class<T> type) {
    return DamagedObjects.readIfIntact(store, () -> store.readDocument(name, type));
  }

  private static String getName(long id) {
    return String.format(Locale.ROOT, "%s/%016d", DIRECTORY, id);
  }
}
