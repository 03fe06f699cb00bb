package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * How far an {@link AsOfReader} has read one bucket. It names offsets and no files, so it stays
 * valid under a new plan. The rows are read in windows of versions, each with its own first pass.
 */
final class BucketProgress {
  private final VersionRange range;

  /** Every row below this version has been returned or rejected. */
  private long nextVersion;

  /** Null between windows. */
  private @Nullable SupersededVersions superseded;

  // The changes whose previous offsets are in the superseded versions.
  private long collectedStartOffset;
  private long collectedEndOffset;

  /** Null unless the scan selects keys. */
  private @Nullable KeyMatches matches;

  /** The newest base in which the keys were probed. */
  private long probedBaseEndOffset;

  BucketProgress(VersionRange range) {
    this.range = range;
    nextVersion = range.startVersion();
  }

  int getBucket() {
    return range.bucket();
  }

  boolean isFinished() {
    return nextVersion >= range.endVersion();
  }

  /** Must not be called once the bucket is finished. */
  VersionRange getRemainingRange() {
    return range.withVersions(nextVersion, range.endVersion());
  }

  /** Returns the memory that one window of all remaining versions needs at most. */
  long computeMaxBytes(BucketHistory history) {
    long remainingBytes =
        SupersededVersions.computeMaxBytes(
            range.endVersion() - nextVersion, range.endOffset() - getFirstChange(history));
    return remainingBytes + (superseded == null ? 0 : superseded.getByteCount());
  }

  /** Begins a window, or continues the open one under {@code history}. */
  void openWindow(BucketHistory history, long maxBytes) {
    long startOffset = getFirstChange(history);
    // An older base needs changes that the first pass has skipped.
    boolean isNew =
        superseded == null
            || nextVersion >= superseded.getEndVersion()
            || startOffset < collectedStartOffset;
    if (isNew) {
      superseded = new SupersededVersions(nextVersion, range.endVersion(), maxBytes);
    }
    if (isNew || collectedEndOffset < startOffset) {
      collectedStartOffset = startOffset;
      collectedEndOffset = startOffset;
    }
  }

  /** Begins to probe the keys, or continues under {@code history}. */
  void openMatches(BucketHistory history) {
    // An older base needs changes that the probe has not seen.
    if (matches == null || history.baseEndOffset() < probedBaseEndOffset) {
      matches = new KeyMatches(range.bucket(), nextVersion, /* maxGap= */ 0);
    }
    probedBaseEndOffset = history.baseEndOffset();
  }

  KeyMatches getMatches() {
    return requireNonNull(matches);
  }

  OffsetRange getUnprobedVersions() {
    return new OffsetRange(
        range.bucket(),
        Math.min(getMatches().getProbedEndOffset(), range.endVersion()),
        range.endVersion());
  }

  /** Returns false if the probe proves that no row of {@code [startOffset, endOffset)} matters. */
  boolean isRelevant(long startOffset, long endOffset) {
    return matches == null
        || (matches.mayMatch(range.startVersion(), range.endVersion())
            && matches.mayMatch(startOffset, endOffset));
  }

  /** Frees the window's memory. */
  void closeWindow() {
    superseded = null;
  }

  SupersededVersions getSuperseded() {
    return requireNonNull(superseded);
  }

  /** Returns the changes that the window's first pass has yet to read. */
  OffsetRange getUncollectedChanges() {
    return new OffsetRange(range.bucket(), collectedEndOffset, range.endOffset());
  }

  /** Returns the versions that the window's second pass has yet to read. */
  OffsetRange getUnexaminedVersions() {
    return new OffsetRange(range.bucket(), nextVersion, getSuperseded().getEndVersion());
  }

  void recordCollected(long endOffset) {
    collectedEndOffset = Math.max(collectedEndOffset, endOffset);
  }

  void recordExamined(long endVersion) {
    nextVersion = Math.max(nextVersion, endVersion);
  }

  long sumPositions() {
    return nextVersion + collectedEndOffset + (matches == null ? 0 : matches.getProbedEndOffset());
  }

  /** Only a change after both a row and the base can supersede the row. */
  private long getFirstChange(BucketHistory history) {
    return Math.max(history.baseEndOffset(), nextVersion);
  }
}
