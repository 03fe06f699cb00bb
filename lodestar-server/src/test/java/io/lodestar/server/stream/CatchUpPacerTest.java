package io.lodestar.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** Drives a pacer that always has blocks to send over a link with a queue, in steps of 1 ms. */
class CatchUpPacerTest {
  private static final int BLOCK_CHANGE_COUNT = 1000;
  private static final int BLOCK_BYTES = 128 << 10;
  private static final long STEP_NANOS = 1_000_000;

  /** At 25 changes per step. */
  private static final double PUBLISHED_BYTES_PER_SECOND = 25 * BLOCK_BYTES;

  private record Acknowledgment(long receivedByteCount, long arrivalNanos) {}

  private final CatchUpPacer pacer = new CatchUpPacer(0);
  private final ArrayDeque<Acknowledgment> acknowledgments = new ArrayDeque<>();
  private long nowNanos;
  private long sentByteCount;
  private long linkFreeNanos;
  private long maxQueueNanos;
  private long foreignQueueNanos;

  @Test
  void reachesTheRateOfAFastLinkWithinSeconds() {
    runLink(4, 1e9, 0);
    assertThat(runLink(1, 1e9, 0)).isGreaterThan(200e6);
  }

  @Test
  void usesOverHalfOfASlowLinkAndKeepsItsQueueShort() {
    runLink(10, 20e6, 25);
    maxQueueNanos = 0;
    assertThat(runLink(30, 20e6, 25)).isGreaterThan(10e6);
    assertThat(maxQueueNanos).isLessThan(100 * STEP_NANOS);
  }

  @Test
  void gainsOnThePublicationsDespiteAnotherSendersQueue() {
    runLink(1, 1e9, 25);
    foreignQueueNanos = 100 * STEP_NANOS;
    runLink(10, 1e9, 25);
    assertThat(runLink(10, 1e9, 25) / PUBLISHED_BYTES_PER_SECOND).isBetween(1.09, 1.15);
  }

  @Test
  void recoversAfterLongDelays() {
    runLink(1, 1e9, 25);
    foreignQueueNanos = 1000 * STEP_NANOS;
    runLink(10, 1e9, 25);
    assertThat(runLink(10, 1e9, 25) / PUBLISHED_BYTES_PER_SECOND).isBetween(1.09, 1.15);
    foreignQueueNanos = 0;
    runLink(10, 1e9, 25);
    assertThat(runLink(5, 1e9, 25)).isGreaterThan(10 * PUBLISHED_BYTES_PER_SECOND);
  }

  /** Returns the bytes per second that were sent. */
  private double runLink(int seconds, double linkBytesPerSecond, int changesPerStep) {
    long initialByteCount = sentByteCount;
    for (int step = 0; step < seconds * 1000; step++, nowNanos += STEP_NANOS) {
      pacer.recordPublication(changesPerStep);
      while (!acknowledgments.isEmpty() && acknowledgments.peek().arrivalNanos() <= nowNanos) {
        pacer.recordAcknowledgment(acknowledgments.remove().receivedByteCount(), nowNanos);
      }
      while (pacer.getWaitNanos(nowNanos) == 0) {
        sentByteCount += BLOCK_BYTES;
        pacer.recordBlock(BLOCK_CHANGE_COUNT, BLOCK_BYTES, sentByteCount, nowNanos);
        linkFreeNanos =
            Math.max(linkFreeNanos, nowNanos) + (long) (BLOCK_BYTES / linkBytesPerSecond * 1e9);
        maxQueueNanos = Math.max(maxQueueNanos, linkFreeNanos - nowNanos);
        acknowledgments.add(
            new Acknowledgment(sentByteCount, linkFreeNanos + foreignQueueNanos + STEP_NANOS));
      }
    }
    return (double) (sentByteCount - initialByteCount) / seconds;
  }
}
