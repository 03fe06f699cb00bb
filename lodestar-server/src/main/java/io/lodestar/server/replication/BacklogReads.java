package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;

/**
 * Orders a shard's WAL reads for followers that are behind, and for which no commit waits. They run
 * one at a time, because each ends in a large send on the loop. Their rate follows the rate of
 * proposals, so a follower always gains. See journal/failover.md.
 */
final class BacklogReads {
  /** A read, which passes its length in bytes to {@code onDone} exactly once. */
  interface Read {
    void start(IntConsumer onDone);
  }

  /** 32 MiB/s, which is the rate without proposals. */
  private static final long NANOS_PER_BYTE = 30;

  private static final int READ_BYTES_PER_PROPOSED_BYTE = 2;

  /** Proposals shorten a delay, so a waiting read checks at least this often. */
  private static final long MAX_DELAY_NANOS = 1_000_000;

  /** The unused allowance that is kept: about 8 MiB. */
  private static final long MAX_ALLOWANCE_NANOS = 250_000_000;

  private final EventLoop loop;
  private final ArrayDeque<Read> waitingReads = new ArrayDeque<>();
  private boolean busy;

  /** When the next read may start. */
  private long dueNanos;

  BacklogReads(EventLoop loop) {
    this.loop = loop;
    dueNanos = loop.getNanoTime();
  }

  void submitRead(Read read) {
    waitingReads.add(read);
    if (!busy) {
      busy = true;
      startNextRead();
    }
  }

  void recordProposal(int byteCount) {
    if (busy) {
      dueNanos -= NANOS_PER_BYTE * READ_BYTES_PER_PROPOSED_BYTE * byteCount;
    }
  }

  private void startNextRead() {
    long nowNanos = loop.getNanoTime();
    if (waitingReads.isEmpty()) {
      busy = false;
    } else if (dueNanos - nowNanos > 0) {
      loop.schedule(Math.min(dueNanos - nowNanos, MAX_DELAY_NANOS), this::startNextRead);
    } else {
      // Proposals arrive in bursts, whose allowance must outlast one read.
      dueNanos = Math.max(dueNanos, nowNanos - MAX_ALLOWANCE_NANOS);
      waitingReads
          .remove()
          .start(
              byteCount -> {
                dueNanos += NANOS_PER_BYTE * byteCount;
                loop.execute(this::startNextRead);
              });
    }
  }
}
