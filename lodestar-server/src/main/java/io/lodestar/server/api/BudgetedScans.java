package io.lodestar.server.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.internal.query.ScanAdmission;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.parquet.ScanMemory;
import io.lodestar.server.http.HttpException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** Admits the scans of HTTP requests within their part of the node's memory budget. Thread-safe. */
final class BudgetedScans implements ScanAdmission {
  private final MemoryAccount account;
  private final Duration timeout;

  /** Fair, so that waiting scans start in order. Its holder waits for memory. */
  private final ReentrantLock queue = new ReentrantLock(/* fair= */ true);

  /** Has a permit after a scan has ended. */
  private final Semaphore releases = new Semaphore(0);

  BudgetedScans(MemoryAccount account, Duration timeout) {
    this.account = account;
    this.timeout = timeout;
  }

  @Override
  public void runWithMemory(Consumer<ScanMemory> scan) {
    ScanMemory memory = acquireMemory();
    try {
      scan.accept(memory);
    } finally {
      account.release(memory.byteCount() + ScanMemory.OVERHEAD_BYTES);
      releases.release();
    }
  }

  private ScanMemory acquireMemory() {
    if (Uninterruptibles.tryLockUninterruptibly(queue, timeout)) {
      try {
        do {
          releases.drainPermits();
          // A scan takes a quarter of what is free, so that later ones still start at once.
          ScanMemory memory =
              ScanMemory.clampBytes((account.getLimitBytes() - account.getUsedBytes()) / 4);
          if (account.tryAcquire(memory.byteCount() + ScanMemory.OVERHEAD_BYTES)) {
            return memory;
          }
        } while (Uninterruptibles.tryAcquireUninterruptibly(releases, timeout));
      } finally {
        queue.unlock();
      }
    }
    throw new HttpException(
        503,
        "other scans have held the node's %d MiB for scans for %d s; retry later, or scan with a client"
            .formatted(account.getLimitBytes() >> 20, timeout.toSeconds()));
  }
}
