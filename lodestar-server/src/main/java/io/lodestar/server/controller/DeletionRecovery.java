package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;

/** Keeps a forced recovery from deleting history for an edit that may never have committed. */
final class DeletionRecovery {
  private DeletionRecovery() {}

  /**
   * Returns the metadata of a recovered log without the drop or the shorter retention that its last
   * edit made, if any. A drop that has fenced a bucket starts again, without its purge.
   *
   * @param committed an older version than {@code stored}, which supplies the previous options
   */
  static ClusterMetadata revertUnconfirmedDeletion(
      ClusterMetadata stored, ClusterMetadata committed, ChangeVersions changes) {
    var editor = new MetadataEditor(stored);
    for (TableMetadata table : stored.tables().values()) {
      TableInfo info = table.info();
      TableDrop drop = table.drop();
      if (drop != null && drop.version() == stored.version()) {
        editor.revertDrop(info.id());
      }
      TableMetadata previous = committed.tables().get(info.id());
      if (previous != null
          && previous.info().uuid().equals(info.uuid())
          && changes.wasChangedAt(ChangeVersions.getOptionsSubject(info.uuid()), stored.version())
          && RetentionOption.getMicros(previous.info()) > RetentionOption.getMicros(info)) {
        editor.updateTable(info.withOptions(previous.info().options()));
      }
    }
    return editor.build();
  }
}
