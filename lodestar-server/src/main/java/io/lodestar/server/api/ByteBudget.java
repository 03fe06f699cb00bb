package io.lodestar.server.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.server.http.HttpException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Bounds the total size of the request bodies, or of the results, that the gateway holds. */
final class ByteBudget {
  /** The limit on connections bounds these, so a small request never waits for a large one. */
  private static final int FREE_BYTES_PER_REQUEST = 4 << 10;

  /** Converting between JSON and rows takes up to about eight times their size. */
  private static final int HEAP_BYTES_PER_BYTE = 8;

  private final MemoryAccount memory;
  private final String description;
  private final int totalBytes;
  private final Semaphore availableBytes;

  /** A growing share holds bytes while it waits for more, so only as many as fit may grow. */
  private final Semaphore growthPermits;

  ByteBudget(String description, MemoryAccount memory, int maxGrownBytes) {
    this.memory = memory;
    this.description = description;
    totalBytes = Math.toIntExact(memory.getLimitBytes() / HEAP_BYTES_PER_BYTE);
    availableBytes = new Semaphore(totalBytes);
    growthPermits = new Semaphore(Math.max(1, totalBytes / maxGrownBytes), true);
  }

  /** One request's share. Thread-safe. */
  final class Reservation implements AutoCloseable {
    private int heldBytes;
    private boolean closed;
    private boolean isGrowing;

    /** Like {@link #resize}, for a share whose final size is unknown until {@link #endGrowth}. */
    synchronized void growTo(int byteCount, Duration timeout) {
      if (!isGrowing && byteCount > FREE_BYTES_PER_REQUEST) {
        isGrowing = Uninterruptibles.tryAcquireUninterruptibly(growthPermits, timeout);
        if (!isGrowing) {
          throw new HttpException(
              503, "the node is at its limit of " + description + " without a Content-Length");
        }
      }
      resize(byteCount, timeout);
    }

    synchronized void endGrowth() {
      if (isGrowing) {
        isGrowing = false;
        growthPermits.release();
      }
    }

    /** Changes the share to {@code byteCount}, or throws status 503 after {@code timeout}. */
    synchronized void resize(int byteCount, Duration timeout) {
      int neededBytes = closed ? 0 : Math.max(0, byteCount - FREE_BYTES_PER_REQUEST);
      if (neededBytes < heldBytes) {
        availableBytes.release(heldBytes - neededBytes);
      } else if (neededBytes > heldBytes
          && !Uninterruptibles.tryAcquireUninterruptibly(
              availableBytes, neededBytes - heldBytes, timeout)) {
        throw new HttpException(
            503,
            "the node is at its limit of "
                + totalBytes
                + " bytes of "
                + description
                + ": "
                + (totalBytes - availableBytes.availablePermits())
                + " are in use, and the request needs "
                + neededBytes);
      }
      memory.acquire((long) HEAP_BYTES_PER_BYTE * (neededBytes - heldBytes));
      heldBytes = neededBytes;
    }

    /** Releases the share. A result that arrives after its request has failed reserves nothing. */
    @Override
    public synchronized void close() {
      closed = true;
      endGrowth();
      resize(0, Duration.ZERO);
    }
  }
}
