package io.lodestar.client.stream;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that a table's readers have committed under their names. Committing after processing
 * gives at-least-once delivery across restarts; see {@link StreamStart.Committed}. Workers of
 * different buckets may share a name. A name belongs to the caller that first commits to it, and no
 * other may resume it or commit. Every call needs a controller majority.
 *
 * <p>A reader has a generation, which is 0 until it is first fenced, reset, deleted or given to
 * another owner. A stream that resumes it carries the generation in its positions, and a commit
 * from any other generation fails with {@link io.lodestar.client.ErrorCode#FAILED_PRECONDITION}.
 */
public interface NamedReaders {
  /**
   * One reader's progress in one bucket.
   *
   * @param endOffset null if the bucket's leader did not answer
   */
  record BucketLag(int bucket, long committedOffset, @Nullable Long endOffset) {
    public @Nullable Long countLag() {
      return endOffset == null ? null : Math.max(0, endOffset - committedOffset);
    }
  }

  /**
   * One reader's progress in the buckets for which it has committed an offset.
   *
   * @param owner null if it was created without TLS, or by release 0.2.0
   */
  record ReaderLag(
      String name,
      @Nullable String owner,
      Instant commitTime,
      TablePosition position,
      List<BucketLag> buckets) {
    /** Returns the changes after the committed offsets, or null if a leader did not answer. */
    public @Nullable Long countLag() {
      List<@Nullable Long> lags =
          buckets.stream().<@Nullable Long>map(BucketLag::countLag).toList();
      return lags.contains(null) ? null : lags.stream().mapToLong(Objects::requireNonNull).sum();
    }
  }

  /**
   * Stores the next offsets of some buckets, such as {@link ChangeStream#getPositions}. It fails if
   * one is below the committed offset, or beyond its bucket's end. Offsets without an epoch
   * therefore need their buckets' leaders.
   */
  void commitOffsets(String name, TablePosition position);

  /** Commits {@linkplain TablePosition#ofBareOffsets bare offsets} in generation 0. */
  default void commitOffsets(String name, Map<Integer, Long> offsets) {
    commitOffsets(name, TablePosition.ofBareOffsets(offsets));
  }

  /** Of concurrent commits of one bucket, one that a higher one overtakes fails. */
  CompletableFuture<?> commitOffsetsAsync(String name, TablePosition position);

  default CompletableFuture<?> commitOffsetsAsync(String name, Map<Integer, Long> offsets) {
    return commitOffsetsAsync(name, TablePosition.ofBareOffsets(offsets));
  }

  /**
   * Fences the reader's workers, and returns its offsets in the new generation. Call it once before
   * starting the workers that replace them. It creates an unknown reader.
   */
  @CanIgnoreReturnValue
  TablePosition startGeneration(String name);

  CompletableFuture<TablePosition> startGenerationAsync(String name);

  /**
   * Like {@link #startGeneration}, but also moves the buckets of {@code position} to its offsets,
   * which may be lower. An administrator may reset any reader.
   */
  @CanIgnoreReturnValue
  TablePosition resetOffsets(String name, TablePosition position);

  /** Like {@link #resetOffsets}, but fails unless the reader is in {@code expectedGeneration}. */
  CompletableFuture<TablePosition> resetOffsetsAsync(
      String name, long expectedGeneration, TablePosition position);

  /** Returns a reader's generation and committed offsets; no offsets if the name is unknown. */
  TablePosition findOffsets(String name);

  CompletableFuture<TablePosition> findOffsetsAsync(String name);

  /** Returns every reader with its lag, sorted by name. */
  List<ReaderLag> listLags();

  /** Gives an existing reader to the caller named {@code owner}. Needs the admin permission. */
  void setOwner(String name, String owner);

  /** Forgets a reader. Needs the admin permission. Does nothing if the name is unknown. */
  void deleteReader(String name);
}
