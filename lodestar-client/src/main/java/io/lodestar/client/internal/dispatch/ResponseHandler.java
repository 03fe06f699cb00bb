package io.lodestar.client.internal.dispatch;

import io.lodestar.client.internal.dispatch.AbstractWriteQueue.Receiver;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.runtime.LatencyEstimate;
import io.lodestar.core.trace.RequestTrace;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** Matches the responses of one link to the requests that were sent on it. */
final class ResponseHandler implements Responses.Handler {
  private final Dispatcher dispatcher;
  private final ShardLink link;

  private final TagTable<Lookup> lookups = new TagTable<>();

  /**
   * The lookups that were retried elsewhere while the connection stayed open. A late answer is as
   * valid as any other, and the only kind that a shard gives while it is slower than the retries.
   */
  private final Long2ObjectMap<Lookup> retriedLookups = new Long2ObjectOpenHashMap<>(0);

  /** An estimate that only decides whether writes are coalesced. */
  private int awaitedWriteCount;

  private final LatencyEstimate writeLatency = new LatencyEstimate();

  /**
   * The results that must still arrive before the frame sent at {@link #sampleStartNanos} counts as
   * answered.
   */
  private int sampledWriteCount;

  private long sampleStartNanos;
  private int ticksWithoutResult;

  ResponseHandler(Dispatcher dispatcher, ShardLink link) {
    this.dispatcher = dispatcher;
    this.link = link;
  }

  long registerLookup(Lookup lookup) {
    return lookups.add(lookup);
  }

  void recordSentWrites(int count) {
    awaitedWriteCount = Math.max(0, awaitedWriteCount) + count;
    if (sampledWriteCount <= 0) {
      sampledWriteCount = awaitedWriteCount;
      sampleStartNanos = dispatcher.getLoop().getNanoTime();
    }
  }

  long getWriteLatencyNanos() {
    return writeLatency.getNanos();
  }

  int getAwaitedWriteCount() {
    return awaitedWriteCount;
  }

  boolean isAwaitingLookups() {
    return !lookups.isEmpty();
  }

  /** Returns whether no lookup refers to this link. */
  boolean isEmpty() {
    return lookups.isEmpty() && retriedLookups.isEmpty();
  }

  /** Returns the unanswered lookups to their queues. */
  void abandonRequests(boolean isConnected) {
    awaitedWriteCount = 0;
    sampledWriteCount = 0;
    Long2ObjectMap<Lookup> unanswered = lookups.removeIf(lookup -> true);
    unanswered.values().forEach(lookup -> lookup.getQueue().requeue(lookup));
    if (isConnected) {
      retriedLookups.putAll(unanswered);
    } else {
      retriedLookups.clear();
    }
  }

  int getTicksWithoutResult() {
    return ticksWithoutResult;
  }

  /** Fails the lookups that have expired. */
  void tick(long nowNanos) {
    ticksWithoutResult = Math.min(ticksWithoutResult + 1, Short.MAX_VALUE);
    retriedLookups.values().removeIf(lookup -> lookup.completed);
    for (Lookup expired : lookups.removeIf(lookup -> lookup.isExpired(nowNanos)).values()) {
      expired
          .getQueue()
          .failInFlight(expired, expired.getQueue().getTimeoutException(expired, nowNanos));
    }
  }

  @Override
  public void onWriteResult(
      long tag, long sequence, WriteStatus status, long offset, String error) {
    recordWriteResult();
    Receiver receiver = dispatcher.findReceiver(tag);
    if (receiver != null) {
      receiver.handleResult(sequence, status, offset, error);
    }
  }

  @Override
  public void onTransactionResult(long tag, long[] partOffsets) {
    recordWriteResult();
    Receiver receiver = dispatcher.findReceiver(tag);
    if (receiver != null) {
      receiver.handleTransactionResult(partOffsets);
    }
  }

  private void recordWriteResult() {
    awaitedWriteCount--;
    ticksWithoutResult = 0;
    if (--sampledWriteCount == 0) {
      writeLatency.addSample(dispatcher.getLoop().getNanoTime() - sampleStartNanos);
    }
  }

  @Override
  public void onWriteRefusal(
      long tag, long firstSequence, int count, Refusal refusal, long detail, String message) {
    awaitedWriteCount -= count;
    sampledWriteCount = 0;
    Receiver receiver = dispatcher.findReceiver(tag);
    if (receiver != null) {
      receiver.handleRefusal(link, tag, firstSequence, count, refusal, detail, message);
    }
  }

  @Override
  public void onRow(long tag, long version, byte[] frame, int valueOffset, int valueLength) {
    if (lookups.remove(tag) instanceof KeyLookup lookup) {
      lookup.getQueue().deliverRow(lookup, version, frame, valueOffset);
      lookup.getQueue().finishTransmission(lookup);
    } else if (retriedLookups.remove(tag) instanceof KeyLookup lookup) {
      lookup.getQueue().deliverRow(lookup, version, frame, valueOffset);
    }
  }

  @Override
  public void onNoRow(long tag) {
    if (lookups.remove(tag) instanceof KeyLookup lookup) {
      lookup.complete(null, -1);
      lookup.getQueue().finishTransmission(lookup);
    } else if (retriedLookups.remove(tag) instanceof KeyLookup lookup) {
      lookup.complete(null, -1);
    }
  }

  @Override
  public void onPage(long tag, List<Responses.VersionedRow> rows, boolean hasMore) {
    if (lookups.remove(tag) instanceof PageLookup lookup) {
      lookup.getQueue().deliverPage(lookup, rows, hasMore);
      lookup.getQueue().finishTransmission(lookup);
    } else if (retriedLookups.remove(tag) instanceof PageLookup lookup) {
      lookup.getQueue().deliverPage(lookup, rows, hasMore);
    }
  }

  @Override
  public void onTrace(
      RequestKind kind, long tag, long firstSequence, int count, RequestTrace trace) {
    long nowNanos = dispatcher.getLoop().getNanoTime();
    if (kind == RequestKind.LOOKUP) {
      Lookup lookup = lookups.get(tag);
      if (lookup != null) {
        lookup.recordServerTrace(trace, nowNanos);
      }
    } else {
      Receiver receiver = dispatcher.findReceiver(tag);
      if (receiver != null) {
        receiver.handleTrace(firstSequence, count, trace, nowNanos);
      }
    }
  }

  @Override
  public void onCredit(RequestKind kind, long limitBytes, long[] fullGroupIds) {
    link.handleCredit(kind, limitBytes, fullGroupIds);
  }

  @Override
  public void onLookupRefusal(long tag, Refusal refusal, long detail, String message) {
    Lookup lookup = lookups.remove(tag);
    if (lookup != null) {
      lookup.getQueue().handleRefusal(link, lookup, refusal, detail, message);
    }
  }
}
