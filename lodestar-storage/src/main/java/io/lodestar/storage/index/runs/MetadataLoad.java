package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;

/** A read of {@code length} bytes that brings a run's filter or block index into memory. */
record MetadataLoad(RunPartition partition, Run run, long length, Read read) {
  interface Read {
    void run() throws CorruptIndexException;
  }

  /**
   * Runs the shortest loads first, since each saves a lookup about one read whatever its length.
   * Skips deleted and corrupt runs. Blocks, and is confined to the merge executor.
   */
  static void runAll(List<MetadataLoad> loads, BiConsumer<RunPartition, Throwable> onCorruption) {
    for (MetadataLoad load :
        loads.stream().sorted(Comparator.comparingLong(MetadataLoad::length)).toList()) {
      if (!load.partition.isCorrupt && load.run.tryRetain()) {
        try {
          load.read.run();
        } catch (CorruptIndexException e) {
          onCorruption.accept(load.partition, e);
        } finally {
          load.run.release();
        }
      }
    }
  }
}
