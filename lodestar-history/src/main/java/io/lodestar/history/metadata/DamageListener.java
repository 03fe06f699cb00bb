package io.lodestar.history.metadata;

import java.util.SortedMap;
import java.util.UUID;

/** Learns, on any thread, of files that a reader could not read. */
public interface DamageListener {
  DamageListener NONE = new DamageListener() {};

  /** {@code endOffsets} identifies one base for each of some buckets. */
  default void onUnreadableBases(UUID tableUuid, SortedMap<Integer, Long> endOffsets) {}

  default void onUnreadableChangelogFile(UUID tableUuid, String name) {}

  /** {@code failure} of a read of the table's metadata may also be an outage of the store. */
  default void onMetadataFailure(UUID tableUuid, RuntimeException failure) {}
}
