package io.lodestar.parquet;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the bases that one reader could not read. A base only caches a replay, so the reader's
 * next plan can start from an older one, or from offset 0.
 */
public final class BaseFallback {
  private final SortedMap<Integer, Long> unreadableBases = new TreeMap<>();
  private @Nullable String missingObjectName;

  /** Returns, by bucket, the end offset of the oldest unreadable base. */
  public SortedMap<Integer, Long> getUnreadableBases() {
    return new TreeMap<>(unreadableBases);
  }

  public void excludeBase(int bucket, long endOffset) {
    unreadableBases.merge(bucket, endOffset, Math::min);
  }

  /** Records a failed read of {@code histories}, and returns whether it excluded another base. */
  @CanIgnoreReturnValue
  public boolean recordFailure(IOException failure, List<BucketHistory> histories) {
    BucketHistory history = findOwner(failure, histories);
    if (history == null || isExcluded(history)) {
      return false;
    }
    String fileName = ((UnreadableFileException) failure).getFileName();
    // Each plan can name another endpoint of the store.
    String objectName = fileName.substring(fileName.lastIndexOf('/') + 1);
    // A collected base looks missing too, but not again in a new plan.
    if (!(failure instanceof CorruptFileException) && !objectName.equals(missingObjectName)) {
      missingObjectName = objectName;
      return false;
    }
    excludeBase(history.bucket(), history.baseEndOffset());
    return true;
  }

  /** Returns whether {@code failure} is in an excluded base that the plan could not avoid. */
  public boolean isUnrecoverable(IOException failure, List<BucketHistory> histories) {
    BucketHistory history = findOwner(failure, histories);
    return history != null && isExcluded(history);
  }

  /** Returns the history whose base has the file that {@code failure} names, or null. */
  public static @Nullable BucketHistory findOwner(
      IOException failure, List<BucketHistory> histories) {
    if (failure instanceof UnreadableFileException unreadable) {
      for (BucketHistory history : histories) {
        if (history.base().stream()
            .anyMatch(slice -> slice.getFileName().equals(unreadable.getFileName()))) {
          return history;
        }
      }
    }
    return null;
  }

  private boolean isExcluded(BucketHistory history) {
    return history.baseEndOffset()
        >= unreadableBases.getOrDefault(history.bucket(), Long.MAX_VALUE);
  }
}
