package io.lodestar.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.server.http.HttpException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class BudgetedScansTest {
  private static final long MEBIBYTE = 1 << 20;

  @Test
  void givesLaterScansLessAndRefusesThemOnceThePoolIsFull() {
    MemoryAccount account = new MemoryBudget(1000 * MEBIBYTE).openSharedAccount(MemoryPool.SCANS);
    var scans = new BudgetedScans(account, Duration.ZERO);
    List<Long> grants = new ArrayList<>();

    assertThatThrownBy(() -> nestScans(scans, grants))
        .isInstanceOf(HttpException.class)
        .hasMessageContaining("350 MiB");

    assertThat(grants).hasSizeGreaterThan(3).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(grants.stream().mapToLong(Long::longValue).sum())
        .isLessThan(account.getLimitBytes());
    assertThat(account.getUsedBytes()).isZero();
  }

  @Test
  void startsAWaitingScanWhenAnotherEnds() throws InterruptedException {
    MemoryAccount account = new MemoryBudget(10 * MEBIBYTE).openSharedAccount(MemoryPool.SCANS);
    var scans = new BudgetedScans(account, Duration.ofMinutes(1));
    var hasRun = new AtomicBoolean();
    var waiter = new Thread(() -> scans.runWithMemory(_ -> hasRun.set(true)));

    scans.runWithMemory(
        _ -> {
          waiter.start();
          while (waiter.isAlive() && waiter.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
          assertThat(hasRun).isFalse();
        });

    waiter.join();
    assertThat(hasRun).isTrue();
  }

  private static void nestScans(BudgetedScans scans, List<Long> grants) {
    scans.runWithMemory(
        memory -> {
          grants.add(memory.byteCount());
          nestScans(scans, grants);
        });
  }
}
