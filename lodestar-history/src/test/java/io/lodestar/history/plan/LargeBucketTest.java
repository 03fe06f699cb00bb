package io.lodestar.history.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.parquet.ScanMemory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small version of {@link LargeBucketBenchmark}. */
class LargeBucketTest {
  private static final int ROW_COUNT = 600_000;
  private static final int NEVER = Integer.MAX_VALUE;

  /** A third of what the bucket's superseded versions need. */
  private static final ScanMemory SMALL_MEMORY = new ScanMemory(800 << 10);

  private static LargeBucket bucket;
  private static long onePassBytes;

  @BeforeAll
  static void writeBucket() throws Exception {
    bucket = new LargeBucket(new MemoryFileIO().openStore(), ROW_COUNT);
    onePassBytes = bucket.scanRows(1, ScanMemory.DEFAULT, NEVER).readBytes();
  }

  @Test
  void dividesTheBucketByWorkRatherThanByVersions() throws Exception {
    long baseEndOffset = ROW_COUNT * 50L;
    assertThat(bucket.splitScan(4))
        .extracting(split -> split.getFirst().endVersion())
        .containsExactly(
            baseEndOffset / 2,
            baseEndOffset,
            baseEndOffset + ROW_COUNT / 2,
            baseEndOffset + ROW_COUNT);
    assertThat(bucket.splitScan(100)).as("parts too small to amortize their first pass").hasSize(4);
    assertThat(bucket.scanRows(3, ScanMemory.DEFAULT, NEVER).readBytes())
        .isLessThan(3 * onePassBytes);
  }

  @Test
  void readsInWindowsIfMemoryIsShort() throws Exception {
    assertThat(bucket.scanRows(1, SMALL_MEMORY, NEVER).readBytes()).isGreaterThan(onePassBytes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoReadAfterAPlanExpires(boolean usesWindows) throws Exception {
    ScanMemory memory = usesWindows ? SMALL_MEMORY : ScanMemory.DEFAULT;
    long expectedBytes = bucket.scanRows(1, memory, NEVER).readBytes();

    LargeBucket.Result result = bucket.scanRows(1, memory, 5);

    assertThat(result.failureCount()).isGreaterThan(8);
    assertThat(result.readBytes()).isLessThanOrEqualTo(expectedBytes);
  }
}
