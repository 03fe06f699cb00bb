package io.lodestar.storage.index.runs;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.storage.index.engine.CorruptIndexException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Keeps block indexes within their account. New runs first get longer blocks. If that is not
 * enough, the largest runs lose pages, and their lookups read them.
 */
final class BlockIndexCache {
  /** Longer reads would cost too many IOPS. */
  private static final int MAX_BLOCK_LENGTH = 16 << 10;

  /** Runs keep the shorter blocks that they got while the index was smaller, which doubles this. */
  private static final double TARGET_FILL = 0.3;

  private record Candidate(RunPartition partition, Run run) {}

  private final MemoryAccount memory;

  BlockIndexCache(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns the shortest block length at which the indexes of {@code diskBytes} leave headroom. */
  int chooseBlockLength(long diskBytes) {
    double blockCount =
        TARGET_FILL * (double) memory.getLimitBytes() / BlockIndex.MEMORY_BYTES_PER_BLOCK;
    double pageCount = Math.ceil((double) diskBytes / (blockCount + 1) / RunDescriptor.PAGE_LENGTH);
    return (int)
        Math.clamp(
            pageCount * RunDescriptor.PAGE_LENGTH, RunDescriptor.PAGE_LENGTH, MAX_BLOCK_LENGTH);
  }

  /** Opens a stored run, with as many pages as still fit. */
  Run openRun(RunFile file, RunDescriptor descriptor) throws CorruptIndexException {
    Run run = Run.open(file, descriptor, memory.getLimitBytes() - memory.getUsedBytes());
    memory.acquire(
        run.getBlockIndex().getDirectoryBytes() + run.getBlockIndex().getResidentPagesBytes());
    return run;
  }

  /** Loads and evicts pages. Blocks. */
  void rebalance(List<RunPartition> partitions, BiConsumer<RunPartition, Throwable> onCorruption) {
    List<Candidate> candidates = new ArrayList<>();
    partitions.forEach(
        each -> each.getRuns().forEach(run -> candidates.add(new Candidate(each, run))));
    candidates.sort(
        Comparator.comparingLong(each -> each.run().getBlockIndex().getAllPagesBytes()));
    long limitBytes = memory.getLimitBytes();
    long usedBytes =
        candidates.stream().mapToLong(each -> each.run().getBlockIndex().getDirectoryBytes()).sum();
    long plannedBytes = usedBytes;
    long[] quotas = new long[candidates.size()];
    // All evictions precede all loads, so that the limit holds in between.
    for (int i = 0; i < quotas.length; i++) {
      BlockIndex index = candidates.get(i).run().getBlockIndex();
      quotas[i] = Math.clamp(limitBytes - plannedBytes, 0, index.getAllPagesBytes());
      plannedBytes += quotas[i];
      index.evictPages(quotas[i]);
    }
    for (int i = 0; i < quotas.length; i++) {
      Candidate candidate = candidates.get(i);
      BlockIndex index = candidate.run().getBlockIndex();
      long quota = quotas[i];
      if (index.getResidentPagesBytes() < quota) {
        candidate.partition().readRun(candidate.run(), () -> index.loadPages(quota), onCorruption);
      }
      usedBytes += index.getResidentPagesBytes();
    }
    memory.reportUsage(usedBytes);
  }
}
