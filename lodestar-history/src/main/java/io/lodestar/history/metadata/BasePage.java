package io.lodestar.history.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bases of {@link #BUCKET_COUNT} consecutive buckets, by bucket and end offset. A commit
 * rewrites only the pages that it changes.
 */
public record BasePage(List<Base> bases) {
  public static final int BUCKET_COUNT = 32;
  public static final BasePage EMPTY = new BasePage(List.of());

  /**
   * A stored page and its Iceberg manifests, each of which is null if it would have no files.
   *
   * @param manifest lists the newest base of each bucket
   * @param allBasesManifest lists every base
   * @param borrowedByteCount the length of the files that a restore has yet to copy
   */
  public record Reference(
      String name,
      @Nullable Manifest manifest,
      @Nullable Manifest allBasesManifest,
      long borrowedByteCount) {
    public List<Manifest> listManifests() {
      return Stream.concat(Stream.ofNullable(manifest), Stream.ofNullable(allBasesManifest))
          .toList();
    }
  }

  /** Returns the number of the page that holds {@code bucket}. */
  public static int getPageNumber(int bucket) {
    return bucket / BUCKET_COUNT;
  }

  /** Returns the bases of {@code bucket}, oldest first. */
  public List<Base> getBases(int bucket) {
    return bases.stream().filter(base -> base.bucket() == bucket).toList();
  }
}
