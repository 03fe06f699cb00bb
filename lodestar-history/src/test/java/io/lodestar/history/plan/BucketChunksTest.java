package io.lodestar.history.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketChunksTest {
  @Test
  void largeBucketsAreAloneAndRefusedChunksAreHalved() throws IOException {
    List<List<Long>> processed = new ArrayList<>();
    BucketChunks.processChunks(
        List.of(1L, 2L, 3L, 4L, 5L, 9_000_000L, 6L, 7L),
        rowCount -> rowCount,
        chunk -> chunk.size() <= 2 && processed.add(chunk));
    assertThat(processed)
        .containsExactly(
            List.of(1L, 2L), List.of(3L), List.of(4L, 5L), List.of(9_000_000L), List.of(6L, 7L));
  }
}
