package io.lodestar.storage.index.runs;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.Environment;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.IndexMemory;
import io.lodestar.storage.index.engine.RowLookup;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores each bucket as immutable runs ordered by sort key. A flush adds one run per changed
 * bucket, and a manifest names the live runs. Filters and block indexes in memory make a lookup
 * cost about one disk read.
 */
public final class RunEngine implements IndexEngine {
  private static final Logger LOG = LoggerFactory.getLogger(RunEngine.class);

  /** Writes are admitted in proportion to merges while a bucket has more runs than this. */
  private static final int MAX_UNTHROTTLED_RUN_COUNT = 96;

  private static final double MAX_ADMISSION_RATIO = 4;

  /** Each this many further runs halve the admission ratio. */
  private static final double HALVING_RUN_COUNT = 4;

  private final Disk disk;
  private final Disk runDisk;
  private final Path path;
  private final RunDirectory directory;
  private final RunCatalog catalog;
  private final BlockIndexCache blockIndexes;
  private final FilterCache filters;
  private final MergeScheduler merges;
  private final LongAdder blockReadCount = new LongAdder();
  private final LongAdder flushedBytes = new LongAdder();

  public RunEngine(
      Environment environment,
      DiskScheduler scheduler,
      Path path,
      IndexMemory memory,
      boolean usesDirectIo) {
    disk = scheduler.getDisk();
    runDisk = usesDirectIo ? disk.withDirectIo() : disk;
    this.path = path;
    directory =
        new RunDirectory(
            runDisk,
            path,
            environment.newBackgroundExecutor("index-delete", 1),
            scheduler.getDeleter());
    catalog = new RunCatalog(environment, disk, path);
    blockIndexes = new BlockIndexCache(memory.getBlockIndexes());
    filters = new FilterCache(memory.getFilters());
    merges = new MergeScheduler(scheduler, directory, catalog, blockIndexes, filters);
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
  public Commit beginCommit(List<Update> updates, List<Partition> droppedPartitions) {
    boolean bypassesCache = updates.stream().noneMatch(update -> update.coverage().isPartial());
    return new RunCommit(
        updates,
        droppedPartitions,
        new RunWriter(directory, blockIndexes, bypassesCache),
        filters,
        catalog,
        writtenLength -> {
          flushedBytes.add(writtenLength);
          merges.schedulePlanning();
        });
  }

  @Override
  public int getMaxLookupCount() {
    return runDisk.getMaxReadCount();
  }

  @Override
  public void readRows(List<RowLookup> lookups, Consumer<IntList> onOutcomes) {
    blockReadCount.add(RunSearch.searchAll(runDisk, lookups, onOutcomes));
  }

  @Override
  public double getAdmissionRatio() {
    int excessCount = catalog.getMaxRunCount() - MAX_UNTHROTTLED_RUN_COUNT;
    return excessCount <= 0
        ? Double.POSITIVE_INFINITY
        : MAX_ADMISSION_RATIO * Math.pow(0.5, excessCount / HALVING_RUN_COUNT);
  }

  @Override
  public void setMergeListener(LongConsumer listener) {
    merges.setStepListener(listener);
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
        runs.add(blockIndexes.openRun(directory.openFile(descriptor.fileId()), descriptor));
      }
      RunPartition partition = new RunPartition(groupId);
      partition.setRuns(runs);
      return new StoredBucket(groupId, partition, runs.getFirst().readState());
    } catch (CorruptIndexException e) {
      runs.forEach(Run::release);
      throw e;
    }
  }
}
