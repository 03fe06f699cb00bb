package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CoreAssignmentTest {
  private static final List<Integer> CORES = List.of(4, 5, 8, 9);

  @Test
  void loopsGetTheLastCores() {
    assertThat(CoreAssignment.divide(CORES, 4, 1, 2))
        .isEqualTo(new CoreAssignment(List.of(9), List.of(5, 8), List.of(4)));
  }

  @Test
  void nothingIsPinnedUnderAQuotaOrWithoutSpareCores() {
    assertThat(CoreAssignment.divide(CORES, 3, 0, 1).shardCores()).isEmpty();
    assertThat(CoreAssignment.divide(CORES, 4, 1, 3).shardCores()).isEmpty();
    assertThat(CoreAssignment.divide(List.of(0), 1, 0, 1).shardCores()).isEmpty();
  }

  @Test
  void keepsLoopsOffTheCoreThatHandlesTheDisk() {
    Map<Integer, Long> counts =
        DeviceInterrupts.parseCounts(
            List.of(
                "        CPU0  CPU1  CPU2  CPU5",
                " 36:       0     0     0  9000  PCI-MSIX  virtio1-req.0",
                " 38:       0     7     0     0  PCI-MSIX  virtio2-input.0",
                "LOC:   99999     1     1     1  Local timer interrupts",
                "ERR:       0"));

    List<Integer> cores = CoreAssignment.sortByInterrupts(List.of(0, 1, 2, 5), counts);

    assertThat(CoreAssignment.divide(cores, 4, 0, 2).shardCores()).containsExactly(0, 2);
  }
}
