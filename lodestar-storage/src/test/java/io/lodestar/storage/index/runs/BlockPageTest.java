package io.lodestar.storage.index.runs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BlockPageTest {
  private static final int BLOCK_COUNT = BlockIndex.PAGE_BLOCK_COUNT;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void evenlySpreadKeysTakeFourBytesPerBlock() {
    for (int bitCount : new int[] {8, 20, 40, 56}) {
      long[] sortKeys = new long[BLOCK_COUNT];
      Arrays.setAll(
          sortKeys,
          i -> Long.MIN_VALUE + ((long) i << bitCount) + 1 + random.nextLong(1L << (bitCount - 1)));
      assertThat(checkPage(sortKeys, 16_000).getMemoryBytes()).isLessThan(5 * BLOCK_COUNT);
    }
  }

  @Test
  void clusteredKeysAndLongBlocksStayExact() {
    long[] sortKeys = new long[BLOCK_COUNT];
    Arrays.setAll(sortKeys, i -> 10L * i);
    assertThat(checkPage(sortKeys, 1 << 20).getMemoryBytes()).isGreaterThan(16 * BLOCK_COUNT);
    sortKeys[BLOCK_COUNT - 1] = Long.MAX_VALUE;
    assertThat(checkPage(sortKeys, 4000).getMemoryBytes()).isGreaterThan(16 * BLOCK_COUNT);
  }

  private BlockPage checkPage(long[] sortKeys, int maxBlockLength) {
    long[] ends = random.longs(BLOCK_COUNT, 600, maxBlockLength).toArray();
    ends[0] += 1L << 40;
    Arrays.parallelPrefix(ends, Long::sum);
    BlockPage page = BlockPage.create(1L << 40, 0, sortKeys, ends);
    for (int block = 0; block < BLOCK_COUNT; block++) {
      assertThat(page.getBlockStart(block)).isEqualTo(block == 0 ? 1L << 40 : ends[block - 1]);
      assertThat(page.getBlockEnd(block)).isEqualTo(ends[block]);
      long firstKey = block == 0 ? Long.MIN_VALUE : sortKeys[block - 1] + 1;
      for (long sortKey : new long[] {firstKey, sortKeys[block]}) {
        assertThat(page.findFirstBlock(sortKey)).isBetween(block - 1, block);
        assertThat(page.findLastBlock(sortKey)).isBetween(block, page.findFirstBlock(sortKey) + 1);
      }
    }
    return page;
  }
}
