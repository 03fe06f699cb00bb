package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import java.util.UUID;

/**
 * A forced recovery of the controller can forget a column that a log or history holds. A column
 * that is added before that one is restored would take its index, and so its values.
 */
final class ColumnRecovery {
  private ColumnRecovery() {}

  /**
   * Returns the metadata of a recovered log without the column that its last edit added, if any.
   * Edits commit one at a time, so that is the only one that the lost majority can have replaced,
   * perhaps with another column of the same index. If it did commit and has values, it is restored.
   */
  static ClusterMetadata removeUnconfirmedColumn(ClusterMetadata stored, ChangeVersions changes) {
    var editor = new MetadataEditor(stored);
    for (TableMetadata table : stored.tables().values()) {
      String subject = ChangeVersions.getColumnsSubject(table.info().uuid());
      if (changes.hasRecordedChange(subject)
          && changes.findConflict(subject, stored.version() - 1).isPresent()) {
        Schema schema = table.info().schema();
        editor.updateTable(table.info().withSchema(schema.getPrefix(schema.getVersion() - 1)));
      }
    }
    return editor.build();
  }

  /** Throws a retriable error unless the metadata has every stored column of {@code tableUuid}. */
  static void checkComplete(Leadership leadership, ControllerState state, UUID tableUuid) {
    ClusterMetadata metadata = leadership.getMetadata();
    long recoveryCount = MetadataVersions.countRecoveries(metadata.version());
    if (recoveryCount == 0) {
      return;
    }
    for (TableMetadata table : metadata.tables().values()) {
      if (table.info().uuid().equals(tableUuid)
          && !table.isDropped()
          && !isKnownComplete(table.info(), state.getChangeVersions())) {
        checkReplicas(table, leadership.getTracker(), recoveryCount);
        if (!state.getModules().stream()
            .allMatch(module -> module.isDefinitionStored(table.info()))) {
          throw newIncompleteException(table.info(), "its history");
        }
      }
    }
  }

  /** Returns whether {@code table} was created, or has passed the check, since the recovery. */
  private static boolean isKnownComplete(TableInfo table, ChangeVersions changes) {
    return changes.hasRecordedChange(ChangeVersions.getNameSubject(table.name()))
        || changes.hasRecordedChange(ChangeVersions.getColumnsSubject(table.uuid()));
  }

  private static void checkReplicas(TableMetadata table, NodeTracker tracker, long recoveryCount) {
    TableInfo info = table.info();
    for (int bucket = 0; bucket < info.bucketCount(); bucket++) {
      // Only a leader is known to have applied every entry that can still commit.
      if (tracker.findLeaderReport(info.getGroupId(bucket)) == null) {
        throw newIncompleteException(info, "a leader of bucket " + bucket);
      }
      // A follower can have the column in its old metadata, and log it once it leads.
      for (int nodeId : table.buckets().get(bucket).getHosts()) {
        NodeReport report = tracker.findReport(nodeId);
        if (report == null
            || MetadataVersions.countRecoveries(report.metadataVersion()) < recoveryCount
            || report.unknownSchemaTableIds().contains(info.id())) {
          throw newIncompleteException(info, "node " + nodeId);
        }
      }
    }
  }

  private static RpcException newIncompleteException(TableInfo table, String source) {
    return new RpcException(
        RpcError.UNAVAILABLE,
        "nodes were declared lost, and the controller has yet to compare the columns of table '%s' with %s"
            .formatted(table.name(), source));
  }
}
