package io.lodestar.history.maintenance;

import com.google.common.hash.Hashing;
import io.lodestar.core.rpc.Json;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import java.io.IOException;

/**
 * Stores the result of a task beside its files, so that a later controller leader that issues the
 * same task gets it without the work. The result has the stamp of the files: while a commit can
 * accept them, neither is collected.
 */
final class TaskCheckpoint {
  private TaskCheckpoint() {}

  /** The work of a task. */
  interface Work {
    MaintenanceTask.Result run() throws IOException;
  }

  /**
   * Runs {@code work}, unless a task with an equal {@code stamp} and {@code input} has finished.
   */
  static MaintenanceTask.Result runOnce(TableStore store, long stamp, Object input, Work work)
      throws IOException {
    String name =
        ObjectNames.getResultName(stamp, Hashing.sha256().hashBytes(Json.encode(input)).toString());
    if (store.getBlobStore().exists(store.getBlobName(name))) {
      return store.readDocument(name, MaintenanceTask.Result.class);
    }
    MaintenanceTask.Result result = work.run();
    store.writeDocument(name, result);
    return result;
  }
}
