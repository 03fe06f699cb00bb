package io.lodestar.client.internal.query;

import io.lodestar.parquet.ScanMemory;
import java.util.function.Consumer;

/** Provides the memory of a query's scan. */
@FunctionalInterface
public interface ScanAdmission {
  /** For a process that runs one query. */
  ScanAdmission WHOLE_PROCESS = scan -> scan.accept(ScanMemory.divideHeap(1));

  /** Runs {@code scan} on the calling thread once it has memory, or throws. */
  void runWithMemory(Consumer<ScanMemory> scan);
}
