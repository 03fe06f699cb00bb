package io.lodestar.history.maintenance;

import static java.util.Objects.requireNonNull;

import io.lodestar.history.commit.SegmentRepair;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.SegmentIndex;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one head for a restore, and derives its lost range indexes and base pages in memory. A
 * dropped table, or that of a lost cluster, takes no commit that would repair them.
 */
final class RestoreSourceStore extends TableStore {
  private interface Recovery {
    void deriveObjects() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RestoreSourceStore.class);

  private final TableStore stored;
  private final Head head;
  private final boolean needsEarliestBases;
  private final Map<String, SegmentIndex> indexes = new ConcurrentHashMap<>();
  private final Map<String, Frontier> frontiers = new ConcurrentHashMap<>();
  private final Map<String, BasePage> pages = new ConcurrentHashMap<>();

  private RestoreSourceStore(TableStore stored, Head head, boolean needsEarliestBases) {
    super(stored);
    this.stored = stored;
    this.head = head;
    this.needsEarliestBases = needsEarliestBases;
  }

  static RangeIndex openIndex(TableStore store, Head head) {
    return openIndex(store, head, /* needsEarliestBases= */ true);
  }

  /** Unless {@code needsEarliestBases}, a derived page may lack a base at an earliest offset. */
  static RangeIndex openIndex(TableStore store, Head head, boolean needsEarliestBases) {
    return new RangeIndex(new RestoreSourceStore(store, head, needsEarliestBases), head);
  }

  @Override
  public SegmentIndex readIndex(Segment segment) {
    return readOrDerive(
        segment.index(), indexes, () -> stored.readIndex(segment), () -> deriveIndexes(segment));
  }

  @Override
  public Frontier readFrontier(Segment segment) {
    return readOrDerive(
        segment.index(),
        frontiers,
        () -> stored.readFrontier(segment),
        () -> deriveIndexes(segment));
  }

  @Override
  public BasePage readBasePage(Head pageHead, int pageNumber) {
    BasePage.Reference page = pageHead.basePages().get(pageNumber);
    if (page == null) {
      return BasePage.EMPTY;
    }
    return readOrDerive(
        page.name(),
        pages,
        () -> stored.readBasePage(pageHead, pageNumber),
        () ->
            new BasePageRecovery(stored, pageHead, pageNumber, /* clusterAgeMicros= */ 0)
                .recoverBases(needsEarliestBases)
                .ifPresent(bases -> pages.put(page.name(), new BasePage(bases))));
  }

  /**
   * Throws the failure of {@code read} unless {@code recovery} adds {@code name} to {@code
   * derived}.
   */
  private <T> T readOrDerive(
      String name, Map<String, T> derived, Supplier<T> read, Recovery recovery) {
    if (!derived.containsKey(name)) {
      try {
        return read.get();
      } catch (RuntimeException damage) {
        DamagedObjects.throwUnlessDamage(stored, damage);
        try {
          recovery.deriveObjects();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        if (!derived.containsKey(name)) {
          throw damage;
        }
        LOG.warn("A restore has derived the unreadable {}", getLocation(name));
      }
    }
    return requireNonNull(derived.get(name));
  }

  /** Includes the adjacent lost indexes, since only intact ones bound the offsets of the run. */
  private void deriveIndexes(Segment lost) throws IOException {
    List<Segment> segments = head.segments();
    int lostIndex = segments.indexOf(lost);
    Set<String> lostNames = new HashSet<>(Set.of(lost.index()));
    for (List<Segment> neighbors :
        List.of(
            segments.subList(0, lostIndex).reversed(),
            segments.subList(lostIndex + 1, segments.size()))) {
      neighbors.stream()
          .takeWhile(
              segment ->
                  DamagedObjects.readIfIntact(stored, () -> stored.readIndex(segment)).isEmpty())
          .forEach(segment -> lostNames.add(segment.index()));
    }
    for (SegmentRepair repair : new SegmentRecovery(stored, head).planRepairs(lostNames)) {
      if (repair.missingRanges().isEmpty()) {
        String name = repair.segments().getFirst().index();
        Frontier end = repair.computeEnd();
        SegmentIndex.Encoded encoded = SegmentIndex.encode(repair.files(), end);
        frontiers.put(name, end);
        indexes.put(name, SegmentIndex.decode(encoded.bytes(), encoded.frontierLength()));
      }
    }
  }
}
