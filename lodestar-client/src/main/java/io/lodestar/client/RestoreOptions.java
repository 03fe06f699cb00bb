package io.lodestar.client;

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
 */
public record RestoreOptions(
    @Nullable Instant asOf, int replicaCount, boolean tieredOnly, boolean skipsOldHistory) {}
