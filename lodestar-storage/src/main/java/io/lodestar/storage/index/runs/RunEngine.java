package io.lodestar.storage.index.runs;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLookup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each bucket as immutable runs ordered by sort key. A flush adds one run per changed
 * bucket, and a manifest names the live runs. Filters and block indexes in memory make a lookup
 * cost about one disk read.
 */
public final class RunEngine implements IndexEngine {
  private static final Logger LOG = LoggerFactory.getLogger(RunEngine.class);

  /** Writes wait while a bucket has more runs than this. */
  private static final int MAX_RUN_COUNT = 96;

  private final Disk disk;
  private final Disk runDisk;
  private final Path path;
  private final RunDirectory directory;
  private final RunCatalog catalog;
  private final FilterCache filters;
  private final MergeScheduler merges;
  private final LongAdder blockReadCount = new LongAdder();
  private final LongAdder flushedBytes = new LongAdder();

  public RunEngine(
      Environment environment,
      EventLoop loop,
      Disk disk,
      Path path,
      long filterBudgetBytes,
      boolean usesDirectIo) {
    this.disk = disk;
    runDisk = usesDirectIo ? disk.withDirectIo() : disk;
    this.path = path;
    directory =
        new RunDirectory(runDisk, path, environment.newBackgroundExecutor("index-delete", 1));
    catalog = new RunCatalog(environment, disk, path);
    filters = new FilterCache(filterBudgetBytes);
    merges =
        new MergeScheduler(
            loop, environment.newBackgroundExecutor("index-merge", 1), directory, catalog, filters);
  }

  @Override
  public List<StoredBucket> recoverBuckets(CorruptionListener listener) throws IOException {
    disk.createDirectories(path);
    // After a process crash, the manifest's name may be visible without being durable.
    disk.syncDirectory(path);
    Map<Long, List<RunDescriptor>> manifest = Map.of();
    boolean isDamaged = false;
    try {
      manifest = catalog.readManifest();
    } catch (CorruptIndexException e) {
      LOG.error("Discarding the index in {}: {}", path, e.getMessage());
      isDamaged = true;
    }
    List<StoredBucket> buckets = new ArrayList<>();
    for (Map.Entry<Long, List<RunDescriptor>> entry : manifest.entrySet()) {
      try {
        buckets.add(recoverBucket(entry.getKey(), entry.getValue()));
      } catch (CorruptIndexException e) {
        LOG.error(
            "Discarding the index of bucket {}: {}",
            GroupIds.format(entry.getKey()),
            e.getMessage());
        isDamaged = true;
      }
    }
    catalog.setPartitions(buckets.stream().map(each -> (RunPartition) each.partition()).toList());
    directory.endRecovery();
    if (isDamaged) {
      // File ids may be reused after the next restart, so the manifest must forget the lost runs.
      catalog.commit(List.of(), runsByPartition -> {});
    }
    merges.start(listener);
    return buckets;
  }

  @Override
  public Partition createPartition(long groupId) {
    return new RunPartition(groupId);
  }

  @Override
  public void commit(List<Update> updates, List<Partition> droppedPartitions) throws IOException {
    boolean bypassesCache = updates.stream().noneMatch(update -> update.coverage().isPartial());
    try (RunWriter writer = new RunWriter(directory, filters.getBudgetBytes(), bypassesCache)) {
      for (Update update : updates) {
        writeRun(writer, update);
      }
      List<Run> newRuns = writer.finish();
      catalog.commit(
          newRuns,
          runsByPartition -> {
            droppedPartitions.forEach(
                partition -> runsByPartition.remove((RunPartition) partition));
            for (int i = 0; i < updates.size(); i++) {
              addRun(runsByPartition, updates.get(i), newRuns.get(i));
            }
          });
      flushedBytes.add(writer.getWrittenLength());
    }
    merges.schedulePlanning();
  }

  @Override
  public int getMaxLookupCount() {
    return runDisk.getMaxReadCount();
  }

  @Override
  public void readRows(List<RowLookup> lookups) {
    blockReadCount.add(RunSearch.searchAll(runDisk, lookups));
  }

  @Override
  public boolean isBacklogged() {
    return catalog.getMaxRunCount() > MAX_RUN_COUNT;
  }

  @Override
  public void resumeMerges() {
    merges.schedulePlanning();
  }

  @Override
  public Statistics getStatistics() {
    long metadataBytes = 0;
    for (RunPartition partition : catalog.getPartitions()) {
      metadataBytes += partition.getRuns().stream().mapToLong(Run::getMemoryBytes).sum();
    }
    return new Statistics(
        metadataBytes,
        directory.getTotalLength(),
        blockReadCount.sum(),
        flushedBytes.sum(),
        merges.getMergedBytes());
  }

  @Override
  public void close() {
    merges.close();
    catalog.close();
    directory.close();
  }

  private StoredBucket recoverBucket(long groupId, List<RunDescriptor> descriptors)
      throws IOException {
    List<Run> runs = new ArrayList<>();
    try {
      for (RunDescriptor descriptor : descriptors) {
        runs.add(Run.open(directory.openFile(descriptor.fileId()), descriptor));
      }
      RunPartition partition = new RunPartition(groupId);
      partition.setRuns(runs);
      return new StoredBucket(groupId, partition, runs.getFirst().readState());
    } catch (CorruptIndexException e) {
      runs.forEach(Run::release);
      throw e;
    }
  }

  private static void addRun(Map<RunPartition, List<Run>> runsByPartition, Update update, Run run) {
    RunPartition partition = (RunPartition) update.partition();
    partition.coverage = update.coverage();
    List<Run> runs = runsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    runs.removeIf(old -> old.getGeneration() <= update.coverage().supersededGeneration());
    runs.addFirst(run);
  }

  private void writeRun(RunWriter writer, Update update) throws IOException {
    writer.beginRun(
        update.length() + update.state().length, filters.getFilterWordCount(update.rowCount()));
    try (RowIterator rows = update.rows().get()) {
      while (rows.advance()) {
        writer.addRow(rows);
      }
    }
    writer.endRun(update.state(), update.generation());
  }
}
