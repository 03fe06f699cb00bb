package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.plan.RangeIndex;
import java.io.IOException;
import java.util.Optional;

/** Throws if the newest commit has the changelog file {@code fileName}, and that is unreadable. */
public record VerifyFileTask(TableInfo table, String fileName) implements MaintenanceTask {
  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    Optional<ChangelogFile> file = index.getStore().findFile(index.getHead(), fileName);
    if (file.isPresent()) {
      index.getStore().verifyFile(file.get());
    }
    return Result.EMPTY;
  }
}
