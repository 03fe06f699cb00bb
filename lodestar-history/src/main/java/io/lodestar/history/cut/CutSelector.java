package io.lodestar.history.cut;

import com.google.common.math.LongMath;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the cut of a restore. It considers every table of the sources' groups, so separate
 * restores from an unchanging store choose the same cut. Blocks.
 */
public final class CutSelector {
  /** A cut is published within history's promised lag, and later ones are not read. */
  private static final long MAX_PUBLICATION_DELAY_MICROS = TimeUnit.MINUTES.toMicros(10);

  private final HistoryStore histories;
  private final List<Head> sources;
  private final long maxTimestamp;

  /** Empty for a table that the store does not have any more. */
  private final Map<UUID, Optional<Head>> heads = new HashMap<>();

  private CutSelector(HistoryStore histories, List<Head> sources, long maxTimestamp) {
    this.histories = histories;
    this.sources = sources;
    this.maxTimestamp = maxTimestamp;
    sources.forEach(head -> heads.put(head.table().uuid(), Optional.of(head)));
  }

  /**
   * Returns the newest cut of the cluster {@code cutLogId} that the heads contain, and that has no
   * change after {@code maxTimestamp}. A backup has cuts that are newer than its heads.
   */
  public static PublishedCut selectCut(
      HistoryStore histories, UUID cutLogId, List<Head> sources, long maxTimestamp) {
    var selector = new CutSelector(histories, sources, maxTimestamp);
    var log = new CutLog(histories, cutLogId);
    long maxId = LongMath.saturatedAdd(maxTimestamp, MAX_PUBLICATION_DELAY_MICROS);
    for (long id : log.listIds().tailSet(maxId)) {
      Optional<PublishedCut> cut = log.findCut(id).filter(selector::isSuitable);
      if (cut.isPresent()) {
        return cut.get();
      }
    }
    return PublishedCut.INITIAL;
  }

  private boolean isSuitable(PublishedCut cut) {
    return sources.stream().allMatch(source -> cut.getMaxTimestamp(source) <= maxTimestamp)
        && sources.stream()
            .flatMap(source -> cut.listGroup(source.table()).stream())
            .distinct()
            .allMatch(uuid -> findHead(uuid).map(head -> containsCut(head, cut)).orElse(true));
  }

  private static boolean containsCut(Head head, PublishedCut cut) {
    long[] endOffsets = cut.findEndOffsets(head);
    return endOffsets != null && head.tiered().contains(endOffsets);
  }

  /** Another table's damage must not prevent a restore. */
  private Optional<Head> findHead(UUID uuid) {
    return heads.computeIfAbsent(
        uuid,
        _ -> {
          TableStore store = histories.getTable(uuid);
          return DamagedObjects.readIfIntact(
                  store, () -> Optional.ofNullable(store.findLatestHead()))
              .flatMap(head -> head);
        });
  }
}
