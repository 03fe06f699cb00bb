package io.lodestar.kafka.group;

import com.google.common.collect.Maps;
import io.lodestar.kafka.table.EpochOffset;
import io.lodestar.kafka.table.ReaderStore.ReaderSnapshot;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/**
 * Reads and commits one group's offsets, one call at a time. Two fences guard a commit: {@link
 * GroupMembers} refuses a former member, and the reader's generation a former coordinator.
 */
final class GroupOffsets {
  private final GroupMembers members;

  /** The generations that this coordinator has started. */
  private final Map<GroupReader.Key, Long> generations = new HashMap<>();

  /**
   * The epoch in which each partition's consumer started, for clients whose commits name no epoch.
   */
  private final Map<GroupReader.Key, Map<Integer, Integer>> startEpochs = new HashMap<>();

  GroupOffsets(GroupMembers members) {
    this.members = members;
  }

  /** Fences the earlier coordinators of {@code readers}. Closes the group if a later one exists. */
  synchronized void claimReaders(Collection<GroupReader> readers) {
    for (GroupReader reader : readers) {
      findOwnSnapshot(reader);
    }
  }

  /** Returns the offsets at which a consumer of {@code buckets} continues, if they are valid. */
  synchronized Map<Integer, EpochOffset> resumeBuckets(GroupReader reader, Set<Integer> buckets) {
    ReaderSnapshot snapshot = reader.findSnapshot();
    reader.checkNotRecreated(snapshot);
    Map<Integer, EpochOffset> stored = Maps.filterKeys(snapshot.offsets(), buckets::contains);
    Map<Integer, EpochOffset> verified = reader.verifyOffsets(stored);
    recordEpochs(reader, verified);
    return verified;
  }

  /** {@code memberCheck} runs here, so that no commit follows that of a partition's next owner. */
  synchronized void commitForMember(
      GroupReader reader, Map<Integer, EpochOffset> offsets, Runnable memberCheck) {
    memberCheck.run();
    ReaderSnapshot snapshot = findOwnSnapshot(reader);
    reader.checkNotRecreated(snapshot);
    Map<Integer, Integer> epochs = startEpochs.getOrDefault(reader.getKey(), Map.of());
    Map<Integer, EpochOffset> withEpochs = new HashMap<>(offsets);
    withEpochs.replaceAll(
        (bucket, offset) ->
            offset.epoch() != EpochOffset.UNKNOWN_EPOCH
                ? offset
                : new EpochOffset(offset.offset(), epochs.getOrDefault(bucket, offset.epoch())));
    Map<Integer, EpochOffset> verified = reader.verifyOffsets(withEpochs);
    // Only an operator replaces a committed offset that a loss has invalidated.
    reader.verifyOffsets(
        Maps.filterEntries(
            snapshot.offsets(),
            stored ->
                stored.getValue().epoch()
                    < verified.getOrDefault(stored.getKey(), stored.getValue()).epoch()));
    generations.put(
        reader.getKey(), reader.openStore().commitOffsets(reader.getName(), snapshot, verified));
    recordEpochs(reader, verified);
  }

  /** Commits for an operator, or for a consumer that assigns partitions itself. */
  synchronized void commitWithoutMember(
      GroupReader reader, Map<Integer, EpochOffset> offsets, Runnable emptinessCheck) {
    emptinessCheck.run();
    generations.remove(reader.getKey());
    ReaderSnapshot snapshot = reader.findSnapshot();
    // An administrator may reset another caller's reader, which keeps its owner.
    boolean actsAsAdmin = reader.isCallerAdmin() && snapshot.exists();
    (actsAsAdmin ? reader.log().getSource().openReaders(null) : reader.openStore())
        .commitOffsets(reader.getName(), snapshot, reader.verifyOffsets(offsets));
  }

  private ReaderSnapshot findOwnSnapshot(GroupReader reader) {
    long generation =
        generations.computeIfAbsent(
            reader.getKey(), key -> reader.openStore().startGeneration(key.name()));
    ReaderSnapshot snapshot = reader.findSnapshot();
    if (snapshot.generation() != generation) {
      members.close();
      throw Errors.UNKNOWN_MEMBER_ID.exception();
    }
    return snapshot;
  }

  private void recordEpochs(GroupReader reader, Map<Integer, EpochOffset> offsets) {
    startEpochs
        .computeIfAbsent(reader.getKey(), _ -> new HashMap<>())
        .putAll(Maps.transformValues(offsets, EpochOffset::epoch));
  }
}
