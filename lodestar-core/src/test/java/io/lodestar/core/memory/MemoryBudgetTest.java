package io.lodestar.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  private static final long TOTAL_BYTES = 10_000L << 20;

  private final MemoryBudget budget = new MemoryBudget(TOTAL_BYTES);

  @Test
  void fullPoolsExceedBudgetOnlyByTheirMinimums() {
    List<MemoryAccount> accounts = new ArrayList<>();
    for (MemoryPool pool : MemoryPool.values()) {
      MemoryAccount account = budget.openAccount(pool, 1);
      account.reportUsage(account.getLimitBytes());
      if (pool.isOnHeap()) {
        accounts.add(account);
      }
    }
    assertThat(accounts.stream().mapToLong(MemoryAccount::getUsedBytes).sum())
        .isBetween(TOTAL_BYTES, TOTAL_BYTES + TOTAL_BYTES / 100);
  }

  @ParameterizedTest
  @ValueSource(longs = {256L << 20, 1000L << 20, TOTAL_BYTES})
  void onlyPoolsAtTheirMinimumExceedBudget(long totalBytes) {
    var sizedBudget = new MemoryBudget(totalBytes);
    long usedBytes = 0;
    long unreservedMinimumBytes = 0;
    for (MemoryPool pool : MemoryPool.values()) {
      MemoryAccount account = sizedBudget.openAccount(pool, 1);
      account.reportUsage(account.getLimitBytes());
      if (pool.isOnHeap()) {
        usedBytes += account.getUsedBytes();
        if (account.getUsedBytes() == pool.getMinAccountBytes()) {
          unreservedMinimumBytes += account.getUsedBytes() - pool.getReservedBytes(totalBytes);
        }
      }
    }
    assertThat(usedBytes).isBetween(totalBytes, totalBytes + unreservedMinimumBytes);
  }

  @Test
  void higherPoolDisplacesLowerOneButNotItsReservation() {
    MemoryAccount blockIndexes = budget.openAccount(MemoryPool.BLOCK_INDEXES, 1);
    MemoryAccount rows = budget.openAccount(MemoryPool.ROWS, 1);
    long initialLimitBytes = rows.getLimitBytes();
    rows.reportUsage(initialLimitBytes);

    blockIndexes.reportUsage(100 << 20);
    assertThat(rows.getLimitBytes()).isEqualTo(initialLimitBytes - (100 << 20));

    blockIndexes.reportUsage(TOTAL_BYTES);
    assertThat(rows.getLimitBytes()).isEqualTo(MemoryPool.ROWS.getReservedBytes(TOTAL_BYTES));

    blockIndexes.reportUsage(0);
    assertThat(rows.getLimitBytes()).isEqualTo(initialLimitBytes);
  }

  @Test
  void accountAdmitsOneRequestAboveItsLimit() {
    for (MemoryAccount account :
        List.of(
            budget.openAccount(MemoryPool.WRITES, 2), budget.openSharedAccount(MemoryPool.SCANS))) {
      assertThat(account.tryAcquire(TOTAL_BYTES)).isTrue();
      assertThat(account.tryAcquire(1)).isFalse();
      account.release(TOTAL_BYTES);
      assertThat(account.getUsedBytes()).isZero();
    }
  }
}
