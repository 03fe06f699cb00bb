package io.lodestar.client.internal.dispatch;

import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.trace.RequestTrace;

/** Writes for one bucket. After a failure, all that are in flight are sent again. */
abstract class AbstractWriteQueue extends BucketQueue {
  /** Gets the responses to the request batches whose tags have its id. */
  interface Receiver {
    /** Accepts the result of any transmission, since all of them get the same one. */
    void handleResult(long sequence, WriteStatus status, long offset, String error);

    /** Only a write with an idempotency key can be a transaction. */
    default void handleTransactionResult(long[] partOffsets) {}

    void handleTrace(long firstSequence, int count, RequestTrace trace, long nowNanos);

    void handleRefusal(
        ShardLink source,
        long tag,
        long firstSequence,
        int count,
        Refusal refusal,
        long detail,
        String message);
  }

  private static final int EPOCH_BITS = 7;
  private static final int STALL_TICK_COUNT = 50;

  /** Counts rewinds, so that the refusals of earlier transmissions cause no further one. */
  private int epoch;

  private int stalledTickCount;

  AbstractWriteQueue(Dispatcher dispatcher, WriteRequest first) {
    super(dispatcher, first.table, first.bucket);
  }

  static long getReceiverId(long tag) {
    return tag >>> EPOCH_BITS;
  }

  final long getTag(long receiverId) {
    return (receiverId << EPOCH_BITS) | (epoch & ((1 << EPOCH_BITS) - 1));
  }

  @Override
  final RequestKind getKind() {
    return RequestKind.WRITE;
  }

  @Override
  void rewind() {
    epoch++;
    stalledTickCount = 0;
  }

  final void completeWrite(WriteRequest write, WriteStatus status, long offset, String error) {
    recordProgress();
    if (status == WriteStatus.EXPIRED) {
      write.completeWithoutEffect(getOverloadException(write));
    } else {
      write.complete(status, offset, error);
    }
  }

  final void recordProgress() {
    recordSuccess();
    stalledTickCount = 0;
  }

  /**
   * A shard that commits other writes is busy, and a second transmission would only add to that.
   */
  final void tickStallDetection() {
    if (link != null
        && hasInFlightRequests()
        && ++stalledTickCount >= STALL_TICK_COUNT
        && link.getTicksWithoutResult() >= STALL_TICK_COUNT) {
      handleLinkFailure(link, "the writes are not being committed");
    }
  }
}
