package io.lodestar.core.admin;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A restored table that does not own every file yet.
 *
 * @param pinned whether the source's cluster keeps its files for this restore
 * @param remainingBytes the length of the files to copy, or null while that is unknown
 * @param error why the last attempt failed, or null. It is repeated.
 */
public record IncompleteRestore(
    String name,
    UUID uuid,
    UUID sourceUuid,
    State state,
    boolean pinned,
    @Nullable Long remainingBytes,
    @Nullable String error) {
  /** The progress of the restore. */
  public enum State {
    /** The current rows are being copied, or loaded into the indexes. */
    PREPARING,
    /** The table serves, and reads its older history from the source's files. */
    SERVING,
    /** The table was dropped. Nothing is copied, and the pin stays until it is purged. */
    DROPPED
  }
}
