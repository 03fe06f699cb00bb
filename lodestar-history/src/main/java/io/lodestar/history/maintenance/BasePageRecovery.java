package io.lodestar.history.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import io.lodestar.history.iceberg.IcebergVerifier;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.BasePage;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Manifest;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.parquet.BucketRange;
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
import org.jspecify.annotations.Nullable;

/**
 * Derives the newest and the earliest bases of a lost base page. The first have the current rows
 * even if the changelog is damaged too, and the second cannot be recomputed. Blocks.
 */
public final class BasePageRecovery {
  private record BaseId(int bucket, long endOffset) {}

  private final TableStore store;
  private final Head head;
  private final int pageNumber;
  private final long clusterAgeMicros;

  /** The bases of the page's manifests, which have no timestamps. */
  private final Map<BaseId, Base> listedBases = new HashMap<>();

  /** A newest base gets the age {@code clusterAgeMicros}, which can only delay its expiry. */
  public BasePageRecovery(TableStore store, Head head, int pageNumber, long clusterAgeMicros) {
    this.store = store;
    this.head = head;
    this.pageNumber = pageNumber;
    this.clusterAgeMicros = clusterAgeMicros;
  }

  /** Returns the bases by bucket and offset, or nothing unless all earliest ones are found. */
  public Optional<List<Base>> recoverBases() throws IOException {
    for (Manifest manifest : requireNonNull(head.basePages().get(pageNumber)).listManifests()) {
      readManifest(manifest);
    }
    List<Base> bases = new ArrayList<>();
    Set<BaseId> missingIds = new HashSet<>();
    int firstBucket = pageNumber * BasePage.BUCKET_COUNT;
    int endBucket = Math.min(firstBucket + BasePage.BUCKET_COUNT, head.table().bucketCount());
    for (int bucket = firstBucket; bucket < endBucket; bucket++) {
      Base newest = findNewestBase(bucket);
      long earliestOffset = head.earliestOffsets()[bucket];
      if (newest != null) {
        bases.add(newest);
      }
      if (earliestOffset > 0 && (newest == null || newest.endOffset() > earliestOffset)) {
        missingIds.add(new BaseId(bucket, earliestOffset));
      }
    }
    if (!missingIds.isEmpty()) {
      addEarlierBases(missingIds, bases);
    }
    bases.sort(Comparator.comparingInt(Base::bucket).thenComparingLong(Base::endOffset));
    return missingIds.isEmpty() ? Optional.of(bases) : Optional.empty();
  }

  private @Nullable Base findNewestBase(int bucket) {
    BaseSummary summary = head.baseSummaries().get(bucket);
    Base listed =
        listedBases.getOrDefault(
            new BaseId(bucket, summary.endOffset()),
            new Base(bucket, summary.endOffset(), 0, head.sequence(), List.of(), 0));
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
    Iterator<BasePage> pages = commits.streamBasePages(pageNumber).iterator();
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
        new Base(bucket, endOffset, 0, listedFiles.getFirst().sequence(), files, 0));
  }
}
