package io.lodestar.core.admin;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A table whose history is in the cluster's blob store.
 *
 * @param lastChangeMicros the timestamp of its newest tiered change, or null if it has none
 * @param changelogBytes the length of its changelog files
 * @param borrowedBytes the length of the files that its own restore has yet to copy
 * @param error why its newest commit is unreadable, or null. The lengths are then 0.
 */
public record RestorableTable(
    String name,
    UUID uuid,
    State state,
    @Nullable Long lastChangeMicros,
    long changelogBytes,
    long borrowedBytes,
    @Nullable String error) {
  /** What this cluster knows of the table. */
  public enum State {
    LIVE,
    DROPPED,
    /** It belongs to another cluster, which may be lost. */
    EXTERNAL
  }
}
