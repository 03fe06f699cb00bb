package io.lodestar.storage.index.runs;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.DeduplicatedBytes;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.Environment;
import io.lodestar.storage.disk.AsyncReader;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.PendingCalls;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.IndexMemory;
import io.lodestar.storage.index.engine.RowLookup;
import io.lodestar.storage.index.engine.StagingArea;
import io.lodestar.storage.index.engine.ValueFilter;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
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
  private final Path path;
  private final RunDirectory directory;
  private final RunCatalog catalog;
  private final FilterCache filters;
  private final TableCompressors compressors;
  private final MergeScheduler merges;
  private final RunStagingArea.Context stagingContext;
  private final Map<Long, StagingArea> recoveredStagingAreas = new TreeMap<>();
  private final LongAdder blockReadCount = new LongAdder();
  private final LongAdder flushedBytes = new LongAdder();
  private final PendingCalls calls = new PendingCalls();

  public RunEngine(
      Environment environment,
      DiskScheduler scheduler,
      Path path,
      IndexMemory memory,
      EngineOptions options) {
    disk = scheduler.getDisk();
    this.path = path;
    Executor deletionExecutor = environment.newBackgroundExecutor("index-delete", 1);
    directory =
        new RunDirectory(
            disk, path, options.pageCacheBytes(), deletionExecutor, scheduler.getDeleter(), calls);
    catalog = new RunCatalog(environment, disk, path, calls);
    compressors = new TableCompressors(options.compressesValues());
    var blockIndexes = new BlockIndexCache(memory.getBlockIndexes());
    filters = new FilterCache(memory);
    merges = new MergeScheduler(scheduler, directory, catalog, blockIndexes, filters, compressors);
    stagingContext =
        new RunStagingArea.Context(
            directory, catalog, compressors, filters, deletionExecutor, merges::schedulePlanning);
  }

  @Override
  public List<StoredBucket> recoverBuckets(CorruptionListener listener) throws IOException {
    disk.createDirectories(path);
    // After a process crash, the manifest's name may be visible without being durable.
    disk.syncDirectory(path);
    Map<RunManifest.PartitionId, List<RunDescriptor>> manifest = Map.of();
    boolean isDamaged = false;
    try {
      manifest = catalog.readManifest();
    } catch (CorruptIndexException e) {
      LOG.error("Discarding the index in {}: {}", path, e.getMessage());
      isDamaged = true;
    }
    List<StoredBucket> buckets = new ArrayList<>();
    List<RunPartition> partitions = new ArrayList<>();
    Map<Long, StoredSymbols> symbolsByFileId = new HashMap<>();
    for (Map.Entry<RunManifest.PartitionId, List<RunDescriptor>> entry : manifest.entrySet()) {
      try {
        partitions.add(
            recoverPartition(entry.getKey(), entry.getValue(), symbolsByFileId, buckets));
      } catch (CorruptIndexException e) {
        LOG.error(
            "Discarding the {} of bucket {}: {}",
            entry.getKey().isStaged() ? "staged ranges" : "index",
            GroupIds.format(entry.getKey().groupId()),
            e.getMessage());
        isDamaged = true;
      }
    }
    catalog.setPartitions(partitions);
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
    return new RunPartition(groupId, /* isStaged= */ false);
  }

  @Override
  public Map<Long, StagingArea> takeRecoveredStagingAreas() {
    Map<Long, StagingArea> areas = new TreeMap<>(recoveredStagingAreas);
    recoveredStagingAreas.clear();
    return areas;
  }

  @Override
  public StagingArea createStagingArea(long groupId) {
    return new RunStagingArea(
        stagingContext, new RunPartition(groupId, /* isStaged= */ true), List.of());
  }

  @Override
  public Commit beginCommit(List<Update> updates, List<Partition> droppedPartitions) {
    boolean bypassesCache = updates.stream().noneMatch(update -> update.coverage().isPartial());
    return new RunCommit(
        updates,
        droppedPartitions,
        new RunWriter(directory, bypassesCache),
        filters,
        compressors,
        catalog,
        writtenLength -> {
          flushedBytes.add(writtenLength);
          merges.schedulePlanning();
        });
  }

  @Override
  public void readRow(RowLookup lookup) {
    new RunSearch(lookup, blockReadCount).runBlocking();
  }

  @Override
  public boolean isLoadingMetadata() {
    return merges.isLoadingMetadata();
  }

  @Override
  public boolean usesDirectIo() {
    return directory.usesDirectIo();
  }

  @Override
  public void startRead(RowLookup lookup, AsyncReader reader, BooleanConsumer onEnd) {
    new RunSearch(lookup, blockReadCount).start(reader, onEnd);
  }

  @Override
  public double getAdmissionRatio() {
    int excessCount = catalog.getMaxRunCount() - MAX_UNTHROTTLED_RUN_COUNT;
    // If no merge fits on the disk, writes continue until a flush fails, which is reported.
    return excessCount <= 0 || merges.isIdle()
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
  public void requestFullMerge(Partition partition) {
    ((RunPartition) partition).isFullMergeRequested = true;
    merges.schedulePlanning();
  }

  @Override
  public BooleanSupplier startErasure(int tableId, @Nullable ValueFilter filter) {
    return merges.startErasure(tableId, filter);
  }

  @Override
  public Statistics getStatistics() {
    List<Run> runs =
        catalog.getPartitions().stream().flatMap(each -> each.getRuns().stream()).toList();
    return new Statistics(
        runs.stream().mapToLong(Run::getMemoryBytes).sum() + BlockIndexCache.countSymbolBytes(runs),
        directory.getTotalLength(),
        RunLists.getRowLength(runs),
        blockReadCount.sum(),
        flushedBytes.sum(),
        merges.getMergedBytes());
  }

  @Override
  public PendingCalls getPendingCalls() {
    return calls;
  }

  @Override
  public void close() {
    merges.close();
    catalog.close();
    directory.close();
  }

  private Run openRun(
      long groupId, RunDescriptor descriptor, Map<Long, StoredSymbols> symbolsByFileId)
      throws IOException {
    RunFile file = directory.openFile(descriptor.fileId());
    long symbolFileId = descriptor.getSymbolFileId();
    if (symbolFileId == 0) {
      return Run.open(file, descriptor, /* symbols= */ null, /* symbolFile= */ null);
    }
    RunFile symbolFile = directory.openFile(symbolFileId);
    StoredSymbols symbols = symbolsByFileId.get(symbolFileId);
    if (symbols == null) {
      symbols = StoredSymbols.read(symbolFile);
      symbolsByFileId.put(symbolFileId, symbols);
      compressors.adoptSymbols(groupId, symbolFileId, symbols);
    }
    return Run.open(file, descriptor, symbols.getTable(), symbolFile);
  }

  /** Opens a partition, and adds it to the staging areas or to {@code buckets}. */
  private RunPartition recoverPartition(
      RunManifest.PartitionId id,
      List<RunDescriptor> descriptors,
      Map<Long, StoredSymbols> symbolsByFileId,
      List<StoredBucket> buckets)
      throws IOException {
    List<Run> runs = new ArrayList<>();
    try {
      for (RunDescriptor descriptor : descriptors) {
        runs.add(openRun(id.groupId(), descriptor, symbolsByFileId));
      }
      RunPartition partition = new RunPartition(id.groupId(), id.isStaged());
      partition.setRuns(runs);
      if (id.isStaged()) {
        List<StagingArea.StagedRange> ranges = new ArrayList<>();
        for (Run run : runs) {
          ranges.add(new StagingArea.StagedRange(requireNonNull(run.getRange()), run.readState()));
        }
        recoveredStagingAreas.put(
            id.groupId(), new RunStagingArea(stagingContext, partition, ranges));
      } else {
        buckets.add(
            new StoredBucket(
                id.groupId(), partition, new DeduplicatedBytes(runs.getFirst().readState())));
      }
      return partition;
    } catch (CorruptIndexException e) {
      runs.forEach(Run::release);
      throw e;
    }
  }
}
