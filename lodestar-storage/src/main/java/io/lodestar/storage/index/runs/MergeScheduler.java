package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowIterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs merges on a single-threaded executor. Each size class has at most one job, and the jobs take
 * turns, so that small runs do not accumulate during a merge that takes minutes. A job pauses
 * between its steps unless runs accumulate, which leaves the device to lookups.
 */
final class MergeScheduler {
  private static final Logger LOG = LoggerFactory.getLogger(MergeScheduler.class);
  private static final long[] SIZE_CLASS_LIMITS = {128L << 20, 4L << 30, Long.MAX_VALUE};
  private static final long STEP_LENGTH = 256 << 10;

  /** A job takes merges up to this input length, so that small ones share a manifest write. */
  private static final long JOB_LENGTH = 128 << 20;

  private static final int MAX_JOB_MERGE_COUNT = 256;

  private final PausingExecutor executor;
  private final MergePacer pacer;
  private final RunDirectory directory;
  private final RunCatalog catalog;
  private final FilterCache filters;
  private final boolean[] hasJob = new boolean[SIZE_CLASS_LIMITS.length];
  private final AtomicBoolean isPlanningScheduled = new AtomicBoolean();
  private final AtomicLong mergedBytes = new AtomicLong();
  private volatile IndexEngine.CorruptionListener listener = (partition, cause) -> {};
  private volatile boolean isClosed;

  /** By size class, the input length of the merges without a job. Confined to the executor. */
  private final long[] waitingLengths = new long[SIZE_CLASS_LIMITS.length];

  /** Whether a bucket takes too much space. Confined to the executor. */
  private boolean isOverdue;

  /** Whether the free space is below twice the size of the runs. Confined to the executor. */
  private boolean isSpaceScarce;

  MergeScheduler(
      PausingExecutor executor, RunDirectory directory, RunCatalog catalog, FilterCache filters) {
    pacer = new MergePacer(executor.getNanoTime());
    this.executor = executor;
    this.directory = directory;
    this.catalog = catalog;
    this.filters = filters;
  }

  void start(IndexEngine.CorruptionListener corruptionListener) {
    listener = corruptionListener;
    schedulePlanning();
  }

  long getMergedBytes() {
    return mergedBytes.get();
  }

  void onFlushCommitted() {
    pacer.recordFlush(executor.getNanoTime());
    schedulePlanning();
  }

  void reportReadBacklog() {
    pacer.recordReadBacklog(executor.getNanoTime());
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
    filters.rebalance(catalog.getPartitions(), this::reportCorruption);
    // The partitions with the most runs are the ones that slow reads and stall writes.
    List<Map.Entry<RunPartition, List<Run>>> candidates = new ArrayList<>();
    catalog.getPartitions().forEach(each -> candidates.add(Map.entry(each, each.getRuns())));
    candidates.sort(Comparator.comparingInt(candidate -> -candidate.getValue().size()));
    isOverdue =
        candidates.stream().anyMatch(each -> MergePolicy.isOverdue(each.getKey(), each.getValue()));
    try {
      // Half of the free space stays for the WAL and for flushes.
      long availableBytes = directory.getFreeBytes() / 2;
      isSpaceScarce = availableBytes < directory.getTotalLength();
      for (int sizeClass = 0; sizeClass < hasJob.length; sizeClass++) {
        if (!hasJob[sizeClass]) {
          planJob(sizeClass, candidates, availableBytes);
        }
      }
    } catch (IOException e) {
      LOG.warn("Cannot plan index merges", e);
    }
    Arrays.fill(waitingLengths, 0);
    for (Map.Entry<RunPartition, List<Run>> candidate : candidates) {
      long length =
          Merge.getLength(
              MergePolicy.chooseRuns(candidate.getKey(), candidate.getValue(), isSpaceScarce));
      waitingLengths[getSizeClass(length)] += length;
    }
  }

  private void planJob(
      int sizeClass, List<Map.Entry<RunPartition, List<Run>>> candidates, long availableBytes) {
    List<Merge> merges = new ArrayList<>();
    long jobLength = 0;
    for (Map.Entry<RunPartition, List<Run>> candidate : candidates) {
      RunPartition partition = candidate.getKey();
      List<Run> runs = candidate.getValue();
      List<Run> inputs = MergePolicy.chooseRuns(partition, runs, isSpaceScarce);
      long length = Merge.getLength(inputs);
      if (inputs.isEmpty()
          || partition.isCorrupt
          || getSizeClass(length) != sizeClass
          || jobLength + length > availableBytes) {
        continue;
      }
      RowIterator rows = RunPartition.tryOpenIterator(inputs, Long.MIN_VALUE, Long.MAX_VALUE);
      if (rows != null) {
        merges.add(new Merge(partition, inputs, rows, inputs.getLast().equals(runs.getLast())));
        jobLength += length;
      }
      if (jobLength >= JOB_LENGTH || merges.size() == MAX_JOB_MERGE_COUNT) {
        break;
      }
    }
    if (!merges.isEmpty()) {
      hasJob[sizeClass] = true;
      executor.execute(new Job(sizeClass, merges, jobLength));
    }
  }

  private void scheduleStep(Job job, long stepStartNanos) {
    long nowNanos = executor.getNanoTime();
    long pauseNanos =
        pacer.computePauseNanos(
            STEP_LENGTH,
            nowNanos - stepStartNanos,
            waitingLengths[job.sizeClass] + job.inputLength,
            catalog.getMaxRunCount(),
            nowNanos);
    // A half-full disk is normal for buckets that are not cached, and their lookups need the
    // device.
    boolean isUrgent = isOverdue || (isSpaceScarce && job.hasCachedBucket());
    executor.executeAfter(isUrgent || isClosed ? 0 : pauseNanos, job);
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
    private final long inputLength;
    private final RunWriter writer =
        new RunWriter(directory, filters.getBudgetBytes(), /* bypassesCache= */ false);
    private int finishedCount;

    Job(int sizeClass, List<Merge> merges, long inputLength) {
      this.inputLength = inputLength;
      this.sizeClass = sizeClass;
      this.merges = merges;
    }

    boolean hasCachedBucket() {
      return merges.stream().anyMatch(merge -> !merge.getPartition().coverage.isPartial());
    }

    @Override
    public void run() {
      if (isClosed) {
        return;
      }
      Merge merge = merges.get(finishedCount);
      long startNanos = executor.getNanoTime();
      try {
        if (merge.runStep(writer, filters, STEP_LENGTH)) {
          finishedCount++;
        }
        if (finishedCount < merges.size()) {
          scheduleStep(this, startNanos);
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
