package io.lodestar.storage.index.runs;

import com.google.common.primitives.Booleans;
import com.google.common.primitives.Longs;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.IoClass;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.ValueFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs merges on one queue of the disk scheduler. Each size class has at most one job, and the jobs
 * take turns, so that small runs do not accumulate during a merge that takes minutes.
 */
final class MergeScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(MergeScheduler.class);
  private static final long[] SIZE_CLASS_LIMITS = {128L << 20, 4L << 30, Long.MAX_VALUE};

  /** A job takes merges up to this input length, so that small ones share a manifest write. */
  private static final long JOB_LENGTH = 128 << 20;

  private static final int MAX_JOB_MERGE_COUNT = 256;

  private final Executor executor;
  private final RunDirectory directory;
  private final RunCatalog catalog;
  private final BlockIndexCache blockIndexes;
  private final FilterCache filters;
  private final TableCompressors compressors;
  private final RunEraser eraser;
  private final boolean[] hasJob = new boolean[SIZE_CLASS_LIMITS.length];

  /** By size class, the number of the last erasure before its job was planned. */
  private final long[] jobErasureNumbers = new long[SIZE_CLASS_LIMITS.length];

  private final AtomicBoolean isPlanningScheduled = new AtomicBoolean();
  private final AtomicLong mergedBytes = new AtomicLong();
  private volatile IndexEngine.CorruptionListener listener = (partition, cause) -> {};
  private volatile boolean isClosed;
  private volatile boolean isIdle;
  private volatile boolean isLoadingMetadata;

  private volatile LongConsumer stepListener = _ -> {};

  /** That of the bucket that needs merges most. Lookups wait for the first planning's loads. */
  private volatile double backlog = 1;

  /** Whether the free space is below twice the size of the runs. Confined to the executor. */
  private boolean isSpaceScarce;

  /** Rises from 0 at that point to 1 where the free space equals their size. */
  private double spaceBacklog;

  MergeScheduler(
      DiskScheduler scheduler,
      RunDirectory directory,
      RunCatalog catalog,
      BlockIndexCache blockIndexes,
      FilterCache filters,
      TableCompressors compressors) {
    this.compressors = compressors;
    executor = scheduler.newBackgroundQueue("index-merge", IoClass.MERGE, () -> backlog);
    this.directory = directory;
    this.catalog = catalog;
    this.blockIndexes = blockIndexes;
    this.filters = filters;
    eraser = new RunEraser(directory, catalog, compressors);
  }

  /** See {@link IndexEngine#startErasure}. */
  BooleanSupplier startErasure(int tableId, @Nullable ValueFilter filter) {
    RunEraser.Erasure erasure = eraser.startErasure(tableId, filter);
    schedulePlanning();
    return () -> {
      if (erasure.isDone()) {
        return true;
      }
      // The deletion of a file starts no planning.
      schedulePlanning();
      return false;
    };
  }

  void start(IndexEngine.CorruptionListener corruptionListener) {
    listener = corruptionListener;
    isLoadingMetadata = !catalog.getPartitions().isEmpty();
    schedulePlanning();
  }

  /** Returns whether the first planning has yet to load the recovered runs' metadata. */
  boolean isLoadingMetadata() {
    return isLoadingMetadata;
  }

  long getMergedBytes() {
    return mergedBytes.get();
  }

  /** Returns whether the last planning found no merge that is running or can start. */
  boolean isIdle() {
    return isIdle;
  }

  void setStepListener(LongConsumer newListener) {
    stepListener = newListener;
  }

  /** Looks for work. May be called on any thread. */
  void schedulePlanning() {
    if (!isClosed && isPlanningScheduled.compareAndSet(false, true)) {
      executor.execute(this::planJobs);
    }
  }

  void close() {
    isClosed = true;
  }

  private void planJobs() {
    isPlanningScheduled.set(false);
    if (isClosed) {
      return;
    }
    List<MetadataLoad> loads = new ArrayList<>(blockIndexes.rebalance(catalog.getPartitions()));
    loads.addAll(filters.rebalance(catalog.getPartitions()));
    MetadataLoad.runAll(loads, this::reportCorruption);
    isLoadingMetadata = false;
    compressors.removeDroppedTables(catalog.getPartitions());
    long erasureNumber = compressors.getLastErasureNumber();
    Arrays.setAll(
        jobErasureNumbers, index -> hasJob[index] ? jobErasureNumbers[index] : erasureNumber);
    eraser.requestMerges(Longs.min(jobErasureNumbers));
    // The partitions with the most runs are the ones that slow reads and stall writes.
    List<Map.Entry<RunPartition, List<Run>>> candidates = new ArrayList<>();
    catalog.getPartitions().forEach(each -> candidates.add(Map.entry(each, each.getRuns())));
    candidates.removeIf(candidate -> candidate.getKey().isStaged());
    candidates.sort(Comparator.comparingInt(candidate -> -RunLists.getDepth(candidate.getValue())));
    try {
      // Half of the free space stays for the WAL and for flushes.
      long availableBytes = directory.getFreeBytes() / 2;
      long totalLength = directory.getTotalLength();
      isSpaceScarce = availableBytes < totalLength;
      spaceBacklog = 2 * (1 - (double) availableBytes / (double) (totalLength + 1));
      for (int sizeClass = 0; sizeClass < hasJob.length; sizeClass++) {
        if (!hasJob[sizeClass]) {
          planJob(sizeClass, candidates, availableBytes);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot plan index merges", e);
    }
    isIdle = !Booleans.contains(hasJob, true);
    backlog =
        candidates.stream()
            .mapToDouble(
                each -> MergePolicy.computeBacklog(each.getKey(), each.getValue(), spaceBacklog))
            .max()
            .orElse(0);
  }

  private void planJob(
      int sizeClass, List<Map.Entry<RunPartition, List<Run>>> candidates, long availableBytes) {
    List<Merge> merges = new ArrayList<>();
    long jobLength = 0;
    for (Map.Entry<RunPartition, List<Run>> candidate : candidates) {
      RunPartition partition = candidate.getKey();
      List<Run> runs = candidate.getValue();
      List<Run> inputs = chooseRuns(partition, runs, availableBytes);
      long length = Merge.getLength(inputs);
      if (inputs.isEmpty()
          || partition.isCorrupt
          || getSizeClass(length) != sizeClass
          || jobLength + length > availableBytes) {
        continue;
      }
      TableCompressor compressor = compressors.getCompressor(partition.getGroupId());
      StoredSymbols symbols = compressor.getSymbols();
      RowIterator rows =
          RunLists.tryOpenIterator(
              runs.subList(0, runs.indexOf(inputs.getFirst())),
              inputs,
              KeyRange.ALL,
              symbols == null ? null : symbols.getTable());
      if (rows != null) {
        boolean includesBase = inputs.getLast().equals(runs.getLast());
        merges.add(
            new Merge(
                partition,
                inputs,
                rows,
                includesBase,
                inputs.size() == runs.size() ? compressor : compressor.limitTo(inputs),
                symbols));
        if (inputs.size() == runs.size()) {
          partition.isFullMergeRequested = false;
        }
        jobLength += length;
      }
      if (jobLength >= JOB_LENGTH || merges.size() == MAX_JOB_MERGE_COUNT) {
        break;
      }
    }
    if (!merges.isEmpty()) {
      hasJob[sizeClass] = true;
      executor.execute(new Job(sizeClass, merges));
    }
  }

  private List<Run> chooseRuns(RunPartition partition, List<Run> runs, long maxLength) {
    List<Run> inputs = MergePolicy.chooseRuns(partition, runs, isSpaceScarce, maxLength);
    int sizeClass = getSizeClass(Merge.getLength(inputs));
    // The job of another bucket may occupy the size class for minutes.
    return sizeClass > 0 && hasJob[sizeClass] && MergePolicy.hasExcessRuns(runs)
        ? chooseRuns(partition, runs, SIZE_CLASS_LIMITS[sizeClass - 1])
        : inputs;
  }

  private static int getSizeClass(long length) {
    int sizeClass = 0;
    while (length > SIZE_CLASS_LIMITS[sizeClass]) {
      sizeClass++;
    }
    return sizeClass;
  }

  private void reportCorruption(RunPartition partition, Throwable cause) {
    partition.isCorrupt = true;
    listener.onCorruption(partition, cause);
  }

  /** Merges that are committed together. */
  private final class Job implements Runnable {
    private final int sizeClass;
    private final List<Merge> merges;
    private final RunWriter writer;
    private int finishedCount;

    Job(int sizeClass, List<Merge> merges) {
      this.sizeClass = sizeClass;
      this.merges = merges;
      boolean bypassesCache =
          merges.stream().noneMatch(merge -> merge.getPartition().coverage.isPartial());
      writer = new RunWriter(directory, bypassesCache);
    }

    @Override
    public void run() {
      if (isClosed) {
        return;
      }
      Merge merge = merges.get(finishedCount);

      try {
        if (merge.runStep(writer, filters, DiskScheduler.REQUEST_LENGTH)) {
          finishedCount++;
        }
        stepListener.accept(DiskScheduler.REQUEST_LENGTH);
        if (finishedCount < merges.size()) {
          executor.execute(this);
          return;
        }
        commitOutputs();
        schedulePlanning();
      } catch (CorruptIndexException e) {
        reportCorruption(merge.getPartition(), e);
        schedulePlanning();
      } catch (IOException e) {
        if (!isClosed) {
          LOG.warn("An index merge failed and will be retried: {}", e.toString());
        }
      }
      writer.close();
      merges.forEach(Merge::close);
      hasJob[sizeClass] = false;
    }

    private void commitOutputs() throws IOException {
      List<Run> outputs = writer.finish();
      catalog.commit(
          outputs,
          runsByPartition -> {
            for (int i = 0; i < merges.size(); i++) {
              merges.get(i).replaceInputs(runsByPartition, outputs.get(i));
            }
          });
      mergedBytes.addAndGet(writer.getWrittenLength());
    }
  }
}
