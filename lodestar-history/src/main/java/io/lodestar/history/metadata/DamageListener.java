package io.lodestar.history.metadata;

import java.util.SortedMap;
import java.util.UUID;

/** Learns, on any thread, of bases that a reader could not read. */
public interface DamageListener {
  DamageListener NONE = (_, _) -> {};

  /** {@code endOffsets} identifies one base for each of some buckets. */
  void onUnreadableBases(UUID tableUuid, SortedMap<Integer, Long> endOffsets);
}
