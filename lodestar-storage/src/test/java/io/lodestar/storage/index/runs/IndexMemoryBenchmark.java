package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.DeduplicatedBytes;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.index.engine.CacheCoverage;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.IndexMemory;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.RowLookup;
import io.lodestar.storage.wal.SteppedEnvironment;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Counts the disk reads per miss of one shard's engine, with a given heap per key. It writes a base
 * per bucket, and then flushes and merges uniform updates until every base has been replaced. Every
 * lookup is checked. Properties: directory, keys, buckets, heapPerKey.
 */
final class IndexMemoryBenchmark {
  private static final int ROW_LENGTH = 222;
  private static final int LOOKUP_COUNT = 4000;

  /** The default of a large heap. */
  private static final double BUDGET_SHARE = 0.75;

  private final Path directory = Path.of(System.getProperty("directory"));
  private final int bucketCount = Integer.getInteger("buckets", 6);
  private final int bucketKeyCount = Integer.getInteger("keys", 30_000_000) / bucketCount;
  private final double keyCount = (double) bucketCount * bucketKeyCount;
  private final SplittableRandom random = new SplittableRandom(1);
  private final SteppedEnvironment environment = new SteppedEnvironment(random);
  private final DiskScheduler scheduler = new DiskScheduler(environment, new LocalDisk());
  private final List<IndexEngine.Partition> partitions = new ArrayList<>();

  /** The generation that last wrote each key, which is the row's version. */
  private final char[][] versions = new char[bucketCount][bucketKeyCount];

  private MemoryBudget budget;
  private IndexMemory memory;
  private RunEngine engine;
  private char generation;

  public static void main(String[] arguments) throws IOException {
    new IndexMemoryBenchmark().run(Double.parseDouble(System.getProperty("heapPerKey", "0.75")));
  }

  private void run(double heapPerKey) throws IOException {
    openEngine(heapPerKey);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      partitions.add(engine.createPartition(bucket));
      generation++;
      commit(
          List.of(
              createUpdate(
                  bucket, bucketKeyCount, () -> IntStream.range(0, bucketKeyCount).iterator())));
    }
    List<Run> firstBases = listBases();
    List<Double> samples = new ArrayList<>();

    for (int flushCount = 0; !Collections.disjoint(firstBases, listBases()); flushCount++) {
      if (flushCount % 30 == 0) {
        samples.add(printSample("flush " + flushCount));
      }
      flushUpdates();
    }
    System.out.println(samples.stream().mapToDouble(Double::doubleValue).summaryStatistics());
    for (double smallerHeap : new double[] {0.75, 0.5, 0.3, 0.2, 0.1, 0.05, 0}) {
      engine.close();
      openEngine(smallerHeap);
      double unused = printSample("restart with " + smallerHeap + " B per key");
    }
    engine.close();
  }

  private void openEngine(double heapPerKey) throws IOException {
    budget = new MemoryBudget((long) (BUDGET_SHARE * heapPerKey * keyCount));
    memory = new IndexMemory(budget, 1, Long.MAX_VALUE);
    engine =
        new RunEngine(
            environment,
            scheduler,
            directory,
            memory,
            new EngineOptions(Long.MAX_VALUE, /* compressesValues= */ false));
    partitions.clear();
    engine
        .recoverBuckets((_, cause) -> environment.halt("corruption", cause))
        .forEach(bucket -> partitions.add(bucket.partition()));
    environment.runOneSecond();
  }

  private List<Run> listBases() {
    return partitions.stream().map(each -> ((RunPartition) each).getRuns().getLast()).toList();
  }

  private void flushUpdates() throws IOException {
    generation++;
    int rowCount = (int) (memory.getWriteBufferBytes() / ROW_LENGTH / bucketCount);
    List<IndexEngine.Update> updates = new ArrayList<>();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int[] ids = random.ints(rowCount, 0, bucketKeyCount).sorted().distinct().toArray();
      updates.add(createUpdate(bucket, ids.length, () -> IntStream.of(ids).iterator()));
    }
    commit(updates);
  }

  private void commit(List<IndexEngine.Update> updates) throws IOException {
    checkState(engine.beginCommit(updates, List.of()).runStep(Long.MAX_VALUE));
    environment.runOneSecond();
  }

  private IndexEngine.Update createUpdate(
      int bucket, int rowCount, Supplier<PrimitiveIterator.OfInt> ids) {
    return new IndexEngine.Update(
        partitions.get(bucket),
        () -> generateRows(bucket, ids.get()),
        rowCount,
        (long) rowCount * ROW_LENGTH,
        new DeduplicatedBytes(new byte[1]),
        generation,
        CacheCoverage.PARTIAL,
        /* stagedRanges= */ null);
  }

  private RowIterator generateRows(int bucket, PrimitiveIterator.OfInt ids) {
    byte[] row = new byte[ROW_LENGTH];
    return new RowIterator() {
      @Override
      public boolean advance() {
        if (!ids.hasNext()) {
          return false;
        }
        int id = ids.nextInt();
        versions[bucket][id] = generation;
        RowLayout.writeHeader(
            row,
            0,
            computeSortKey(id),
            generation,
            Integer.BYTES,
            ROW_LENGTH - RowLayout.HEADER_LENGTH - Integer.BYTES);
        Bytes.putInt(row, RowLayout.HEADER_LENGTH, id);
        setRow(row, 0);
        return true;
      }
    };
  }

  /** Spread like hashes, but ascending, so that a base needs no sort. */
  private long computeSortKey(int id) {
    long stride = Long.divideUnsigned(-1, bucketKeyCount);
    long offset = Long.remainderUnsigned(HashCommon.murmurHash3((long) id), stride - (1L << 32));
    byte[] key = new byte[Integer.BYTES];
    Bytes.putInt(key, 0, id);
    return RowLayout.getBucketKeyPart(Long.MIN_VALUE + id * stride + offset)
        | RowLayout.hashKey(key, 0, key.length);
  }

  private double printSample(String name) {
    long startCount = engine.getStatistics().blockReadCount();
    for (int i = 0; i < LOOKUP_COUNT; i++) {
      int bucket = random.nextInt(bucketCount);
      int id = random.nextInt(bucketKeyCount);
      byte[] key = new byte[Integer.BYTES];
      Bytes.putInt(key, 0, id);
      var lookup = new RowLookup(partitions.get(bucket), computeSortKey(id), key);
      engine.readRow(lookup);
      checkState(
          RowLayout.getVersion(lookup.getRow(), 0) == versions[bucket][id], "id=%s is stale", id);
    }
    double readsPerMiss =
        (double) (engine.getStatistics().blockReadCount() - startCount) / LOOKUP_COUNT;
    System.out.printf(
        "%s: %.3f reads per miss; %.2f GB in %.1f runs per bucket; B per key: block indexes %.3f, filters %.3f, row cache %.3f%n",
        name,
        readsPerMiss,
        (double) engine.getStatistics().diskBytes() / 1e9,
        partitions.stream()
            .mapToInt(each -> ((RunPartition) each).getRuns().size())
            .average()
            .orElse(0),
        (double) budget.getUsedBytes(MemoryPool.BLOCK_INDEXES) / keyCount,
        (double) budget.getUsedBytes(MemoryPool.FILTERS) / keyCount,
        (double) memory.getCacheBytes() / keyCount);
    return readsPerMiss;
  }
}
