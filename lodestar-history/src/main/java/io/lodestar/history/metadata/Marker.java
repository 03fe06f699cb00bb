package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;

/**
 * The blob store's record that the controller has committed a head. Markers have consecutive
 * sequences, and a replica deletes no WAL above the newest one's {@code tieredOffsets}.
 *
 * @param head the name of the {@link Head}
 */
public record Marker(long sequence, String head, long[] tieredOffsets) {
  /** Returns the number of tiered changes, including expired ones. */
  public long countChanges() {
    return Arrays.stream(tieredOffsets).sum();
  }

  /** Throws {@link IllegalStateException} if {@code later} takes back a tiered offset. */
  void checkSuccessor(Marker later) {
    for (int bucket = 0; bucket < tieredOffsets.length; bucket++) {
      checkState(
          later.tieredOffsets[bucket] >= tieredOffsets[bucket],
          "bucket %s is tiered to %s in commit %s, but to %s in commit %s",
          bucket,
          tieredOffsets[bucket],
          sequence,
          later.tieredOffsets[bucket],
          later.sequence);
    }
  }
}
