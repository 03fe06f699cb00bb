package io.lodestar.server.controller;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The metadata version at which an administration call last changed each subject: a table name, a
 * table's options or columns, or a node. Evicting a subject raises a floor that stands for all
 * unknown ones, so the bound on the size can refuse a very late call, but never admits one.
 */
final class ChangeVersions {
  static final int MAX_SUBJECT_COUNT = 4096;

  /** The stored form. {@code versions} is in the order of the changes. */
  record Snapshot(long floorVersion, Map<String, Long> versions) {}

  private final SequencedMap<String, Long> versions;
  private long floorVersion;

  /** Assumes that every subject changed at {@code floorVersion}. */
  ChangeVersions(long floorVersion) {
    this(new Snapshot(floorVersion, Map.of()));
  }

  ChangeVersions(Snapshot snapshot) {
    floorVersion = snapshot.floorVersion();
    versions = new LinkedHashMap<>(snapshot.versions());
  }

  static String getNameSubject(String tableName) {
    return "table name '" + tableName.toLowerCase(Locale.ROOT) + "'";
  }

  static String getOptionsSubject(UUID tableUuid) {
    return "the options of table " + tableUuid;
  }

  static String getColumnsSubject(UUID tableUuid) {
    return "the columns of table " + tableUuid;
  }

  static String getNodeSubject(int nodeId) {
    return "node " + nodeId;
  }

  Snapshot createSnapshot() {
    return new Snapshot(floorVersion, versions);
  }

  /** Assumes that every subject may have changed at {@code version}, and keeps what is known. */
  void raiseFloor(long version) {
    floorVersion = Math.max(floorVersion, version);
  }

  /** Returns whether {@code subject} is known to have changed since the last forced recovery. */
  boolean hasRecordedChange(String subject) {
    return hasRecordedChange(subject, floorVersion);
  }

  /** Returns whether {@code subject} is known to have changed after {@code baseVersion}. */
  boolean hasRecordedChange(String subject, long baseVersion) {
    return versions.getOrDefault(subject, baseVersion) > baseVersion;
  }

  /** Returns whether the last recorded change of {@code subject} created {@code version}. */
  boolean wasChangedAt(String subject, long version) {
    return Long.valueOf(version).equals(versions.get(subject));
  }

  void recordChange(String subject, long version) {
    versions.putLast(subject, version);
    if (versions.size() > MAX_SUBJECT_COUNT) {
      floorVersion = Math.max(floorVersion, versions.pollFirstEntry().getValue());
    }
  }

  /**
   * Returns the refusal of a call if {@code subject} may have changed after its {@code
   * baseVersion}.
   */
  Optional<RpcException> findConflict(@Nullable String subject, long baseVersion) {
    if (subject == null
        || Math.max(versions.getOrDefault(subject, 0L), floorVersion) <= baseVersion) {
      return Optional.empty();
    }
    return Optional.of(
        new RpcException(
            RpcError.FAILED_PRECONDITION,
            "another call %s changed %s since this call began at metadata version %d"
                .formatted(hasRecordedChange(subject) ? "has" : "may have", subject, baseVersion)));
  }
}
