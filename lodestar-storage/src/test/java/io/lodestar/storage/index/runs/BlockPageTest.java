package io.lodestar.storage.index.runs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BlockPageTest {
  private static final int BLOCK_COUNT = 512;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void evenlySpreadKeysTakeOneBytePerBlockAndRarelyNeedTwoBlocks() {
    for (int bitCount : new int[] {16, 20, 40, 54}) {
      long[] sortKeys = new long[BLOCK_COUNT];
      Arrays.setAll(
          sortKeys,
          i -> Long.MIN_VALUE + ((long) i << bitCount) + random.nextLong(1L << (bitCount - 1)));
      BlockPage page = checkPage(sortKeys);
      assertThat(page.getBoundaries().length).isLessThan(BLOCK_COUNT * 11 / 10);
      long blockCount =
          random
              .longs(10_000, sortKeys[0], sortKeys[BLOCK_COUNT - 1])
              .mapToObj(key -> page.findBlocks(key, key))
              .mapToLong(blocks -> blocks.last() - blocks.first() + 1)
              .sum();
      assertThat(blockCount).isBetween(10_000L, 10_300L);
    }
  }

  @Test
  void findsBlocksOfClusteredRepeatedAndExtremeKeys() {
    for (int round = 0; round < 300; round++) {
      long[] sortKeys = new long[1 + random.nextInt(BLOCK_COUNT)];
      int clusterLength = 1 + random.nextInt(50);
      int bitCount = random.nextInt(40);
      long clusterKey = 0;
      for (int i = 0; i < sortKeys.length; i++) {
        clusterKey = random.nextInt(clusterLength) == 0 ? random.nextLong() : clusterKey;
        sortKeys[i] = clusterKey ^ random.nextLong(1L << bitCount);
      }
      sortKeys[0] = round % 3 == 0 ? Long.MIN_VALUE : round % 3 == 1 ? Long.MAX_VALUE : 0;
      Arrays.sort(sortKeys);
      checkPage(sortKeys);
    }
  }

  private static BlockPage checkPage(long[] lastSortKeys) {
    int count = lastSortKeys.length;
    BlockPage page =
        new BlockPage(BlockBoundaries.encodeKeys(lastSortKeys, count), count) {
          @Override
          long getBlockStart(int block) {
            return block;
          }

          @Override
          long getBlockEnd(int block) {
            return block + 1L;
          }
        };
    for (long lastSortKey : lastSortKeys) {
      for (long key : new long[] {lastSortKey - 1, lastSortKey, lastSortKey + 1}) {
        if (key <= lastSortKeys[count - 1]) {
          checkSearch(page, lastSortKeys, key);
        }
      }
    }
    return page;
  }

  private static void checkSearch(BlockPage page, long[] lastSortKeys, long key) {
    int first = 0;
    while (lastSortKeys[first] < key) {
      first++;
    }
    // The row of a block's last key may continue in the next block.
    int last = first;
    while (lastSortKeys[last] == key && last < lastSortKeys.length - 1) {
      last++;
    }
    BlockPage.Blocks blocks = page.findBlocks(key, key);
    assertThat(blocks.first()).isLessThanOrEqualTo(first);
    assertThat(blocks.last()).isGreaterThanOrEqualTo(last);
    // A repair must cover every key whose search reads a damaged block.
    if (blocks.last() > 0) {
      assertThat(page.getMinSortKey(blocks.last())).isLessThanOrEqualTo(key);
    }
    for (int block = blocks.first(); block < blocks.last(); block++) {
      assertThat(page.getMaxSortKey(block)).isGreaterThanOrEqualTo(key);
    }
  }
}
