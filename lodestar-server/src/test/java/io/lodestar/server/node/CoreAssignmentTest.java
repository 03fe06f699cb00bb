package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreAssignmentTest {
  private static final List<Integer> CORES = List.of(4, 5, 8, 9);

  @Test
  void shardsGetTheLastCores() {
    assertThat(CoreAssignment.divide(CORES, 4, 2))
        .isEqualTo(new CoreAssignment(List.of(8, 9), List.of(4, 5)));
  }

  @Test
  void nothingIsPinnedUnderAQuotaOrWithoutSpareCores() {
    assertThat(CoreAssignment.divide(CORES, 3, 1).shardCores()).isEmpty();
    assertThat(CoreAssignment.divide(CORES, 4, 3).shardCores()).isEmpty();
    assertThat(CoreAssignment.divide(List.of(0), 1, 1).shardCores()).isEmpty();
  }
}
