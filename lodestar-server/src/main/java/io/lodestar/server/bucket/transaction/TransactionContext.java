package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.clock.ClusterClock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the transactions of one shard's buckets share, which includes their only periodic timer. */
public final class TransactionContext {
  static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** For the frames of the waiting requests that have freed their credit. */
  private static final long MAX_DETACHED_BYTES = 32 << 20;

  private final EventLoop loop;
  private final ClusterClock clock;
  private final BooleanSupplier isWalFull;
  private final AttemptLimiter limiter;
  private final SilentBuckets silentBuckets;
  private final TransactionMetrics metrics = new TransactionMetrics();
  private final Set<LeaderTransactions> activeLeaders = new LinkedHashSet<>();
  private @Nullable TransactionRouter router;
  private boolean isSweepScheduled;
  private long detachedBytes;

  public TransactionContext(EventLoop loop, ClusterClock clock, BooleanSupplier isWalFull) {
    this.loop = loop;
    this.clock = clock;
    this.isWalFull = isWalFull;
    limiter = new AttemptLimiter(loop);
    silentBuckets = new SilentBuckets(limiter);
  }

  /** Precedes the opening of any bucket. */
  public void setRouter(TransactionRouter newRouter) {
    router = newRouter;
  }

  public TransactionRouter getRouter() {
    return requireNonNull(router, "the shard has no transaction router");
  }

  public TransactionMetrics getMetrics() {
    return metrics;
  }

  /** Returns the seniority of a request that starts to compete for rows now. */
  public Seniority createSeniority(long ownerId) {
    return new Seniority(readTimeMicros(), ownerId);
  }

  /**
   * Frees the credit of a request that waits for other buckets, so that it delays no request for
   * other rows. Returns its responder from now on, which is the same one beyond a memory limit.
   */
  public Responder detachRequest(Responder responder, WriteRequestBatch batch) {
    int byteCount = batch.frame().length;
    if (responder instanceof DetachedResponder || detachedBytes + byteCount > MAX_DETACHED_BYTES) {
      return responder;
    }
    detachedBytes += byteCount;
    responder.finishBatch(batch);
    return new DetachedResponder(responder, () -> detachedBytes -= byteCount);
  }

  public EventLoop getLoop() {
    return loop;
  }

  AttemptLimiter getLimiter() {
    return limiter;
  }

  SilentBuckets getSilentBuckets() {
    return silentBuckets;
  }

  long readTimeMicros() {
    long micros = clock.readTime().micros();
    return micros != 0 ? micros : loop.getCurrentTimeMicros();
  }

  boolean isWalFull() {
    return isWalFull.getAsBoolean();
  }

  /** Calls {@link LeaderTransactions#sweep} periodically, until it returns false. */
  void startSweeping(LeaderTransactions leader) {
    activeLeaders.add(leader);
    scheduleSweep();
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !activeLeaders.isEmpty()) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepLeaders);
    }
  }

  private void sweepLeaders() {
    isSweepScheduled = false;
    silentBuckets.sweep();
    for (LeaderTransactions leader : List.copyOf(activeLeaders)) {
      if (!leader.sweep(loop.getNanoTime())) {
        activeLeaders.remove(leader);
      }
    }
    scheduleSweep();
  }
}
