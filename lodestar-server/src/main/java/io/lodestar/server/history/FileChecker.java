package io.lodestar.server.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.Optional;

/**
 * Reads a changelog file that a client could not, and reports it if the fault is not the client's.
 * Used on the control loop.
 */
final class FileChecker {
  private final HistoryService service;
  private boolean busy;

  FileChecker(HistoryService service) {
    this.service = service;
  }

  /**
   * Ignores a request during another one, which leaves the other read threads to plans. The client
   * repeats it with its read.
   */
  Empty startCheck(TableInfo table, String location) {
    checkArgument(location != null, "the request has no location");
    int nameStart = location.lastIndexOf("changelog/");
    if (!busy && nameStart >= 0) {
      busy = true;
      service
          .readBlobStore(() -> checkFile(table, location.substring(nameStart)))
          .whenComplete((_, _) -> busy = false);
    }
    return Empty.INSTANCE;
  }

  private Empty checkFile(TableInfo table, String name) throws IOException {
    RangeIndex index = service.getReader().openIndex(table);
    Optional<ChangelogFile> file = index.getStore().findFile(index.getHead(), name);
    try {
      if (file.isPresent()) {
        index.getStore().verifyFile(file.get());
      }
    } catch (UnreadableFileException e) {
      service.getReader().getStore().reportReadFailure(e);
    }
    return Empty.INSTANCE;
  }
}
