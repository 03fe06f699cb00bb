package io.lodestar.client.internal.dispatch;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.LodestarException;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestTags;
import io.lodestar.core.protocol.WriteRequestWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.trace.RequestTrace;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The writes with idempotency keys for one bucket, which have no order. They share one backoff, and
 * only a few are sent again after each failure, so a bucket that refuses them gets about one
 * transmission of each. New writes do not wait for those, since it may know their keys.
 */
final class KeyedWriteQueue extends AbstractWriteQueue {
  /** The retries after a failure. Each write that then ends allows two more. */
  private static final int MIN_RETRY_COUNT = 8;

  private static final int MAX_KEY_CORRECTION_COUNT = 3;

  private final class Entry implements Receiver {
    final WriteRequest write;
    final long id = dispatcher.addReceiver(this);
    KeyIdentity key;
    int keyCorrectionCount;

    /** The one of the queue's three sets that has this entry. */
    Set<Entry> owner = unsent;

    Entry(WriteRequest write) {
      this.write = write;
      key = requireNonNull(write.idempotencyKey);
      if (hasGeneratedKey()) {
        generateKey(key.creationMillis());
      }
    }

    boolean hasGeneratedKey() {
      return write.fingerprint == EncodedTransaction.UNCHECKED_FINGERPRINT;
    }

    void generateKey(long creationMillis) {
      key = new KeyIdentity(dispatcher.getLoop().getRandom().nextLong(), false, creationMillis);
    }

    /**
     * Replaces a generated key whose time the leader refuses, because of this client's clock or of
     * the bucket's horizon. That is safe while no transmission can have had an effect.
     */
    boolean tryCorrectKey(Refusal refusal, long acceptableMillis) {
      if ((refusal != Refusal.INVALID && refusal != Refusal.OUTCOME_UNKNOWN)
          || acceptableMillis <= 0
          || !hasGeneratedKey()
          || write.openTransmissionCount > 0
          || ++keyCorrectionCount > MAX_KEY_CORRECTION_COUNT) {
        return false;
      }
      generateKey(acceptableMillis);
      moveTo(unsent);
      allowedRetryCount++;
      requestSend();
      return true;
    }

    int getCreditCost() {
      return CreditRequest.OVERHEAD_BYTES + write.getEncodedLength();
    }

    void moveTo(Set<Entry> newOwner) {
      owner.remove(this);
      owner = newOwner;
      owner.add(this);
    }

    @Override
    public void handleResult(long sequence, WriteStatus status, long offset, String error) {
      completeWrite(write, status, offset, error);
      remove(this);
      requestSend();
    }

    @Override
    public void handleTransactionResult(long[] partOffsets) {
      recordProgress();
      write.completeTransaction(partOffsets);
      remove(this);
      requestSend();
    }

    @Override
    public void handleTrace(long firstSequence, int count, RequestTrace trace, long nowNanos) {
      write.recordServerTrace(trace, nowNanos);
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
      if (refusal != Refusal.LEADERSHIP_LOST) {
        write.openTransmissionCount--;
      }
      if (tag != getTag(id) || tryCorrectKey(refusal, detail)) {
        return;
      }
      if (refusal == Refusal.SCHEMA_OUTDATED) {
        write.reportOutdatedSchema();
      }
      LodestarException failure = toPermanentFailure(write, refusal, message);
      if (failure == null) {
        KeyedWriteQueue.this.handleRefusal(source, refusal, detail, message);
      } else {
        write.abandon(failure);
        remove(this);
        requestSend();
      }
    }
  }

  private final Set<Entry> unsent = new LinkedHashSet<>();
  private final Set<Entry> inFlight = new LinkedHashSet<>();
  private final Set<Entry> retries = new LinkedHashSet<>();
  private long allowedRetryCount;

  KeyedWriteQueue(Dispatcher dispatcher, WriteRequest first) {
    super(dispatcher, first);
  }

  void add(WriteRequest write) {
    unsent.add(new Entry(write));
  }

  @Override
  boolean isEmpty() {
    return unsent.isEmpty() && inFlight.isEmpty() && retries.isEmpty();
  }

  @Override
  boolean hasInFlightRequests() {
    return !inFlight.isEmpty();
  }

  @Override
  boolean canSend() {
    return !unsent.isEmpty() || canRetry();
  }

  @Override
  int countUnsentCost(int maxBytes) {
    int cost = 0;
    Iterator<Entry> entries = (canRetry() ? retries : unsent).iterator();
    while (cost < maxBytes && entries.hasNext()) {
      cost += entries.next().getCreditCost();
    }
    return cost;
  }

  @Override
  void encodeRequests(ShardLink target, LinkCredit credit, RequestFrames frames) {
    while (canSend() && frames.hasWriteSpace(0, 0)) {
      boolean isRetry = canRetry();
      Entry entry = (isRetry ? retries : unsent).iterator().next();
      entry.write.updateEncoding();
      if (!credit.canConsume(entry.getCreditCost())) {
        return;
      }
      credit.consume(entry.getCreditCost());
      allowedRetryCount -= isRetry ? 1 : 0;
      entry.moveTo(inFlight);
      entry.write.openTransmissionCount++;
      encodeWrite(entry, frames);
    }
  }

  @Override
  void rewind() {
    super.rewind();
    List.copyOf(inFlight).forEach(entry -> entry.moveTo(retries));
    allowedRetryCount = MIN_RETRY_COUNT;
  }

  @Override
  void tick(long nowNanos) {
    for (Entry entry :
        findEntries(
            candidate ->
                unsent.contains(candidate)
                    ? isTooLateToSend(candidate.write, nowNanos)
                    : candidate.write.isExpired(nowNanos))) {
      entry.write.abandon(getTimeoutException(entry.write, nowNanos));
      remove(entry);
    }
    requestSend();
    tickStallDetection();
  }

  @Override
  void failAll(LodestarException failure) {
    for (Entry entry : findEntries(candidate -> true)) {
      entry.write.abandon(failure);
      remove(entry);
    }
  }

  private boolean canRetry() {
    return allowedRetryCount > 0 && !retries.isEmpty();
  }

  private List<Entry> findEntries(Predicate<Entry> condition) {
    return Stream.of(inFlight, retries, unsent).flatMap(Set::stream).filter(condition).toList();
  }

  private void remove(Entry entry) {
    if (inFlight.contains(entry)) {
      allowedRetryCount += 2;
    }
    entry.owner.remove(entry);
    dispatcher.removeReceiver(entry.id);
    dispatcher.release(entry.write);
  }

  private void encodeWrite(Entry entry, RequestFrames frames) {
    KeyIdentity key = entry.key;
    ByteWriter frame = frames.getWriteFrame();
    WriteRequestWriter.writeBatchHeader(
        frame,
        entry.write.getServerTimeoutMillis(frames.getSendNanos()),
        RequestTags.markTraced(
            getTag(entry.id), entry.write.recordTransmission(frames.getSendNanos())),
        groupId,
        table.getInfo().schema().getId(),
        key.id(),
        key.creationMillis(),
        entry.write.fingerprint,
        key.isScoped(),
        /* confirmedSequence= */ 0,
        /* firstSequence= */ 0,
        /* count= */ 1);
    entry.write.encode(frame);
    frames.recordWrites(1);
  }
}
