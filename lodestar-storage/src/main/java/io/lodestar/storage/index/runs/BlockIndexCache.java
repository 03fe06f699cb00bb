package io.lodestar.storage.index.runs;

import io.lodestar.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Keeps block indexes within their account, which also holds the symbol tables. If memory is short,
 * the largest runs lose pages, and their lookups read them.
 */
final class BlockIndexCache {
  private record Candidate(RunPartition partition, Run run) {}

  private final MemoryAccount memory;

  BlockIndexCache(MemoryAccount memory) {
    this.memory = memory;
  }

  static long countSymbolBytes(List<Run> runs) {
    return runs.stream().map(Run::getSymbols).filter(Objects::nonNull).distinct().count()
        * StoredSymbols.MEMORY_BYTES;
  }

  /** Evicts pages, and returns the loads that then fit. */
  List<MetadataLoad> rebalance(List<RunPartition> partitions) {
    List<Candidate> candidates = new ArrayList<>();
    partitions.forEach(
        each -> each.getRuns().forEach(run -> candidates.add(new Candidate(each, run))));
    candidates.sort(
        Comparator.comparingLong(each -> each.run().getBlockIndex().getAllPagesBytes()));
    List<Run> runs = candidates.stream().map(Candidate::run).toList();
    long limitBytes = memory.getLimitBytes();
    long usedBytes =
        countSymbolBytes(runs)
            + runs.stream().mapToLong(run -> run.getBlockIndex().getDirectoryBytes()).sum();
    List<MetadataLoad> loads = new ArrayList<>();
    for (Candidate candidate : candidates) {
      BlockIndex index = candidate.run().getBlockIndex();
      int pageCount = index.countFittingPages(limitBytes - usedBytes);
      usedBytes += index.getPagesBytes(pageCount);
      index.evictPages(pageCount);
      if (index.getResidentPageCount() < pageCount) {
        loads.add(
            new MetadataLoad(
                candidate.partition(),
                candidate.run(),
                index.getPagesBytes(pageCount) - index.getResidentPagesBytes(),
                () -> index.loadPages(pageCount)));
      }
    }
    memory.reportUsage(usedBytes);
    return loads;
  }
}
