package io.lodestar.kafka.group;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.kafka.log.TopicLog;
import io.lodestar.kafka.table.EpochOffset;
import io.lodestar.kafka.table.ReaderStore;
import io.lodestar.kafka.table.ReaderStore.ReaderSnapshot;
import io.lodestar.kafka.table.TableSource;
import io.lodestar.kafka.table.TopicName;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.errors.InvalidGroupIdException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.Errors;

/** The named reader that holds one group's offsets in one topic. */
record GroupReader(String groupId, TopicLog log, Caller caller) {
  /** Identifies the reader, also across a re-creation of its table. */
  record Key(UUID tableUuid, String name) {}

  static void checkGroupId(String groupId) {
    try {
      ReaderRpcs.checkReaderName(groupId + TopicName.ENVELOPE_SUFFIX);
      if (!groupId.endsWith(TopicName.ENVELOPE_SUFFIX)) {
        return;
      }
    } catch (IllegalArgumentException _) {
      // The message below names the rules for groups.
    }
    throw new InvalidGroupIdException(
        "invalid group id '%s'; expected a letter or digit, then those or '_.-', %d characters at most, not ending in '%s'"
            .formatted(
                groupId,
                Limits.MAX_NAME_LENGTH - TopicName.ENVELOPE_SUFFIX.length(),
                TopicName.ENVELOPE_SUFFIX));
  }

  static String toGroupId(String readerName) {
    return readerName.endsWith(TopicName.ENVELOPE_SUFFIX)
        ? readerName.substring(0, readerName.length() - TopicName.ENVELOPE_SUFFIX.length())
        : readerName;
  }

  String getName() {
    return log.getName().hasEnvelopes() ? groupId + TopicName.ENVELOPE_SUFFIX : groupId;
  }

  Key getKey() {
    return new Key(log.getSource().getInfo().uuid(), getName());
  }

  boolean isCallerAdmin() {
    return caller.hasPermission(Permission.ADMIN, log.getName().table());
  }

  /** Acts for the caller, so the cluster refuses another caller's reader. */
  ReaderStore openStore() {
    return log.getSource().openReaders(caller.isNode() ? null : caller.name());
  }

  ReaderSnapshot findSnapshot() {
    return openStore().findReader(getName());
  }

  /**
   * Fails if a consumer would start anew because the offsets were dropped with an earlier table.
   */
  void checkNotRecreated(ReaderSnapshot snapshot) {
    if (snapshot.offsets().isEmpty() && log.getSource().getInfo().reusesName()) {
      throw new PolicyViolationException(
          "group '%s' has no offsets in topic '%s', whose table replaced another of that name; reset the group's offsets"
              .formatted(groupId, log.getName()));
    }
  }

  /**
   * Returns {@code offsets} in their buckets' current epochs, to which those without one belong.
   * Fails if a declared loss has removed changes below one of them.
   */
  @CanIgnoreReturnValue
  Map<Integer, EpochOffset> verifyOffsets(Map<Integer, EpochOffset> offsets) {
    TableSource source = log.getSource();
    Map<Integer, EpochOffset> ends = source.findEnds(offsets.keySet());
    if (ends.size() < offsets.size()) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
    }
    Map<Integer, EpochOffset> verified = new HashMap<>();
    offsets.forEach(
        (bucket, offset) -> {
          int epoch = requireNonNull(ends.get(bucket)).epoch();
          if (offset.epoch() != EpochOffset.UNKNOWN_EPOCH && offset.epoch() < epoch) {
            long commonEndOffset = source.findCommonEndOffset(bucket, offset.epoch(), epoch);
            if (offset.offset() > commonEndOffset) {
              throw new PolicyViolationException(
                  "group '%s' is at offset %d of partition %d of topic '%s', whose changes from offset %d on were lost; reset the group's offsets"
                      .formatted(groupId, offset.offset(), bucket, log.getName(), commonEndOffset));
            }
          }
          verified.put(bucket, new EpochOffset(offset.offset(), epoch));
        });
    return verified;
  }
}
