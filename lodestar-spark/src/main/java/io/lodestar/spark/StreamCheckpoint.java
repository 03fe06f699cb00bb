package io.lodestar.spark;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.Table;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * Binds the directory of a source in a stream's checkpoint to one table, with an empty file whose
 * name has the table's UUID. Iceberg's offsets hold only a snapshot id.
 *
 * @param isBound false if the checkpoint was started without this jar
 */
record StreamCheckpoint(String location, boolean isBound) {
  /** States that the table has not been dropped since the checkpoint was started. */
  static final String TRUST_OPTION = "trust-old-checkpoint";

  private static final String FILE_PREFIX = "lodestar-table-";

  /** Since release 0.3.0, snapshot ids are at least this, and differ between tables. */
  private static final long MIN_UNIQUE_SNAPSHOT_ID = 1L << 62;

  static StreamCheckpoint open(
      String location, Configuration configuration, Table table, CaseInsensitiveStringMap options) {
    try {
      var directory = new Path(location);
      FileSystem files = directory.getFileSystem(configuration);
      var binding = new Path(directory, FILE_PREFIX + table.uuid());
      FileStatus[] entries =
          files.exists(directory) ? files.listStatus(directory) : new FileStatus[0];
      for (FileStatus entry : entries) {
        String name = entry.getPath().getName();
        if (name.equals(binding.getName())) {
          return new StreamCheckpoint(location, true);
        }
        if (name.startsWith(FILE_PREFIX)) {
          throw new IllegalStateException(
              "the checkpoint %s is that of another table than %s, or of a dropped one of that name; use a new checkpoint, and rebuild the output"
                  .formatted(location, table.name()));
        }
      }
      boolean canBind = entries.length == 0 || options.getBoolean(TRUST_OPTION, false);
      if (canBind) {
        files.create(binding).close();
      }
      return new StreamCheckpoint(location, canBind);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the checkpoint " + location, e);
    }
  }

  /** Checks an offset that was read from the checkpoint. That of an empty table has the id -1. */
  void checkSnapshotId(long snapshotId) {
    if (!isBound && snapshotId >= 0 && snapshotId < MIN_UNIQUE_SNAPSHOT_ID) {
      throw new IllegalStateException(
          "the checkpoint %s has the snapshot id %d from before Lodestar 0.3.0, which does not identify its table; if the table was not dropped or restored since the stream started, set the option %s=true once, and otherwise use a new checkpoint"
              .formatted(location, snapshotId, TRUST_OPTION));
    }
  }
}
