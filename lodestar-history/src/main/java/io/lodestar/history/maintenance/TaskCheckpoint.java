package io.lodestar.history.maintenance;

import com.google.common.hash.Hashing;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.rpc.Json;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the result of a task beside its files, so that a later controller leader that issues the
 * same task gets it without the work. The result has the stamp of the files: while a commit can
 * accept them, neither is collected.
 */
final class TaskCheckpoint {
  private static final Logger LOG = LoggerFactory.getLogger(TaskCheckpoint.class);

  private TaskCheckpoint() {}

  /** The work of a task. */
  interface Work {
    MaintenanceTask.Result run() throws IOException;
  }

  /**
   * Runs {@code work}, unless a task with an equal {@code stamp} and {@code input} has finished,
   * and its files are still intact.
   */
  static MaintenanceTask.Result runOnce(TableStore store, long stamp, Object input, Work work)
      throws IOException {
    String name =
        ObjectNames.getResultName(stamp, Hashing.sha256().hashBytes(Json.encode(input)).toString());
    if (store.getBlobStore().exists(store.getBlobName(name))) {
      try {
        return readVerifiedResult(store, name);
      } catch (UnreadableFileException | MalformedDataException e) {
        LOG.warn("Repeating the task of {}: {}", store.getLocation(name), e.getMessage());
      }
    }
    MaintenanceTask.Result result = work.run();
    store.writeDocument(name, result);
    return result;
  }

  private static MaintenanceTask.Result readVerifiedResult(TableStore store, String name)
      throws IOException {
    MaintenanceTask.Result result = store.readDocument(name, MaintenanceTask.Result.class);
    for (ChangelogFile file : result.files()) {
      store.verifyFile(file);
    }
    for (Base base : result.bases()) {
      BaseFiles.verifyFiles(store, base.bucket(), base.files());
    }
    return result;
  }
}
