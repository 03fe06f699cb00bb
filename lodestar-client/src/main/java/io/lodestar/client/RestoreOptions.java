package io.lodestar.client;

import io.lodestar.core.row.Timestamps;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Admin#restoreTable} copies.
 *
 * @param asOf the time of the last change to restore, or null for all
 * @param replicaCount 0 for that of the source
 * @param tieredOnly accepts a copy without the source's untiered changes, so that its buckets need
 *     no leader
 * @param skipsOldHistory starts each bucket's history at its newest base. The rows are the same,
 *     and older files may be damaged.
 * @param ignoresTransactions copies every available change, and not only those up to a cut. The
 *     copy can then have part of a transaction.
 */
public record RestoreOptions(
    @Nullable Instant asOf,
    int replicaCount,
    boolean tieredOnly,
    boolean skipsOldHistory,
    boolean ignoresTransactions) {
  /** Restores whole transactions. */
  public RestoreOptions(
      @Nullable Instant asOf, int replicaCount, boolean tieredOnly, boolean skipsOldHistory) {
    this(asOf, replicaCount, tieredOnly, skipsOldHistory, /* ignoresTransactions= */ false);
  }

  long getMaxTimestampMicros() {
    return asOf == null ? Long.MAX_VALUE : Timestamps.toMicros(asOf);
  }
}
