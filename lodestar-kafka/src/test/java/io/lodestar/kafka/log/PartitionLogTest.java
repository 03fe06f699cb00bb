package io.lodestar.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.kafka.table.EpochOffset;
import org.junit.jupiter.api.Test;

class PartitionLogTest {
  private final PartitionLog partition = new PartitionLog(0, new EpochOffset(100, 0));

  @Test
  void findsEveryOffsetOfOverlappingBatches() {
    EncodedBatch inner = createBatch(12, 14);
    EncodedBatch outer = createBatch(10, 20);
    EncodedBatch later = createBatch(18, 30);

    assertThat(partition.addBatch(inner)).isTrue();
    assertThat(partition.addBatch(later)).isTrue();
    assertThat(partition.addBatch(outer)).isTrue();
    assertThat(partition.addBatch(createBatch(15, 17))).isFalse();

    for (long offset = 0; offset < 40; offset++) {
      assertThat(partition.findBatch(offset))
          .isSameAs(offset < 10 || offset >= 30 ? null : offset < 18 ? outer : later);
    }
  }

  @Test
  void cacheEvictsTheOldestBatchButNotItsReplacement() {
    EncodedBatch replaced = createBatch(0, 5);
    var cache = new BatchCache(2 * BatchCache.measureBatch(replaced));
    EncodedBatch replacement = createBatch(0, 10);
    for (EncodedBatch batch : new EncodedBatch[] {replaced, replacement, createBatch(10, 20)}) {
      assertThat(partition.addBatch(batch)).isTrue();
      cache.addBatch(partition, batch);
    }
    assertThat(partition.findBatch(0)).isSameAs(replacement);

    cache.addBatch(partition, createBatch(20, 30));

    assertThat(partition.findBatch(0)).isNull();
    assertThat(partition.findBatch(10)).isNotNull();
  }

  private static EncodedBatch createBatch(long startOffset, long endOffset) {
    return new EncodedBatch(0, startOffset, endOffset, 0, new byte[100]);
  }
}
