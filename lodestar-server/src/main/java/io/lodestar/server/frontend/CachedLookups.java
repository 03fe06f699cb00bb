package io.lodestar.server.frontend;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.RequestTags;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.row.RowValidator;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.server.bucket.PublishedBucket;
import io.lodestar.server.replication.PublishedReplica;
import io.lodestar.server.shard.RequestTracer;
import io.lodestar.storage.index.BucketIndex.ProbeResult;
import io.lodestar.storage.index.IndexRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers key lookups from the shards' row caches. A row is read when its request arrives, and sent
 * once a quorum has confirmed the leader at a time after the lookup began. Whatever it cannot
 * answer goes to the shard, which is the only one to refuse a lookup for its content.
 */
final class CachedLookups {
  /** The cache misses of so many lookups overlap, and their answers share a frame. */
  private static final int BATCH_SIZE = 64;

  /**
   * After so many lookups in one iteration of the loop, about 200 microseconds, the thread is the
   * bottleneck. It then shares the work with the shards that have capacity.
   */
  private static final int BUSY_LOOKUP_COUNT = 256;

  private static final int MAX_ROW_BYTES = 64 << 10;

  // Beyond these lengths of waiting answers the shards take over, which read after the proof.
  private static final int MAX_CONNECTION_BYTES = 1 << 20;
  private static final int MAX_THREAD_BYTES = 8 << 20;

  /** A batch's credit is charged to this as a whole, which spares each lookup a map update. */
  private static final long NO_GROUP = -1;

  private record TracedLookup(LookupRequest request, String tableName, boolean isSampled) {}

  /** The answers of one batch, until all of their buckets' leaders are proved. */
  private final class Batch implements Proof.Waiter {
    final ShardChannel channel;
    final List<LookupRequest> requests;
    final List<TracedLookup> tracedLookups = new ArrayList<>(0);
    byte[] responses = new byte[0];
    int cost;
    int unprovedCount;
    boolean isFinished;

    Batch(ShardChannel channel, int capacity) {
      this.channel = channel;
      requests = new ArrayList<>(capacity);
    }

    @Override
    public void onProved() {
      if (--unprovedCount == 0 && finish()) {
        channel.getLookupPool().release(NO_GROUP, cost);
        startFrame();
        tracedLookups.forEach(traced -> finishTrace(channel, traced));
        frame.writeBytes(responses);
        channel.sendResponse(frame);
      }
    }

    @Override
    public void onUnproved() {
      if (finish()) {
        channel.forwardLookups(requests, NO_GROUP);
      }
    }

    private boolean finish() {
      if (isFinished) {
        return false;
      }
      isFinished = true;
      addUnprovedBytes(channel, -responses.length);
      return true;
    }
  }

  private final EventLoop loop;
  private final LeadershipProver prover;
  private final ByteReader input = new ByteReader();
  private final ByteWriter frame = new ByteWriter();
  private final RowValidator validator = new RowValidator();
  private final IndexRow row = new IndexRow();
  private final byte[] rowBuffer = new byte[MAX_ROW_BYTES];

  // By position in the batch. A lookup without a view is left to the shard.
  private final List<LookupRequest> requests = new ArrayList<>(BATCH_SIZE);
  private final @Nullable PublishedBucket[] buckets = new PublishedBucket[BATCH_SIZE];
  private final PublishedBucket.@Nullable View[] views = new PublishedBucket.View[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];

  private int unprovedBytes;
  private long answerCount;
  private int iterationLookupCount;

  @SuppressWarnings("UnusedVariable") // See PublishedRows.touchSlot.
  private long touchSum;

  CachedLookups(EventLoop loop, LeadershipProver prover) {
    this.loop = loop;
    this.prover = prover;
  }

  LeadershipProver getProver() {
    return prover;
  }

  void serveFrame(ShardChannel channel, byte[] lookupFrame) {
    long nowNanos = loop.getNanoTime();
    if (channel.getPriority() == Priority.NORMAL) {
      channel.getShard().recordLookups(nowNanos);
    }
    input.wrap(lookupFrame, 1, lookupFrame.length - 1);
    while (input.hasRemaining()) {
      requests.clear();
      int cost = 0;
      while (input.hasRemaining() && requests.size() < BATCH_SIZE) {
        requests.add(LookupRequest.read(input, nowNanos));
        cost += requests.getLast().getCost();
      }
      if (!channel.getLookupCredit().tryCharge(NO_GROUP, requests.size(), cost)) {
        refuseBatch(channel);
      } else if (iterationLookupCount >= BUSY_LOOKUP_COUNT && channel.hasShardCapacity()) {
        channel.forwardLookups(List.copyOf(requests), NO_GROUP);
      } else {
        countLookups();
        locateRows(channel);
        answerBatch(channel);
      }
    }
    requests.clear();
    input.clear();
    ConfirmationInbox inbox = channel.getClient().findInbox();
    if (inbox != null) {
      inbox.finishFrame(nowNanos);
    }
  }

  private void countLookups() {
    if (iterationLookupCount == 0) {
      loop.executeBeforeFlush(() -> iterationLookupCount = 0);
    }
    iterationLookupCount += requests.size();
  }

  private void refuseBatch(ShardChannel channel) {
    channel.getShard().countOverloadRefusals(requests.size());
    String message = channel.getLookupCredit().describeLimit();
    startFrame();
    for (LookupRequest request : requests) {
      Responses.writeLookupRefusal(frame, request.tag(), Refusal.OVERLOADED, 0, message);
    }
    channel.sendResponse(frame);
  }

  /** Fills the arrays, and loads the rows into the CPU cache. */
  private void locateRows(ShardChannel channel) {
    Caller caller = channel.getClient().getCaller();
    for (int i = 0; i < requests.size(); i++) {
      buckets[i] = channel.getShard().findPublishedBucket(requests.get(i).groupId());
      views[i] = findView(caller, i);
    }
    long sum = 0;
    for (int i = 0; i < requests.size(); i++) {
      PublishedBucket.View view = views[i];
      sum += view == null ? 0 : view.rows().touchSlot(hashes[i]);
    }
    for (int i = 0; i < requests.size(); i++) {
      PublishedBucket.View view = views[i];
      sum += view == null ? 0 : view.rows().touchRecord(hashes[i]);
    }
    touchSum += sum;
  }

  /** Also sets the lookup's hash, unless it returns null. */
  private PublishedBucket.@Nullable View findView(Caller caller, int index) {
    LookupRequest request = requests.get(index);
    PublishedBucket bucket = buckets[index];
    if (bucket == null || request.page() != null) {
      return null;
    }
    PublishedBucket.View view = bucket.findView();
    if (view == null
        || request.schemaId() != view.table().schema().getId()
        || !caller.hasPermission(Permission.READ, view.table().name())) {
      return null;
    }
    try {
      hashes[index] =
          view.rows().computeHash(request.key(), bucket.hashLookup(view, request, validator));
      return view;
    } catch (IllegalArgumentException | MalformedDataException invalidKey) {
      return null;
    }
  }

  private void answerBatch(ShardChannel channel) {
    var batch = new Batch(channel, requests.size());
    List<LookupRequest> forwarded = new ArrayList<>(0);
    ClientConnection client = channel.getClient();
    int maxBytes =
        client.isWritable()
            ? Math.min(
                MAX_CONNECTION_BYTES - client.unprovedBytes, MAX_THREAD_BYTES - unprovedBytes)
            : 0;
    frame.clear();
    for (int i = 0; i < requests.size(); i++) {
      if (frame.getLength() >= maxBytes || !tryAnswer(batch, i)) {
        forwarded.add(requests.get(i));
      }
      buckets[i] = null;
      views[i] = null;
    }
    if (!forwarded.isEmpty()) {
      channel.forwardLookups(forwarded, NO_GROUP);
    }
    if (!batch.requests.isEmpty()) {
      batch.responses = frame.toByteArray();
      addUnprovedBytes(channel, batch.responses.length);
      // A bucket with a single voter needs no proof.
      batch.unprovedCount++;
      batch.onProved();
    }
  }

  /** Adds the answer to {@link #frame}, and makes {@code batch} wait for its proof. */
  @SuppressWarnings("ReferenceEquality")
  private boolean tryAnswer(Batch batch, int index) {
    PublishedBucket bucket = buckets[index];
    PublishedBucket.View view = views[index];
    if (bucket == null || view == null) {
      return false;
    }
    PublishedReplica.Leadership leadership = bucket.findLeadership(view);
    if (leadership == null) {
      return false;
    }
    LookupRequest request = requests.get(index);
    ProbeResult result = view.rows().copyRow(hashes[index], request.key(), rowBuffer, row);
    if (result == ProbeResult.NEEDS_IO || bucket.findView() != view) {
      return false;
    }
    if (leadership.neededCount() > 0) {
      ConfirmationInbox inbox = batch.channel.getClient().findInbox();
      Proof proof =
          inbox == null
              ? prover.requestProof(request.groupId(), leadership, request.arrivalNanos())
              : inbox.requestProof(request.groupId(), leadership, request.arrivalNanos());
      if (proof == null) {
        return false;
      }
      batch.unprovedCount += proof.addWaiter(batch) ? 1 : 0;
    }
    if (result == ProbeResult.FOUND) {
      Responses.writeRow(
          frame,
          request.tag(),
          row.getVersion(),
          rowBuffer,
          row.getValueOffset(),
          row.getValueLength());
    } else {
      Responses.writeNoRow(frame, request.tag());
    }
    bucket.countLookup();
    batch.requests.add(request);
    batch.cost += request.getCost();
    boolean isSampled = answerCount++ % RequestTracer.SAMPLING_INTERVAL == 0;
    if (isSampled || RequestTags.isTraced(request.tag())) {
      batch.tracedLookups.add(new TracedLookup(request, view.table().name(), isSampled));
    }
    return true;
  }

  private void finishTrace(ShardChannel channel, TracedLookup traced) {
    LookupRequest request = traced.request();
    var trace = new RequestTrace(request.arrivalNanos());
    trace.endStage(RequestStage.CONFIRMATION, loop.getNanoTime());
    if (RequestTags.isTraced(request.tag())) {
      Responses.writeTrace(frame, RequestKind.LOOKUP, request.tag(), 0, 1, trace);
    }
    channel
        .getShard()
        .recordLookupTrace(
            channel.getClient().getCaller(),
            traced.tableName(),
            request.groupId(),
            trace,
            traced.isSampled());
  }

  private void startFrame() {
    frame.clear();
    frame.writeByte(FrameType.RESPONSE);
  }

  private void addUnprovedBytes(ShardChannel channel, int byteCount) {
    channel.getClient().unprovedBytes += byteCount;
    unprovedBytes += byteCount;
  }
}
