package io.lodestar.core.admin;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A dropped table that has not been purged.
 *
 * @param expiresAtMicros an estimate of when it will be purged, or null before it is tiered
 */
public record DroppedTable(
    String name, UUID uuid, State state, long droppedAtMicros, @Nullable Long expiresAtMicros) {
  /** The progress of the drop. */
  public enum State {
    /** Some bucket may still serve, so the name is not free yet. */
    FENCING,
    /** The replicas still hold changes that the blob store lacks. A restore waits for them. */
    TIERING,
    RESTORABLE
  }
}
