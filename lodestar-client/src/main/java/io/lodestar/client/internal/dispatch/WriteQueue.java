package io.lodestar.client.internal.dispatch;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestTags;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteRequestWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.trace.RequestTrace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One session with one bucket. It numbers the writes, keeps each until its result arrives, and
 * after any failure resends from the oldest, which the bucket deduplicates. See {@link
 * WriteRequestWriter}.
 */
final class WriteQueue extends AbstractWriteQueue implements AbstractWriteQueue.Receiver {
  /** With the cost of the smallest write, this stays far below the limit on unconfirmed writes. */
  private static final int MAX_WINDOW_BYTES = 1 << 20;

  /** Holds fewer writes than {@link Limits#SMALL_WINDOW_WRITE_COUNT}. */
  private static final int MIN_WINDOW_BYTES = 4 << 10;

  /**
   * After this many ticks with writes, the queue tries whether the bucket still limits its window.
   */
  private static final int WINDOW_LIMIT_TICK_COUNT = 50;

  private static final long REFUSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An idle queue confirms its results after this many ticks, and gives up after twice as many. */
  private static final int CONFIRMATION_TICK_COUNT = 10;

  /** Well below the least {@code session.timeout}. A new stamp costs a few bytes in the log. */
  private static final long STAMP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  final long id;

  /** A ring indexed by sequence, which holds {@code [headSequence, tailSequence)}. */
  private @Nullable WriteRequest[] writes = new WriteRequest[4];

  /** The oldest write without a result. Invariant: headSequence <= sendSequence <= tailSequence. */
  private long headSequence;

  private long sendSequence;
  private long tailSequence;

  /** The writes from here on were never sent, so their sequences may still change. */
  private long unsentSequence;

  /** Whether a write may have an earlier deadline than one before it. */
  private boolean hasUnorderedDeadlines;

  private long lastDeadlineNanos;

  /** The values of {@link #tailSequence} at the last tick and at the one before. */
  private long lastTickSequence;

  private long detachedSequence;

  private long sessionId;
  private long sessionStamp;

  /** The monotonic time to which {@link #sessionStamp} corresponds. */
  private long stampNanos;

  /**
   * The confirmed sequence of the last request batch. The bucket keeps the results from there on.
   */
  private long sentConfirmedSequence;

  private long lastRejectedSequence = -1;
  private int idleTickCount;
  private boolean confirmationDue;
  private int windowBytes = MAX_WINDOW_BYTES;
  private int inFlightBytes;

  /**
   * The detail of the refusal that limits the window for {@link #windowLimitTickCount} more ticks.
   */
  private long windowLimitDetail;

  private int windowLimitTickCount;

  WriteQueue(Dispatcher dispatcher, WriteRequest first) {
    super(dispatcher, first);
    id = dispatcher.addReceiver(this);
    sessionId = dispatcher.getLoop().getRandom().nextLong();
    sessionStamp = dispatcher.getLoop().getCurrentTimeMicros();
    stampNanos = dispatcher.getLoop().getNanoTime();
  }

  void add(WriteRequest write) {
    if (isEmpty()) {
      idleTickCount = 0;
      confirmationDue = false;
      hasUnorderedDeadlines = false;
      lastDeadlineNanos = write.deadlineNanos;
      if (write.submissionNanos - stampNanos > STAMP_INTERVAL_NANOS) {
        moveStamp(write.submissionNanos);
      }
    } else if (write.deadlineNanos - lastDeadlineNanos >= 0) {
      lastDeadlineNanos = write.deadlineNanos;
    } else {
      hasUnorderedDeadlines |= lastDeadlineNanos - write.deadlineNanos > Dispatcher.TICK_NANOS;
    }
    if (tailSequence - headSequence == writes.length) {
      WriteRequest[] grown = new WriteRequest[2 * writes.length];
      for (long sequence = headSequence; sequence < tailSequence; sequence++) {
        grown[(int) sequence & (grown.length - 1)] = getWrite(sequence);
      }
      writes = grown;
    }
    writes[getIndex(tailSequence++)] = write;
  }

  @Override
  boolean isEmpty() {
    return headSequence == tailSequence;
  }

  @Override
  boolean hasInFlightRequests() {
    return headSequence < sendSequence;
  }

  @Override
  boolean canSend() {
    return confirmationDue
        || (sendSequence < tailSequence && inFlightBytes < windowBytes && !isAtWindowLimit());
  }

  @Override
  int countUnsentCost(int maxBytes) {
    int cost = CreditRequest.OVERHEAD_BYTES;
    if (confirmationDue) {
      return cost;
    }
    long sequence = sendSequence;
    do {
      cost += getWrite(sequence++).getEncodedLength();
    } while (cost < maxBytes && sequence < tailSequence);
    return cost;
  }

  @Override
  void encodeRequests(ShardLink target, LinkCredit credit, RequestFrames frames) {
    long firstSequence = sendSequence;
    int count = 0;
    boolean isTraced = false;
    int byteCount = 0;
    while (!confirmationDue && canSend() && frames.hasWriteSpace(count, byteCount)) {
      WriteRequest write = getWrite(sendSequence);
      write.updateEncoding();
      if (!credit.canConsume(CreditRequest.OVERHEAD_BYTES + byteCount + write.getEncodedLength())
          || !canShareDeadline(getWrite(firstSequence), write)) {
        break;
      }
      sendSequence++;
      write.openTransmissionCount++;
      isTraced |= write.recordTransmission(frames.getSendNanos());
      inFlightBytes += write.getCost();
      byteCount += write.getEncodedLength();
      count++;
    }
    if (count == 0 && !confirmationDue) {
      return;
    }
    confirmationDue = false;
    unsentSequence = Math.max(unsentSequence, sendSequence);
    sentConfirmedSequence = headSequence;
    credit.consume(CreditRequest.OVERHEAD_BYTES + byteCount);
    ByteWriter frame = frames.getWriteFrame();
    WriteRequestWriter.writeBatchHeader(
        frame,
        count == 0 || getWrite(firstSequence).completed
            ? 0
            : getWrite(firstSequence).getServerTimeoutMillis(frames.getSendNanos()),
        RequestTags.markTraced(getTag(id), isTraced),
        groupId,
        table.getInfo().schema().getId(),
        sessionId,
        sessionStamp,
        WriteFingerprints.NONE,
        /* isKeyScoped= */ false,
        headSequence,
        firstSequence,
        count);
    for (long sequence = firstSequence; sequence < sendSequence; sequence++) {
      getWrite(sequence).encode(frame);
    }
    frames.recordWrites(count);
  }

  @Override
  public void handleTrace(long firstSequence, int count, RequestTrace trace, long nowNanos) {
    long endSequence = Math.min(firstSequence + count, tailSequence);
    for (long sequence = Math.max(firstSequence, headSequence);
        sequence < endSequence;
        sequence++) {
      getWrite(sequence).recordServerTrace(trace, nowNanos);
    }
  }

  @Override
  public void handleResult(long sequence, WriteStatus status, long offset, String error) {
    if (sequence < headSequence || sequence >= tailSequence || getWrite(sequence).completed) {
      return;
    }
    WriteRequest write = getWrite(sequence);
    windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + 2 * write.getCost());
    if (status == WriteStatus.REJECTED) {
      lastRejectedSequence = sequence;
    }
    completeWrite(write, status, offset, error);
    removeCompletedWrites();
    requestSend();
  }

  @Override
  public void handleRefusal(
      ShardLink source,
      long tag,
      long firstSequence,
      int count,
      Refusal refusal,
      long detail,
      String message) {
    long endSequence = Math.min(firstSequence + count, tailSequence);
    if (refusal != Refusal.LEADERSHIP_LOST) {
      for (long sequence = Math.max(firstSequence, headSequence);
          sequence < endSequence;
          sequence++) {
        getWrite(sequence).openTransmissionCount--;
      }
    }
    if (tag != getTag(id) || endSequence <= headSequence) {
      return;
    }
    LodestarException permanentFailure =
        toPermanentFailure(getWrite(headSequence), refusal, message);
    // Only a prefix may fail: the bucket skips a sequence only below the confirmed one.
    if (permanentFailure != null && firstSequence <= headSequence) {
      while (headSequence < endSequence) {
        abandonHead(permanentFailure);
      }
      requestSend();
    } else if (refusal != Refusal.SESSION_EXPIRED) {
      if (refusal == Refusal.OVERLOADED
          && (detail == Refusal.SMALL_WINDOW_DETAIL
              || detail == Refusal.PROPORTIONAL_WINDOW_DETAIL)) {
        windowLimitDetail = detail;
        windowLimitTickCount = WINDOW_LIMIT_TICK_COUNT;
      }
      handleRefusal(source, refusal, detail, message);
    } else if (endSequence >= sendSequence) {
      replaceSession(detail);
    } else {
      // The request batches that follow must be refused too before their writes may move to a new
      // session.
      pause(REFUSAL_TIMEOUT_NANOS, this::rewind);
    }
  }

  @Override
  void rewind() {
    super.rewind();
    sendSequence = headSequence;
    inFlightBytes = 0;
    windowBytes = MIN_WINDOW_BYTES;
  }

  @Override
  void tick(long nowNanos) {
    windowLimitTickCount = Math.max(0, windowLimitTickCount - 1);
    long endSequence = Math.min(lastTickSequence, tailSequence);
    for (long sequence = Math.max(headSequence, detachedSequence);
        sequence < endSequence;
        sequence++) {
      getWrite(sequence).detachFromBatch();
    }
    detachedSequence = endSequence;
    failLateWrites(nowNanos);
    lastTickSequence = tailSequence;
    tickStallDetection();
  }

  @Override
  void failAll(LodestarException failure) {
    confirmationDue = false;
    while (!isEmpty()) {
      abandonHead(failure);
    }
  }

  /** Ticks an empty queue, and returns whether it has yet to confirm its results. */
  boolean tickConfirmation() {
    if (++idleTickCount == CONFIRMATION_TICK_COUNT) {
      requestConfirmation();
    }
    boolean isPending = needsConfirmation() && idleTickCount < 2 * CONFIRMATION_TICK_COUNT;
    confirmationDue &= isPending;
    return isPending;
  }

  /**
   * Sends a request batch without writes, which lets the bucket forget the results. It is not
   * repeated, since the results also expire.
   */
  void requestConfirmation() {
    if (needsConfirmation()) {
      confirmationDue = true;
      requestSend();
    }
  }

  private boolean isAtWindowLimit() {
    return windowLimitTickCount > 0
        && sendSequence - headSequence
            >= (windowLimitDetail == Refusal.SMALL_WINDOW_DETAIL
                ? Limits.SMALL_WINDOW_WRITE_COUNT
                : Limits.getProportionalWindow(headSequence));
  }

  /** A few results without messages cost the bucket less than another log entry. */
  private boolean needsConfirmation() {
    return headSequence - sentConfirmedSequence > Limits.SMALL_WINDOW_WRITE_COUNT
        || lastRejectedSequence >= sentConfirmedSequence;
  }

  /**
   * Uses the monotonic clock, which keeps a stamp from the bucket independent of this wall clock.
   */
  private void moveStamp(long nanos) {
    sessionStamp += TimeUnit.NANOSECONDS.toMicros(nanos - stampNanos);
    stampNanos = nanos;
  }

  /** Fails the writes that have reached their deadlines, or have waited too long to be sent. */
  private void failLateWrites(long nowNanos) {
    removeLateUnsentWrites(nowNanos);
    // A write that fails behind the head keeps its sequence, and is resent with a timeout of 0.
    for (long sequence = headSequence; sequence < unsentSequence; sequence++) {
      WriteRequest write = getWrite(sequence);
      if (write.isExpired(nowNanos)) {
        write.abandon(getTimeoutException(write, nowNanos));
      } else if (!hasUnorderedDeadlines) {
        break;
      }
    }
    if (!isEmpty() && getWrite(headSequence).completed) {
      removeCompletedWrites();
      requestSend();
    }
  }

  /** The writes that remain take the free sequences, so that the session has no gap. */
  private void removeLateUnsentWrites(long nowNanos) {
    if (unsentSequence == tailSequence
        || !(hasUnorderedDeadlines || isTooLateToSend(getWrite(unsentSequence), nowNanos))) {
      return;
    }
    long endSequence = tailSequence;
    tailSequence = unsentSequence;
    for (long sequence = unsentSequence; sequence < endSequence; sequence++) {
      WriteRequest write = getWrite(sequence);
      writes[getIndex(sequence)] = null;
      if (isTooLateToSend(write, nowNanos)) {
        write.abandon(getTimeoutException(write, nowNanos));
        dispatcher.release(write);
      } else {
        write.detachFromBatch();
        writes[getIndex(tailSequence++)] = write;
      }
    }
    detachedSequence = Math.min(detachedSequence, tailSequence);
  }

  /**
   * A request batch has the deadline of its first write, so that must be about the same for all. A
   * write that has failed must not borrow a later one.
   */
  private static boolean canShareDeadline(WriteRequest first, WriteRequest write) {
    long differenceNanos = write.deadlineNanos - first.deadlineNanos;
    return Math.abs(differenceNanos) <= first.getReserveNanos() / 8
        && write.completed == first.completed;
  }

  /** Moves the writes that cannot have applied to a new session, and gives up the others. */
  private void replaceSession(long newStamp) {
    var expiry =
        new LodestarException(
            ErrorCode.UNAVAILABLE, "the session with bucket " + bucket + " expired");
    List<WriteRequest> movable = new ArrayList<>();
    for (long sequence = headSequence; sequence < tailSequence; sequence++) {
      WriteRequest write = getWrite(sequence);
      writes[getIndex(sequence)] = null;
      if (write.openTransmissionCount == 0 && !write.completed) {
        movable.add(write);
      } else {
        write.abandon(expiry);
        dispatcher.release(write);
      }
    }
    sessionStamp = newStamp;
    stampNanos = dispatcher.getLoop().getNanoTime();
    // The new session continues the numbering, so a late response cannot match a moved write.
    sessionId = dispatcher.getLoop().getRandom().nextLong();
    headSequence = tailSequence;
    unsentSequence = tailSequence;
    movable.forEach(this::add);
    backOff(expiry.getMessage());
  }

  private void abandonHead(LodestarException failure) {
    getWrite(headSequence).abandon(failure);
    removeCompletedWrites();
  }

  private void removeCompletedWrites() {
    while (!isEmpty() && getWrite(headSequence).completed) {
      WriteRequest write = getWrite(headSequence);
      if (hasInFlightRequests()) {
        inFlightBytes -= write.getCost();
      } else {
        sendSequence++;
      }
      writes[getIndex(headSequence++)] = null;
      dispatcher.release(write);
    }
    unsentSequence = Math.max(unsentSequence, headSequence);
  }

  private WriteRequest getWrite(long sequence) {
    return requireNonNull(writes[getIndex(sequence)]);
  }

  private int getIndex(long sequence) {
    return (int) sequence & (writes.length - 1);
  }
}
