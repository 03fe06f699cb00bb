package io.lodestar.server.history.repair;

import com.google.common.collect.Sets;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the final commit of a {@code RetainedTable} whose head the controller does not know, as
 * after a drop by an earlier release or a forced recovery.
 *
 * <p>The newest marker may already be lost. A later head with more changes takes its place if all
 * its objects exist, since a head has only committed changes even if it was never published.
 */
public final class FinalCommitFinder {
  private static final Logger LOG = LoggerFactory.getLogger(FinalCommitFinder.class);

  private FinalCommitFinder() {}

  /** Returns nothing if the table has no commit, or the store fails. Blocks. */
  public static Optional<Marker> findCommit(HistoryStore histories, UUID tableUuid) {
    try {
      return histories.isUnregistered(tableUuid)
          ? Optional.empty()
          : findCommit(histories.getTable(tableUuid).withPrivateCache(0));
    } catch (RuntimeException e) {
      LOG.warn("Cannot find the final commit of table {}: {}", tableUuid, e.toString());
      return Optional.empty();
    }
  }

  private static Optional<Marker> findCommit(TableStore store) {
    long sequence = store.findLatestSequence();
    Optional<Marker> newest =
        sequence == 0
            ? Optional.empty()
            : DamagedObjects.readIfIntact(store, () -> store.readMarker(sequence));
    long minSequence = newest.isPresent() ? sequence + 1 : sequence;
    long minChangeCount = newest.map(marker -> marker.countChanges() + 1).orElse(0L);
    Set<String> names = Sets.newTreeSet(store.listAll());
    return names.stream()
        .filter(name -> name.endsWith(".head") && ObjectNames.parseStamp(name) >= minSequence)
        .flatMap(name -> DamagedObjects.readIfIntact(store, () -> readCommit(store, name)).stream())
        .filter(commit -> commit.countChanges() >= minChangeCount)
        .sorted(
            Comparator.comparingLong(Marker::countChanges)
                .thenComparingLong(Marker::sequence)
                .reversed())
        .filter(commit -> isComplete(store, commit, names))
        .findFirst()
        .or(() -> newest);
  }

  private static Marker readCommit(TableStore store, String headName) {
    return new Marker(
        ObjectNames.parseStamp(headName), headName, store.readHead(headName).tiered().offsets());
  }

  private static boolean isComplete(TableStore store, Marker commit, Set<String> names) {
    return DamagedObjects.readIfIntact(
            store,
            () -> {
              List<String> reachable = new ArrayList<>();
              store.forEachReachable(commit.head(), reachable::add);
              reachable.removeIf(ObjectNames::isBorrowed);
              return names.containsAll(reachable);
            })
        .orElse(false);
  }
}
