package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the table's own changelog files that were committed after {@code minStamp}. The result has
 * the newest few that are missing or damaged.
 */
public record VerifyTask(TableInfo table, long minStamp) implements MaintenanceTask {
  /** Bounds the length of the result. */
  private static final int MAX_RANGE_COUNT = 20_000;

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex index = reader.openIndex(table);
    TableStore store = index.getStore();
    List<ChangelogFile> unreadableFiles = new ArrayList<>();
    int rangeCount = 0;
    for (Segment segment : index.getHead().segments().reversed()) {
      if (segment.manifest().sequence() <= minStamp) {
        continue;
      }
      for (ChangelogFile file : store.readIndex(segment).getFiles().reversed()) {
        if (file.sequence() > minStamp
            && !ObjectNames.isBorrowed(file.name())
            && rangeCount < MAX_RANGE_COUNT) {
          try {
            store.verifyFile(file);
          } catch (UnreadableFileException _) {
            unreadableFiles.add(file);
            rangeCount += file.ranges().size();
          }
        }
      }
    }
    return new Result(unreadableFiles.reversed(), List.of());
  }
}
