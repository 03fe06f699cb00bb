package io.lodestar.storage.index.runs;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.storage.index.engine.ValueFilter;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests the merges of {@link IndexEngine#startErasure}. Each bucket of the table first gets a
 * merge of all its runs. Then the live runs leave every older file that also has a dead one, of
 * whichever table, since a restart forgets whose it was.
 */
final class RunEraser {
  private static final Logger LOG = LoggerFactory.getLogger(RunEraser.class);
  private static final long UNKNOWN_FILE_ID = -1;

  /** The erasure of one table. */
  static final class Erasure {
    private final int tableId;
    private final long number;

    /** The files from this one on were created after the merges. */
    private long endFileId = UNKNOWN_FILE_ID;

    private volatile boolean isDone;

    private Erasure(int tableId, long number) {
      this.tableId = tableId;
      this.number = number;
    }

    boolean isDone() {
      return isDone;
    }
  }

  private final RunDirectory directory;
  private final RunCatalog catalog;
  private final TableCompressors compressors;
  private final Map<Integer, Erasure> erasuresByTableId = new ConcurrentSkipListMap<>();

  RunEraser(RunDirectory directory, RunCatalog catalog, TableCompressors compressors) {
    this.directory = directory;
    this.catalog = catalog;
    this.compressors = compressors;
  }

  /** Replaces an unfinished erasure of the table, which then never ends. Thread-safe. */
  Erasure startErasure(int tableId, @Nullable ValueFilter filter) {
    var erasure = new Erasure(tableId, compressors.replaceCompressor(tableId, filter));
    erasuresByTableId.put(tableId, erasure);
    return erasure;
  }

  /**
   * Called on the merge executor before each planning. Blocks.
   *
   * @param minJobErasureNumber every merge in progress was planned after this erasure had started
   */
  void requestMerges(long minJobErasureNumber) {
    if (erasuresByTableId.isEmpty()) {
      return;
    }
    ListMultimap<Integer, RunPartition> partitionsByTable =
        Multimaps.index(catalog.getPartitions(), each -> GroupIds.getTableId(each.getGroupId()));
    long endFileId = UNKNOWN_FILE_ID;
    for (Erasure erasure : erasuresByTableId.values()) {
      // An earlier job may yet write the rows of a partition that has been dropped.
      if (erasure.endFileId == UNKNOWN_FILE_ID
          && !requestFullMerges(erasure, partitionsByTable.get(erasure.tableId))
          && minJobErasureNumber >= erasure.number) {
        erasure.endFileId = directory.getNextFileId();
      }
      endFileId = Math.max(endFileId, erasure.endFileId);
    }
    if (endFileId != UNKNOWN_FILE_ID) {
      finishErasures(vacateFiles(endFileId));
    }
  }

  /** Returns whether one of {@code partitions} still has a run from before {@code erasure}. */
  private static boolean requestFullMerges(Erasure erasure, List<RunPartition> partitions) {
    boolean hasOldRun = false;
    for (RunPartition partition : partitions) {
      List<Run> runs = partition.getRuns();
      if (runs.stream().anyMatch(run -> run.erasureNumber < erasure.number)) {
        hasOldRun = true;
        if (runs.stream().noneMatch(run -> run.isMerging)) {
          partition.isFullMergeRequested = true;
        }
      }
    }
    return hasOldRun;
  }

  /** Returns the id of the first file with dead data, or {@code endFileId} if that is lower. */
  private long vacateFiles(long endFileId) {
    ListMultimap<Long, RunDescriptor> runsByFileId = ArrayListMultimap.create();
    Set<Long> symbolFileIds = new HashSet<>();
    for (RunPartition partition : catalog.getPartitions()) {
      for (Run run : partition.getRuns()) {
        runsByFileId.put(run.getDescriptor().fileId(), run.getDescriptor());
        symbolFileIds.add(run.getDescriptor().getSymbolFileId());
      }
    }
    long firstFileId = endFileId;
    for (RunFile file : directory.getFiles()) {
      List<RunDescriptor> runs = runsByFileId.get(file.getId());
      if (file.getId() < endFileId
          && !symbolFileIds.contains(file.getId())
          && (runs.isEmpty() || hasDeadRun(file, runs))) {
        // A file without runs is being written or read, or awaits its deletion.
        file.mustBeVacated = !runs.isEmpty();
        firstFileId = Math.min(firstFileId, file.getId());
      }
    }
    return firstFileId;
  }

  /** Runs are adjacent, apart from a padding that is shorter than the checksums of any run. */
  private static boolean hasDeadRun(RunFile file, List<RunDescriptor> liveRuns) {
    long position = 0;
    for (RunDescriptor run :
        ImmutableList.sortedCopyOf(Comparator.comparingLong(RunDescriptor::position), liveRuns)) {
      if (run.position() - position > PagedBlockIndex.TRAILER_LENGTH) {
        return true;
      }
      position = run.position() + run.getTotalLength();
    }
    return position < file.getLength();
  }

  private void finishErasures(long firstRemainingFileId) {
    List<Erasure> finished =
        erasuresByTableId.values().stream()
            .filter(
                each -> each.endFileId != UNKNOWN_FILE_ID && each.endFileId <= firstRemainingFileId)
            .toList();
    try {
      if (!finished.isEmpty()) {
        directory.syncDeletions();
        finished.forEach(erasure -> erasure.isDone = true);
        finished.forEach(erasure -> erasuresByTableId.remove(erasure.tableId, erasure));
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete erased index files; retrying: {}", e.toString());
    }
  }
}
