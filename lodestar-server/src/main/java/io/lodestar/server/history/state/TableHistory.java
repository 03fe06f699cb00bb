package io.lodestar.server.history.state;

import com.google.errorprone.annotations.FormatMethod;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.LogSummary;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated history state of one table. Its size depends on the bucket count and the files
 * that await publication, not on the length of the history. A method that rejects a command throws
 * {@link RpcException} and changes nothing.
 */
public final class TableHistory {
  /**
   * The stored form. The collection and the lost objects are null before format version 4, and the
   * erasure before 5.
   */
  public record Snapshot(
      Marker published,
      List<ChangelogFile> acceptedFiles,
      int[] epochs,
      long fence,
      @Nullable CollectionProgress collection,
      @Nullable List<LostObject> lostObjects,
      @Nullable HistoryErasure erasure) {}

  /** Bounds the state while the blob store takes uploads but commits fail. */
  private static final int MAX_ACCEPTED_RANGE_COUNT = 200_000;

  /** Bounds the accepted files of all tables. From half of it, a table may have only one. */
  static final long MAX_TOTAL_ACCEPTED_BYTES = 64 << 20;

  private final List<ChangelogFile> acceptedFiles = new ArrayList<>();
  private final int[] epochs;

  /** The last commit. Its marker may not be written yet. Sequence 0 stands for none. */
  private Marker published;

  /** The published offsets, advanced by {@link #acceptedFiles}. */
  private long[] acceptedOffsets;

  private int acceptedRangeCount;
  private long acceptedBytes;

  /** Invariant: {@code fence <= published.sequence()}, so a fresh stamp is never refused. */
  private long fence;

  private CollectionProgress collection;
  private List<LostObject> lostObjects;
  private HistoryErasure erasure;

  public TableHistory(int bucketCount) {
    this(
        new Snapshot(
            new Marker(0, "", new long[bucketCount]),
            List.of(),
            new int[bucketCount],
            0,
            null,
            null,
            HistoryErasure.NEW_TABLE));
  }

  public TableHistory(Snapshot snapshot) {
    published = snapshot.published();
    acceptedOffsets = published.tieredOffsets().clone();
    epochs = snapshot.epochs();
    fence = snapshot.fence();
    collection = Objects.requireNonNullElse(snapshot.collection(), CollectionProgress.INITIAL);
    lostObjects = Objects.requireNonNullElse(snapshot.lostObjects(), List.of());
    erasure = Objects.requireNonNullElse(snapshot.erasure(), HistoryErasure.UNKNOWN);
    snapshot.acceptedFiles().forEach(this::addFile);
  }

  public Snapshot createSnapshot() {
    return new Snapshot(published, acceptedFiles, epochs, fence, collection, lostObjects, erasure);
  }

  public long getFence() {
    return fence;
  }

  public CollectionProgress getCollection() {
    return collection;
  }

  void setCollection(CollectionProgress progress) {
    collection = progress;
    erasure = erasure.withProgress(progress);
    // They may have been accepted since the leader's proposal.
    acceptedFiles.forEach(file -> erasure = erasure.withFile(file));
  }

  public HistoryErasure getErasure() {
    return erasure;
  }

  public List<LostObject> getLostObjects() {
    return lostObjects;
  }

  void setLostObjects(List<LostObject> objects) {
    lostObjects = objects;
  }

  public Marker getPublished() {
    return published;
  }

  public List<ChangelogFile> getAcceptedFiles() {
    return Collections.unmodifiableList(acceptedFiles);
  }

  public long getAcceptedOffset(int bucket) {
    return acceptedOffsets[checkBucket(bucket)];
  }

  public int getEpoch(int bucket) {
    return epochs[checkBucket(bucket)];
  }

  public void checkCapacity() {
    if (acceptedRangeCount >= MAX_ACCEPTED_RANGE_COUNT) {
      throw new RpcException(
          RpcError.UNAVAILABLE,
          acceptedRangeCount
              + " ranges await publication; the limit is "
              + MAX_ACCEPTED_RANGE_COUNT);
    }
  }

  /** Returns an upper bound of what the accepted files add to a snapshot. */
  public long getAcceptedBytes() {
    return acceptedBytes;
  }

  /**
   * Only the leader checks this, because a logged command must apply as it did in earlier releases.
   */
  public void checkTotalCapacity(long totalBytes) {
    long limitBytes = MAX_TOTAL_ACCEPTED_BYTES / (acceptedFiles.isEmpty() ? 1 : 2);
    if (totalBytes >= limitBytes) {
      throw new RpcException(
          RpcError.UNAVAILABLE,
          "the ranges of all tables that await publication take %d bytes; the limit is %d"
              .formatted(totalBytes, limitBytes));
    }
  }

  void acceptFile(ChangelogFile file, int[] rangeEpochs) {
    checkCapacity();
    checkStamp(ObjectNames.parseStamp(file.name()));
    checkPrecondition(
        rangeEpochs.length == file.ranges().size(), "%s lacks an epoch for a range", file.name());
    for (int index = 0; index < rangeEpochs.length; index++) {
      FileRange range = file.ranges().get(index);
      long acceptedOffset = getAcceptedOffset(range.bucket());
      checkPrecondition(
          range.startOffset() == acceptedOffset,
          "%s does not start at the accepted offset %s",
          range,
          acceptedOffset);
      checkPrecondition(
          rangeEpochs[index] >= epochs[range.bucket()],
          "%s is from epoch %s; the bucket is in epoch %s",
          range,
          rangeEpochs[index],
          epochs[range.bucket()]);
    }
    addFile(file);
  }

  public void publish(HistoryCommand.Publish command) {
    checkPrecondition(
        command.sequence() == published.sequence() + 1,
        "commit %s does not follow commit %s",
        command.sequence(),
        published.sequence());
    checkStamp(command.minStamp());
    long[] tieredOffsets = published.tieredOffsets().clone();
    List<ChangelogFile> files = acceptedFiles.subList(0, command.fileCount());
    for (ChangelogFile file : files) {
      file.ranges().forEach(range -> tieredOffsets[range.bucket()] = range.endOffset());
      acceptedRangeCount -= file.ranges().size();
      acceptedBytes -= estimateJsonBytes(file);
    }
    files.clear();
    published = new Marker(command.sequence(), command.head(), tieredOffsets);
  }

  void checkContinuation(HistoryCommand.PublishFiles command) {
    List<String> names = command.fileNames();
    checkPrecondition(
        command.parentHead().equals(published.head())
            && command.publish().fileCount() == names.size()
            && acceptedFiles.stream()
                .limit(names.size())
                .map(ChangelogFile::name)
                .toList()
                .equals(names),
        "commit %s does not continue head %s and its accepted files",
        command.publish().head(),
        published.head());
  }

  void adoptMarker(Marker marker) {
    checkPrecondition(
        marker.sequence() >= published.sequence() && marker.tieredOffsets().length == epochs.length,
        "marker %s with %s buckets cannot replace commit %s",
        marker.sequence(),
        marker.tieredOffsets().length,
        published.sequence());
    if (!marker.head().equals(published.head())) {
      // The lost majority may have collected the head that this collection keeps.
      collection = CollectionProgress.INITIAL;
      erasure = HistoryErasure.UNKNOWN;
    }
    published = marker;
    acceptedFiles.clear();
    acceptedRangeCount = 0;
    acceptedBytes = 0;
    acceptedOffsets = marker.tieredOffsets().clone();
    // The lost commands may have raised the fence this far.
    fence = marker.sequence();
  }

  void raiseFence(long newFence) {
    checkPrecondition(
        newFence <= published.sequence(),
        "fence %s exceeds commit %s",
        newFence,
        published.sequence());
    fence = Math.max(fence, newFence);
  }

  public void raiseEpoch(int bucket, int epoch) {
    epochs[bucket] = Math.max(getEpoch(bucket), epoch);
  }

  private void addFile(ChangelogFile file) {
    acceptedFiles.add(file);
    erasure = erasure.withFile(file);
    acceptedRangeCount += file.ranges().size();
    acceptedBytes += estimateJsonBytes(file);
    file.ranges().forEach(range -> acceptedOffsets[range.bucket()] = range.endOffset());
  }

  private static long estimateJsonBytes(ChangelogFile file) {
    return 128L
        + file.name().length()
        + 192L * file.ranges().size()
        + file.logs().values().stream()
            .mapToLong(
                log -> 27 + 11L * log.linkedTableIds().size() + 33L * log.terms().terms().size())
            .sum()
        + file.logs().values().stream()
            .map(LogSummary::unreliableTimes)
            .mapToLong(
                times -> 80L * (times.ranges().size() + (times.regression() == null ? 0 : 1)))
            .sum();
  }

  private void checkStamp(long stamp) {
    checkPrecondition(stamp >= fence, "stamp %s is below the fence %s", stamp, fence);
  }

  public int checkBucket(int bucket) {
    if (bucket < 0 || bucket >= epochs.length) {
      throw new RpcException(
          RpcError.INVALID_ARGUMENT, "bucket " + bucket + " is outside 0.." + (epochs.length - 1));
    }
    return bucket;
  }

  @FormatMethod
  private static void checkPrecondition(boolean condition, String template, Object... values) {
    if (!condition) {
      throw new RpcException(RpcError.FAILED_PRECONDITION, String.format(template, values));
    }
  }
}
