package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CpuDemandTest {
  @Test
  void countsComputationOnceAndOmitsSleep() throws InterruptedException {
    assumeTrue(Files.exists(Path.of("/proc/thread-self/schedstat")));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long endCpuNanos = threads.getCurrentThreadCpuTime() + 100_000_000;
    while (threads.getCurrentThreadCpuTime() < endCpuNanos) {
      Thread.onSpinWait();
    }

    long startNanos = System.nanoTime();
    long busyNanos = CpuDemand.getTotalNanos();
    assertThat(busyNanos).isGreaterThan(50_000_000);
    Thread.sleep(100);
    assertThat(CpuDemand.getTotalNanos() - busyNanos)
        .isLessThan(System.nanoTime() - startNanos - 50_000_000);
  }
}
