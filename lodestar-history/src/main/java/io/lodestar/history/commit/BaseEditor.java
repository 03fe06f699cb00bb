package io.lodestar.history.commit;

import static java.util.Objects.requireNonNull;

import io.lodestar.history.Retention;
import io.lodestar.history.iceberg.IcebergWriter;
import io.lodestar.history.iceberg.TableKind;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Derives the bases and earliest offsets of a commit from its parent's. */
final class BaseEditor {
  private static final int MAX_BASES_PER_BUCKET = 32;

  /** A base is redundant if a scan without it reads at most this many changes per row. */
  private static final int MAX_CHANGES_PER_ROW = 4;

  private final Head parent;
  private final Commit.Context context;
  private final ObjectNames names;
  private final IcebergWriter iceberg;
  private final long[] earliestOffsets;
  private final SortedMap<Integer, BasePage.Reference> pages;
  private final List<BaseSummary> summaries;

  BaseEditor(Head parent, Commit.Context context, ObjectNames names, IcebergWriter iceberg) {
    this.parent = parent;
    this.context = context;
    this.names = names;
    this.iceberg = iceberg;
    earliestOffsets = parent.earliestOffsets().clone();
    pages = new TreeMap<>(parent.basePages());
    summaries = new ArrayList<>(parent.baseSummaries());
  }

  long[] getEarliestOffsets() {
    return earliestOffsets;
  }

  SortedMap<Integer, BasePage.Reference> getPages() {
    return pages;
  }

  List<BaseSummary> getSummaries() {
    return summaries;
  }

  /** Adds those of {@code newBases} that are newer than their bucket's newest base. */
  void addBases(List<Base> newBases) {
    SortedMap<Integer, List<Base>> edits = new TreeMap<>();
    for (Base base : newBases) {
      int bucket = base.bucket();
      checkTiered(base);
      if (base.endOffset() > summaries.get(bucket).endOffset()) {
        List<Base> bases = edits.computeIfAbsent(bucket, this::readBases);
        bases.add(base.withCommit(parent.sequence() + 1, context.clusterAgeMicros()));
        pruneBases(bases, earliestOffsets[bucket]);
        summaries.set(bucket, summarizeBases(bases, context.nowMicros()));
      }
    }
    writePages(edits, true);
  }

  void insertBases(List<Base> newBases) {
    SortedMap<Integer, List<Base>> edits = new TreeMap<>();
    for (Base base : newBases) {
      checkTiered(base);
      int bucket = base.bucket();
      if (base.endOffset() >= earliestOffsets[bucket]) {
        List<Base> bases = edits.computeIfAbsent(bucket, this::readBases);
        bases.removeIf(other -> other.endOffset() == base.endOffset());
        // Expiry waits for the oldest base, which may have been committed after this one's changes.
        bases.replaceAll(
            other ->
                other.endOffset() < base.endOffset()
                        && other.clusterAgeMicros() > base.clusterAgeMicros()
                    ? other.withCommit(other.sequence(), base.clusterAgeMicros())
                    : other);
        bases.add(base.withCommit(parent.sequence() + 1, base.clusterAgeMicros()));
        bases.sort(Comparator.comparingLong(Base::endOffset));
        summaries.set(bucket, summarizeBases(bases, summaries.get(bucket).createdMicros()));
      }
    }
    writePages(edits, true);
  }

  private void checkTiered(Base base) {
    if (base.endOffset() > parent.tiered().offsets()[base.bucket()]) {
      throw new CommitConflictException(
          "the base of bucket "
              + base.bucket()
              + " at offset "
              + base.endOffset()
              + " is not tiered");
    }
  }

  /** Replaces the files of those of {@code replacements} that have not been removed meanwhile. */
  void replaceBases(List<Base> replacements) {
    SortedMap<Integer, List<Base>> edits = new TreeMap<>();
    for (Base replacement : replacements) {
      edits
          .computeIfAbsent(replacement.bucket(), this::readBases)
          .replaceAll(
              base ->
                  base.endOffset() == replacement.endOffset()
                      ? base.withFiles(replacement.files())
                          .withCommit(parent.sequence() + 1, base.clusterAgeMicros())
                      : base);
    }
    writePages(edits, true);
  }

  void expireBases(SortedMap<Integer, Long> endOffsets) {
    // The retention may have been extended since the update was queued.
    Retention.Cutoff cutoff =
        Retention.of(context.table()).getCutoff(context.nowMicros(), context.clusterAgeMicros());
    SortedMap<Integer, List<Base>> edits = new TreeMap<>();
    endOffsets.forEach(
        (bucket, endOffset) -> {
          List<Base> bases = readBases(bucket);
          bases.removeIf(base -> base.endOffset() < endOffset);
          if (bases.isEmpty()) {
            // The repair of a lost page has dropped the base.
            return;
          }
          Base oldest = bases.getFirst();
          // If the base has been pruned, its successor is not verified.
          if (oldest.endOffset() == endOffset
              && cutoff.isAfter(oldest.timestamp(), oldest.clusterAgeMicros())) {
            earliestOffsets[bucket] = endOffset;
            summaries.set(bucket, summarizeBases(bases, summaries.get(bucket).createdMicros()));
            edits.put(bucket, bases);
          }
        });
    writePages(edits, false);
  }

  /** Returns whether a page other than {@code repairedPageNames} is missing or damaged. */
  boolean hasLostPage(Set<String> repairedPageNames) {
    TableStore store = context.store();
    return pages.entrySet().stream()
        .filter(page -> !repairedPageNames.contains(page.getValue().name()))
        .anyMatch(
            page ->
                DamagedObjects.readIfIntact(store, () -> store.readBasePage(parent, page.getKey()))
                    .isEmpty());
  }

  /**
   * Writes every page again, with new manifests, except {@code lostPageNames}, which {@link
   * #repairPages} writes. It must precede the other edits.
   */
  void rewritePages(Set<String> lostPageNames) {
    SortedMap<Integer, List<Base>> edits = new TreeMap<>();
    pages.forEach(
        (number, page) -> {
          if (!lostPageNames.contains(page.name())) {
            int bucket = number * BasePage.BUCKET_COUNT;
            edits.put(bucket, readBases(bucket));
          }
        });
    writePages(edits, true);
  }

  /** A bucket of a lost page is due for a new base at once, if it has later changes. */
  void repairPages(HistoryUpdate.RepairMetadata repair) {
    SortedMap<Integer, List<Base>> edits = new TreeMap<>();
    pages.forEach(
        (number, page) -> {
          int firstBucket = number * BasePage.BUCKET_COUNT;
          List<Base> remainingBases = repair.basesByPage().get(page.name());
          if (remainingBases != null) {
            int endBucket = firstBucket + BasePage.BUCKET_COUNT;
            for (int bucket = firstBucket; bucket < endBucket; bucket++) {
              List<Base> bases = new BasePage(remainingBases).getBases(bucket);
              edits.put(bucket, bases);
              if (bucket < summaries.size()) {
                summaries.set(
                    bucket,
                    bases.isEmpty() ? BaseSummary.createEmpty(0) : summarizeBases(bases, 0));
              }
            }
          } else if (repair.damagedNames().contains(page.name())
              || page.listManifests().stream()
                  .map(Manifest::name)
                  .anyMatch(repair.damagedNames()::contains)) {
            edits.put(firstBucket, readBases(firstBucket));
          }
        });
    writePages(edits, true);
  }

  /** Removes redundant bases, but never the newest nor the one at {@code earliestOffset}. */
  private void pruneBases(List<Base> bases, long earliestOffset) {
    Retention retention = Retention.of(context.table());
    while (true) {
      int cheapest = -1;
      long cheapestGap = Long.MAX_VALUE;
      for (int index = earliestOffset > 0 ? 1 : 0; index < bases.size() - 1; index++) {
        Base next = bases.get(index + 1);
        long gap = next.endOffset() - (index == 0 ? 0 : bases.get(index - 1).endOffset());
        long weight = Math.max(next.countRows(), context.baseMinChanges());
        boolean neededForExpiry =
            !retention.equals(Retention.FOREVER)
                && (index == 0
                    || next.timestamp() - bases.get(index - 1).timestamp()
                        > retention.getGranularityMicros());
        boolean removable =
            !neededForExpiry
                && (gap / MAX_CHANGES_PER_ROW <= weight || bases.size() > MAX_BASES_PER_BUCKET);
        if (removable && gap < cheapestGap) {
          cheapest = index;
          cheapestGap = gap;
        }
      }
      if (cheapest < 0) {
        return;
      }
      bases.remove(cheapest);
    }
  }

  private BaseSummary summarizeBases(List<Base> bases, long createdMicros) {
    Base newest = bases.getLast();
    Optional<Base> nextExpiring =
        bases.stream()
            .filter(base -> base.endOffset() > earliestOffsets[base.bucket()])
            .findFirst();
    return new BaseSummary(
        newest.endOffset(),
        newest.timestamp(),
        newest.countRows(),
        createdMicros,
        nextExpiring.map(Base::timestamp).orElse(Long.MAX_VALUE),
        nextExpiring.map(Base::clusterAgeMicros).orElse(0L),
        newest.files().stream().mapToLong(Base.BaseFile::length).sum(),
        bases.stream().mapToInt(Base::dropVersion).min().orElseThrow());
  }

  private List<Base> readBases(int bucket) {
    return new ArrayList<>(
        context.store().readBasePage(parent, BasePage.getPageNumber(bucket)).getBases(bucket));
  }

  private void writePages(SortedMap<Integer, List<Base>> edits, boolean newestBasesChanged) {
    for (int number : edits.keySet().stream().map(BasePage::getPageNumber).distinct().toList()) {
      List<Base> allBases = new ArrayList<>();
      List<Base> newestBases = new ArrayList<>();
      for (int slot = 0; slot < BasePage.BUCKET_COUNT; slot++) {
        int bucket = number * BasePage.BUCKET_COUNT + slot;
        List<Base> bases = edits.containsKey(bucket) ? edits.get(bucket) : readBases(bucket);
        if (!bases.isEmpty()) {
          allBases.addAll(bases);
          newestBases.add(bases.getLast());
        }
      }
      Manifest manifest =
          newestBasesChanged
              ? iceberg.writeBaseManifest(TableKind.SNAPSHOT, newestBases)
              : requireNonNull(pages.get(number)).manifest();
      String name = context.store().writeBasePage(new BasePage(allBases), names);
      pages.put(
          number,
          new BasePage.Reference(
              name,
              manifest,
              iceberg.writeBaseManifest(TableKind.BASES, allBases),
              allBases.stream().mapToLong(Base::countBorrowedBytes).sum()));
    }
  }
}
