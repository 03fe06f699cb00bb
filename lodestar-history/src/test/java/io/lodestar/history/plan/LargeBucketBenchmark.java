package io.lodestar.history.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.BlobStore;
import io.lodestar.parquet.ScanMemory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Scans a bucket of 100 million rows and as many changes. Run it with {@code bin/test -Dquick -pl
 * lodestar-history -am -DskipITs -Dtest=LargeBucketBenchmark -DargLine=-Xmx1g}. {@code -Ddirectory}
 * keeps its 2 GB of files.
 */
class LargeBucketBenchmark {
  private static final int ROW_COUNT = Integer.getInteger("rowCount", 100_000_000);

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void scanLargeBucket(@TempDir Path directory) throws Exception {
    assertThat(Runtime.getRuntime().maxMemory()).as("the heap").isLessThanOrEqualTo(1L << 30);
    var bucket =
        new LargeBucket(
            BlobStore.openDirectory(Path.of(System.getProperty("directory", directory.toString()))),
            ROW_COUNT);
    for (int round = 0; round < Integer.getInteger("roundCount", 3); round++) {
      measureScan(bucket, 1, ScanMemory.divideHeap(1), Integer.MAX_VALUE);
      measureScan(bucket, 1, ScanMemory.divideHeap(1), 20);
      measureScan(bucket, 1, ScanMemory.MIN, Integer.MAX_VALUE);
      measureScan(bucket, 4, ScanMemory.divideHeap(4), Integer.MAX_VALUE);
    }
  }

  private static void measureScan(
      LargeBucket bucket, int threadCount, ScanMemory memory, int expiryInterval) throws Exception {
    LargeBucket.Result result = bucket.scanRows(threadCount, memory, expiryInterval);
    System.out.printf(
        "%d threads of %d MiB, %d expired plans: %d rows in %.1f s, the first after %.1f s; %d MB read%n",
        threadCount,
        memory.byteCount() >> 20,
        result.failureCount(),
        result.rowCount(),
        result.endNanos() / 1e9,
        result.firstRowNanos() / 1e9,
        result.readBytes() / 1_000_000);
  }
}
