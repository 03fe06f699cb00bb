package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a forced recovery from deleting history for an edit that may never have committed. */
final class DeletionRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionRecovery.class);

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
      if (changes.wasChangedAt(ChangeVersions.getOptionsSubject(info.uuid()), stored.version())) {
        revertRetention(
            editor,
            info,
            committed.version() == stored.version() - 1 ? committed.tables().get(info.id()) : null);
      }
    }
    return editor.build();
  }

  /** If {@code previous} is unknown (null), only an unlimited retention is safe. */
  private static void revertRetention(
      MetadataEditor editor, TableInfo table, @Nullable TableMetadata previous) {
    var options = new TreeMap<>(previous == null ? table.options() : previous.info().options());
    if (previous == null) {
      options.put(RetentionOption.NAME, "forever");
    }
    TableInfo reverted = table.withOptions(options);
    if (RetentionOption.getMicros(reverted) > RetentionOption.getMicros(table)) {
      LOG.warn(
          "The options {} of table '{}' may not have committed, and are replaced with {}",
          table.options(),
          table.name(),
          options);
      editor.updateTable(reverted);
    }
  }
}
