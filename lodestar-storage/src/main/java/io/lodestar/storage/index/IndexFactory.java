package io.lodestar.storage.index;

import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.IoClass;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.IndexMemory;
import io.lodestar.storage.index.runs.RunEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/** Opens the indexes of a node's shards, which share the threads that read from disk. */
public final class IndexFactory {
  /** The queue depth at which an SSD reaches most of its random-read rate. */
  private static final int READ_THREAD_COUNT = 32;

  private static final int MAX_LOOKUP_DEPTH = 64;

  /**
   * A device serves reads in order, so this bounds what a lookup waits for when writes saturate it.
   */
  private static final int MIN_WRITE_READ_DEPTH = 32;

  /** Each read has a buffer of 24 KiB outside the heap. */
  private static final int MAX_WRITE_READ_DEPTH = 256;

  /** A submission costs as much CPU time as several reads, and writes can wait for a batch. */
  private static final int MIN_WRITE_BATCH_SIZE = MIN_WRITE_READ_DEPTH / 2;

  private static final int SCAN_THREAD_COUNT = 4;

  private final Environment environment;
  private final DiskScheduler scheduler;
  private final IndexOptions options;
  private final Executor lookupExecutor;
  private final Executor writeReadExecutor;
  private final Executor scanExecutor;
  private final ReadDepth writeReadDepth =
      new ReadDepth(MIN_WRITE_READ_DEPTH, MAX_WRITE_READ_DEPTH);

  public IndexFactory(Environment environment, DiskScheduler scheduler, IndexOptions options) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.options = options;
    lookupExecutor =
        scheduler.newForegroundQueue(
            IoClass.LOOKUP_READ,
            environment.newBlockingExecutor("index-read-lookup", READ_THREAD_COUNT));
    writeReadExecutor =
        scheduler.newForegroundQueue(
            IoClass.WRITE_READ,
            environment.newBlockingExecutor("index-read-write", READ_THREAD_COUNT));
    scanExecutor =
        scheduler.newForegroundQueue(
            IoClass.LOOKUP_READ, environment.newBlockingExecutor("index-scan", SCAN_THREAD_COUNT));
  }

  /**
   * Opens or creates the index of the shard that runs on {@code loop}. Blocks. A bucket whose files
   * are damaged is left out, and so opens empty and without a state.
   */
  public ShardIndex open(EventLoop loop, Path directory) throws IOException {
    IndexMemory memory = options.openMemory();
    IndexEngine engine =
        new RunEngine(environment, scheduler, directory.resolve("runs"), memory, options.engine());
    try {
      return new CachedShardIndex(
          loop,
          engine,
          memory,
          new ReadQueue(
              loop,
              engine,
              memory.openReadGate(),
              lookupExecutor,
              new ReadDepth(MAX_LOOKUP_DEPTH, MAX_LOOKUP_DEPTH),
              /* minBatchSize= */ 1,
              () -> scheduler.recordForegroundRequest(IoClass.LOOKUP_READ)),
          new ReadQueue(
              loop,
              engine,
              memory.openReadGate(),
              writeReadExecutor,
              writeReadDepth,
              MIN_WRITE_BATCH_SIZE,
              () -> scheduler.recordForegroundRequest(IoClass.WRITE_READ)),
          scanExecutor,
          scheduler);
    } catch (IOException | RuntimeException e) {
      engine.close();
      throw e;
    }
  }
}
