package io.lodestar.history.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bases of {@link #BUCKET_COUNT} consecutive buckets, by bucket and end offset. A commit
 * rewrites only the pages that it changes.
 */
public record BasePage(List<Base> bases) {
  public static final int BUCKET_COUNT = 32;
  public static final BasePage EMPTY = new BasePage(List.of());

  /** A stored page, and the Iceberg manifest of its newest bases unless those have no rows. */
  public record Reference(String name, @Nullable Manifest manifest) {}

  /** Returns the number of the page that holds {@code bucket}. */
  public static int getPageNumber(int bucket) {
    return bucket / BUCKET_COUNT;
  }

  /** Returns the bases of {@code bucket}, oldest first. */
  public List<Base> getBases(int bucket) {
    return bases.stream().filter(base -> base.bucket() == bucket).toList();
  }
}
