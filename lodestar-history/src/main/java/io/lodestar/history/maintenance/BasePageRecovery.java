package io.lodestar.history.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.iceberg.IcebergVerifier;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.BucketRange;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives the bases of a lost base page. Those at the earliest offsets cannot be recomputed, nor
 * can any above a lost changelog file. Blocks.
 */
public final class BasePageRecovery {
  private record BaseId(int bucket, long endOffset) {}

  private final TableStore store;
  private final Head head;
  private final int pageNumber;
  private final long clusterAgeMicros;

  /** The bases of the page's manifests, which have no timestamps. */
  private final Map<BaseId, Base> listedBases = new HashMap<>();

  /**
   * A base that no earlier page supplies gets the age {@code clusterAgeMicros}, which can only
   * delay its expiry.
   */
  public BasePageRecovery(TableStore store, Head head, int pageNumber, long clusterAgeMicros) {
    this.store = store;
    this.head = head;
    this.pageNumber = pageNumber;
    this.clusterAgeMicros = clusterAgeMicros;
  }

  /**
   * Returns the bases by bucket and offset, or nothing if it would drop one that current rows need.
   */
  public Optional<List<Base>> recoverBases() throws IOException {
    return recoverBases(/* needsEarliestBases= */ true);
  }

  /** Unless {@code needsEarliestBases}, the result may lack a base at an earliest offset. */
  Optional<List<Base>> recoverBases(boolean needsEarliestBases) throws IOException {
    for (Manifest manifest : requireNonNull(head.basePages().get(pageNumber)).listManifests()) {
      readManifest(manifest);
    }
    List<Base> bases = new ArrayList<>();
    Set<BaseId> missingIds = new HashSet<>();
    Set<Integer> bucketsToRecompute = new HashSet<>();
    int firstBucket = pageNumber * BasePage.BUCKET_COUNT;
    int endBucket = Math.min(firstBucket + BasePage.BUCKET_COUNT, head.table().bucketCount());
    for (int bucket = firstBucket; bucket < endBucket; bucket++) {
      Base newest = findNewestBase(bucket);
      long earliestOffset = head.earliestOffsets()[bucket];
      if (newest != null) {
        bases.add(newest);
      } else if (head.baseSummaries().get(bucket).endOffset() > earliestOffset) {
        bucketsToRecompute.add(bucket);
      }
      if (earliestOffset > 0 && (newest == null || newest.endOffset() > earliestOffset)) {
        missingIds.add(new BaseId(bucket, earliestOffset));
      }
    }
    if (!missingIds.isEmpty()) {
      addEarlierBases(missingIds, bases);
      addListedBases(missingIds, bases);
    }
    addIntermediateBases(bases);
    bases.sort(Comparator.comparingInt(Base::bucket).thenComparingLong(Base::endOffset));
    return (missingIds.isEmpty() || !needsEarliestBases) && hasChangelogFiles(bucketsToRecompute)
        ? Optional.of(bases)
        : Optional.empty();
  }

  private void addIntermediateBases(List<Base> bases) throws IOException {
    for (Base base : listedBases.values()) {
      if (base.endOffset() > head.earliestOffsets()[base.bucket()]
          && base.endOffset() < head.baseSummaries().get(base.bucket()).endOffset()) {
        recoverTimestamp(base).ifPresent(bases::add);
      }
    }
  }

  /** Moves the bases that the manifests describe from {@code missingIds} to {@code bases}. */
  private void addListedBases(Set<BaseId> missingIds, List<Base> bases) throws IOException {
    for (BaseId id : List.copyOf(missingIds)) {
      Base listed = listedBases.get(id);
      if (listed == null && hasListedAllRows()) {
        listed = new Base(id.bucket(), id.endOffset(), 0, head.sequence(), List.of(), 0, 0);
      }
      Optional<Base> base = listed == null ? Optional.empty() : recoverTimestamp(listed);
      if (base.isPresent()) {
        missingIds.remove(id);
        bases.add(base.get());
      }
    }
  }

  /** Returns whether the head's row count proves that each base without listed files is empty. */
  private boolean hasListedAllRows() {
    Manifest manifest = requireNonNull(head.basePages().get(pageNumber)).allBasesManifest();
    return !head.needsIcebergUpgrade()
        && listedBases.values().stream().mapToLong(Base::countRows).sum()
            == (manifest == null ? 0 : manifest.countRows());
  }

  /**
   * Returns {@code base} with the timestamp of its last change, or nothing if that is unreadable.
   * If retention has removed the change, the next one gives an upper bound, below which reads by
   * time are refused.
   */
  private Optional<Base> recoverTimestamp(Base base) throws IOException {
    var index = new RangeIndex(store, head);
    int bucket = base.bucket();
    try {
      long offset = base.endOffset() - 1;
      if (base.endOffset() == head.earliestOffsets()[bucket]) {
        offset = Math.max(offset, index.findFirstStoredOffset(bucket));
      }
      if (offset >= head.tiered().offsets()[bucket]) {
        return Optional.empty();
      }
      try (ChangelogReader changes =
          index.openChanges(List.of(new OffsetRange(bucket, offset, offset + 1)))) {
        long timestamp = requireNonNull(changes.readBatch()).timestampMicros();
        return Optional.of(
            Base.of(bucket, base.endOffset(), timestamp, base.files())
                .withCommit(base.sequence(), clusterAgeMicros));
      }
    } catch (UnreadableFileException _) {
      // A base without a timestamp cannot be kept.
    } catch (RuntimeException e) {
      DamagedObjects.throwUnlessDamage(store, e);
    }
    return Optional.empty();
  }

  /**
   * Returns whether the files below the newest bases of {@code buckets} exist, and reports one that
   * does not.
   */
  private boolean hasChangelogFiles(Set<Integer> buckets) {
    if (buckets.isEmpty()) {
      return true;
    }
    Predicate<FileRange> isNeeded =
        range ->
            buckets.contains(range.bucket())
                && range.endOffset() > head.earliestOffsets()[range.bucket()]
                && range.startOffset() < head.baseSummaries().get(range.bucket()).endOffset();
    Map<String, Long> lengthsByName = new TreeMap<>();
    head.segments().stream()
        .flatMap(
            segment -> DamagedObjects.readIfIntact(store, () -> store.readIndex(segment)).stream())
        .flatMap(index -> index.getFiles().stream())
        .filter(file -> file.ranges().stream().anyMatch(isNeeded))
        .forEach(file -> lengthsByName.put(file.name(), file.length()));
    List<String> missingNames = store.findMissingFiles(lengthsByName);
    missingNames.stream().limit(1).forEach(store::reportUnreadableChangelogFile);
    return missingNames.isEmpty();
  }

  private @Nullable Base findNewestBase(int bucket) {
    BaseSummary summary = head.baseSummaries().get(bucket);
    Base listed =
        listedBases.getOrDefault(
            new BaseId(bucket, summary.endOffset()),
            new Base(bucket, summary.endOffset(), 0, head.sequence(), List.of(), 0, 0));
    return summary.endOffset() > 0 && listed.countRows() == summary.rowCount()
        ? Base.of(bucket, summary.endOffset(), summary.timestamp(), listed.files())
            .withCommit(listed.sequence(), clusterAgeMicros)
        : null;
  }

  /**
   * Moves the bases that earlier versions of the page have from {@code missingIds} to {@code
   * bases}.
   */
  private void addEarlierBases(Set<BaseId> missingIds, List<Base> bases) {
    var commits = new EarlierCommits(store, head.sequence());
    addEarlierBases(commits, commits.streamBasePages(pageNumber).iterator(), missingIds, bases);
    if (!missingIds.isEmpty()) {
      addEarlierBases(commits, commits.streamStoredBasePages().iterator(), missingIds, bases);
    }
  }

  private void addEarlierBases(
      EarlierCommits commits, Iterator<BasePage> pages, Set<BaseId> missingIds, List<Base> bases) {
    while (!missingIds.isEmpty() && pages.hasNext()) {
      for (Base base : pages.next().bases()) {
        var id = new BaseId(base.bucket(), base.endOffset());
        Base listed = listedBases.get(id);
        if (missingIds.contains(id) && (listed != null || commits.hasOwnFiles(base))) {
          missingIds.remove(id);
          // A repair or a restore may have replaced the files since that version.
          bases.add(
              listed == null
                  ? base
                  : base.withFiles(listed.files())
                      .withCommit(listed.sequence(), base.clusterAgeMicros()));
        }
      }
    }
  }

  /** A manifest has no checksum, so all that a base needs is taken from the files' footers. */
  private void readManifest(Manifest manifest) throws IOException {
    List<IcebergVerifier.ListedFile> files =
        DamagedObjects.readIfIntact(store, () -> new IcebergVerifier(store).listFiles(manifest))
            .orElse(List.of());
    for (List<IcebergVerifier.ListedFile> baseFiles :
        Multimaps.asMap(Multimaps.index(files, IcebergVerifier.ListedFile::partition)).values()) {
      try {
        addListedBase(baseFiles);
      } catch (UnreadableFileException _) {
        // The base is damaged too.
      }
    }
  }

  /** {@code listedFiles} are in offset order, as the manifest was written. */
  private void addListedBase(List<IcebergVerifier.ListedFile> listedFiles) throws IOException {
    int bucket = listedFiles.getFirst().partition().getFirst().intValue();
    List<Base.BaseFile> files = new ArrayList<>();
    long endOffset = 0;
    for (IcebergVerifier.ListedFile file : listedFiles) {
      BucketRange range =
          FileVerifier.readRanges(
                  store.createOpener(), store.getLocation(file.name()), file.length())
              .getFirst();
      if (range.bucket() != bucket || range.startOffset() != endOffset) {
        return;
      }
      endOffset = range.endOffset();
      files.add(
          new Base.BaseFile(
              file.name(), file.length(), range.rowCount(), range.startOffset(), endOffset));
    }
    listedBases.put(
        new BaseId(bucket, endOffset),
        new Base(bucket, endOffset, 0, listedFiles.getFirst().sequence(), files, 0, 0));
  }
}
