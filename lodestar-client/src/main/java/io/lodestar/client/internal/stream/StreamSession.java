package io.lodestar.client.internal.stream;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.HandshakeException;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.ChangeBlock;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.core.stream.StreamFrames.BucketEvent;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every bucket of a stream attached to a replica or to cold history, checks that the offsets
 * are contiguous, and fills the delivery queue. Owned by the client's event loop.
 */
final class StreamSession {
  /** Each failed attempt to attach a bucket adds this to the least time until the next. */
  private static final long RETRY_DELAY_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** This many attempts follow leader hints without a delay. */
  private static final int IMMEDIATE_RETRY_COUNT = 3;

  private static final long RACK_RETURN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int RACK_RETURNS_PER_REFRESH = 6;

  private static final int MIN_WINDOW_BYTES = 512 << 10;
  private static final int MAX_WINDOW_BYTES = 4 << 20;

  private final TableContext table;
  private final ClientContext client;
  private final EventLoop loop;
  private final StreamFrames.Subscribe subscription;
  private final boolean sharesConnections;
  private final long outageTimeoutNanos;
  private final DeliveryQueue queue;
  private final HistorySource history;
  private final StreamEpochs epochs;
  private final StreamTerms terms;
  private final Runnable closeListener = this::handleClientClose;

  /** The buckets that have not reached their end. */
  private final Int2ObjectLinkedOpenHashMap<BucketState> buckets =
      new Int2ObjectLinkedOpenHashMap<>();

  private final Map<Flow.Key, Flow> flows = new LinkedHashMap<>();

  /**
   * The endpoints that timed out and have not answered since. Their flows are probes without
   * buckets, or each stale leader hint would cost another timeout.
   */
  private final Set<Flow.Key> silentEndpoints = new HashSet<>();

  private Schema schema;
  private EventLoop.Timer retryTimer = () -> {};
  private int rackReturnCount;
  private boolean assignmentPending;
  private boolean stopped;

  StreamSession(TableContext table, StreamPlan plan, ReadAhead readAhead) {
    this.table = table;
    client = table.getClient();
    loop = client.getLoop();
    TableInfo info = table.getInfo();
    schema = info.schema();
    StreamOptions options = plan.options();
    subscription =
        new StreamFrames.Subscribe(
            info.id(),
            info.uuid(),
            plan.getBucketSet(),
            plan.getColumnSet(),
            options.prefersHistory(),
            client.getConfig().rack());
    sharesConnections = options.end() instanceof StreamEnd.Never && !options.prefersHistory();
    Duration outageTimeout = options.outageTimeout();
    outageTimeoutNanos =
        outageTimeout == null && options.end() instanceof StreamEnd.Never
            ? Long.MAX_VALUE
            : TimeUnit.NANOSECONDS.convert(
                Objects.requireNonNullElse(outageTimeout, client.getConfig().requestTimeout()));
    queue = new DeliveryQueue(readAhead.queueBytes(), this::resumeLater);
    history = new HistorySource(table, plan, readAhead.coldWorkerCount(), queue, this);
    terms = new StreamTerms(plan.start(), info.bucketCount());
    epochs = new StreamEpochs(table, plan, terms);
    for (OffsetRange range : plan.ranges()) {
      if (range.countChanges() > 0) {
        buckets.put(range.bucket(), new BucketState(range));
      }
    }
  }

  DeliveryQueue getQueue() {
    return queue;
  }

  StreamEpochs getEpochs() {
    return epochs;
  }

  StreamTerms getTerms() {
    return terms;
  }

  void start() {
    client.addCloseListener(closeListener);
    if (client.isClosed()) {
      closeListener.run();
    } else if (buckets.isEmpty()) {
      stop(null);
    }
    assignBuckets();
    checkFlows();
    if (!subscription.rack().isEmpty()) {
      loop.schedule(RACK_RETURN_INTERVAL_NANOS, this::returnToRack);
    }
  }

  /** Ends the stream, with a failure unless {@code cause} is null. */
  void stop(@Nullable LodestarException cause) {
    if (!stopped) {
      stopped = true;
      client.removeCloseListener(closeListener);
      flows.values().forEach(Flow::close);
      flows.clear();
      history.close();
      queue.end(cause);
    }
  }

  void updateSchema(Schema newSchema) {
    if (newSchema.conflictsWith(schema)) {
      table.getDefinition().markSchemaLost();
      stop(table.getFailure());
    } else if (newSchema.getColumnCount() > schema.getColumnCount()) {
      schema = newSchema;
    }
  }

  /** {@code selection} is null if the whole block is for this stream. */
  void handleChanges(Flow flow, byte[] frame, @Nullable List<OffsetRange> selection) {
    List<OffsetRange> ranges = selection != null ? selection : ChangeBlock.readRanges(frame);
    deliver(flow, new Delivery.Block(schema, ranges, frame, selection != null));
    if (!stopped && !queue.isFull()) {
      flow.grantCredit(getWindowBytes());
    }
  }

  /** Queues changes from {@code flow}, or from history if it is null. */
  void deliver(@Nullable Flow flow, Delivery delivery) {
    for (OffsetRange range : delivery.ranges()) {
      BucketState state = buckets.get(range.bucket());
      if (state == null
          || state.flow != flow
          || range.startOffset() != state.nextOffset
          || range.endOffset() > state.endOffset) {
        String expected = state == null ? "no more changes" : "offset " + state.nextOffset;
        stop(new LodestarException(ErrorCode.INTERNAL, "got " + range + "; expected " + expected));
        return;
      }
      state.nextOffset = range.endOffset();
      if (state.nextOffset == state.endOffset) {
        buckets.remove(state.bucket);
      }
    }
    queue.add(delivery);
    if (buckets.isEmpty()) {
      stop(null);
    }
  }

  void handleEvent(Flow flow, BucketEvent event) {
    BucketState state = buckets.get(event.bucket());
    if (state == null || state.flow != flow) {
      throw new MalformedDataException("bucket " + event.bucket() + " is not on this connection");
    }
    try {
      applyEvent(state, flow, event);
    } catch (LodestarException e) {
      stop(e);
    }
  }

  void recordAnswer(Flow flow) {
    if (!silentEndpoints.isEmpty() && silentEndpoints.remove(flow.getKey())) {
      requestAssignment();
    }
  }

  void handleDisconnect(Flow flow, @Nullable Throwable cause) {
    flow.close();
    flows.remove(flow.getKey());
    if (cause instanceof HandshakeException refusal && refusal.isPermanent()) {
      stop(
          new LodestarException(
              ErrorCode.PERMISSION_DENIED, String.valueOf(cause.getMessage()), cause));
    } else if (cause instanceof MalformedDataException) {
      stop(new LodestarException(ErrorCode.INTERNAL, String.valueOf(cause.getMessage()), cause));
    } else if (cause != null) {
      client.recordConnectionFailure(cause);
    }
    for (BucketState state : buckets.values()) {
      if (state.flow == flow) {
        retryElsewhere(state, flow, NodeInfo.NO_NODE);
      }
    }
    table.requestRoutingRefresh();
  }

  /** Gives a source to the buckets without one, after the frames that have already arrived. */
  void requestAssignment() {
    if (!assignmentPending) {
      assignmentPending = true;
      loop.execute(this::assignBuckets);
    }
  }

  List<OffsetRange> listHistoryRanges() {
    return buckets.values().stream()
        .filter(BucketState::isInHistory)
        .map(state -> new OffsetRange(state.bucket, state.nextOffset, state.historyEndOffset))
        .toList();
  }

  /** Throws if the changes of {@code plan} do not continue those that the stream has read. */
  void verifyPlan(HistoryPlan plan) {
    table.getDefinition().verifySchema(plan.schema());
    epochs.verifyInHistory(
        plan.buckets().stream().map(planned -> buckets.get(planned.bucket())).toList(),
        plan.epochs());
  }

  private void handleClientClose() {
    stop(ClientContext.newClosedException());
  }

  private void applyEvent(BucketState state, Flow flow, BucketEvent event) {
    switch (event.type()) {
      case SERVING -> {
        if (epochs.acceptEpoch(state.bucket, (int) event.value())) {
          state.failureCount = 0;
        } else {
          verifyEpochs(flow);
        }
      }
      case TERM -> terms.addTerm(state, new TermLog.Term(event.value(), (int) event.secondValue()));
      case NOT_LEADER -> retryElsewhere(state, flow, (int) event.value());
      case UNKNOWN_BUCKET -> {
        table.requestRoutingRefresh();
        retryElsewhere(state, flow, NodeInfo.NO_NODE);
      }
      case IN_HISTORY -> {
        terms.setTieredOffset(state.bucket, event.value());
        state.flow = null;
        state.historyEndOffset = Math.min(event.value(), state.endOffset);
        requestAssignment();
      }
      case BEYOND_END ->
          throw StreamPlan.newBeyondEndException(state.bucket, state.nextOffset, event.value());
      case PERMISSION_DENIED ->
          throw new LodestarException(
              ErrorCode.PERMISSION_DENIED,
              "the caller lacks the read permission on table '" + table.getInfo().name() + "'");
    }
  }

  /** Closes {@code flow}, whose next frames may hold changes of an unverified epoch. */
  private void verifyEpochs(Flow flow) {
    List<BucketState> states =
        buckets.values().stream().filter(state -> state.flow == flow).toList();
    states.forEach(state -> state.verifying = true);
    handleDisconnect(flow, null);
    epochs
        .verifyWithLeaders(states)
        .whenCompleteAsync(
            (unused, failure) -> {
              if (failure != null) {
                stop(ClientContext.convertFailure(failure));
              } else {
                states.forEach(state -> state.verifying = false);
                requestAssignment();
              }
            },
            loop);
  }

  private void retryElsewhere(BucketState state, Flow flow, int leaderHint) {
    state.flow = null;
    state.avoidsRack = true;
    table.reportNotLeader(state.bucket, flow.getKey().nodeId(), leaderHint);
    if (state.failureCount++ == 0) {
      state.firstFailureNanos = loop.getNanoTime();
    }
    requestAssignment();
  }

  private void assignBuckets() {
    assignmentPending = false;
    retryTimer.cancel();
    if (table.getFailure() != null) {
      stop(table.getFailure());
    }
    long nowNanos = loop.getNanoTime();
    long minDelayNanos = Long.MAX_VALUE;

    for (BucketState state : buckets.values()) {
      if (stopped || state.flow != null || state.verifying) {
        continue;
      }
      if (state.isInHistory()) {
        history.requestRound();
      } else if (state.failureCount <= IMMEDIATE_RETRY_COUNT || nowNanos - state.retryNanos >= 0) {
        attachToReplica(state, nowNanos);
      } else {
        minDelayNanos = Math.min(minDelayNanos, state.retryNanos - nowNanos);
      }
    }
    if (!stopped) {
      if (minDelayNanos != Long.MAX_VALUE) {
        retryTimer =
            loop.schedule(Math.max(minDelayNanos, RETRY_DELAY_STEP_NANOS), this::assignBuckets);
      }
      resume();
    }
  }

  private void attachToReplica(BucketState state, long nowNanos) {
    if (state.failureCount > 0 && nowNanos - state.firstFailureNanos > outageTimeoutNanos) {
      stop(
          OffsetFinder.newNoLeaderException(
              table, state.bucket, TimeUnit.NANOSECONDS.toMillis(outageTimeoutNanos)));
      return;
    }
    if (!table.hasRoute(state.bucket)) {
      if (state.failureCount == 0) {
        state.failureCount = 1;
        state.firstFailureNanos = nowNanos;
      }
      table.requestRoute(state.bucket).thenRun(this::requestAssignment);
      return;
    }
    ShardAddress rackReplica = state.avoidsRack ? null : table.findRackReplica(state.bucket);
    var key = Flow.Key.of(rackReplica != null ? rackReplica : table.getLeader(state.bucket));
    Flow flow = flows.computeIfAbsent(key, this::openFlow);
    long retryNanos =
        nowNanos + Math.min(state.failureCount * RETRY_DELAY_STEP_NANOS, MAX_RETRY_DELAY_NANOS);
    if (silentEndpoints.contains(key)) {
      retryElsewhere(state, flow, NodeInfo.NO_NODE);
      // One silent replica is skipped without a delay.
      if (state.skippedEndpoint) {
        state.retryNanos = retryNanos;
      }
      state.skippedEndpoint = true;
    } else {
      state.skippedEndpoint = false;
      state.retryNanos = retryNanos;
      state.flow = flow;
      flow.addBucket(new OffsetRange(state.bucket, state.nextOffset, state.endOffset));
    }
  }

  /**
   * Moves the buckets that are read outside the client's rack to their replicas in it, once those
   * answer. The protocol removes no single bucket, so their flows' other buckets attach again too.
   */
  private void returnToRack() {
    if (stopped) {
      return;
    }
    boolean refreshesRouting = ++rackReturnCount % RACK_RETURNS_PER_REFRESH == 0;
    Set<Flow> remoteFlows = new LinkedHashSet<>();
    for (BucketState state : buckets.values()) {
      Flow flow = state.flow;
      ShardAddress replica = flow == null ? null : table.findRackReplica(state.bucket);
      if (flow == null || (replica != null && replica.nodeId() == flow.getKey().nodeId())) {
        state.avoidsRack &= flow == null;
      } else if (replica != null
          && flows.computeIfAbsent(Flow.Key.of(replica), this::openFlow).hasAnswered()) {
        state.avoidsRack = false;
        remoteFlows.add(flow);
      } else if (refreshesRouting) {
        // A repair may have created a replica in the rack.
        table.requestRoutingRefresh();
      }
    }
    for (Flow flow : remoteFlows) {
      flow.close();
      flows.remove(flow.getKey());
    }
    for (BucketState state : buckets.values()) {
      if (remoteFlows.contains(state.flow)) {
        state.flow = null;
        requestAssignment();
      }
    }
    loop.schedule(RACK_RETURN_INTERVAL_NANOS, this::returnToRack);
  }

  private Flow openFlow(Flow.Key key) {
    return new Flow(
        key,
        client
            .getStreamConnections()
            .openConnection(key, subscription.tableId(), sharesConnections),
        subscription,
        this);
  }

  private void resumeLater() {
    if (!client.isClosed()) {
      loop.execute(this::resume);
    }
  }

  private void resume() {
    if (!stopped && !queue.isFull()) {
      flows.values().forEach(flow -> flow.grantCredit(getWindowBytes()));
      history.resume();
    }
  }

  private int getWindowBytes() {
    int share = queue.getCapacityBytes() / Math.max(1, flows.size());
    return Math.max(MIN_WINDOW_BYTES, Math.min(MAX_WINDOW_BYTES, share));
  }

  private void checkFlows() {
    for (Flow flow : List.copyOf(flows.values())) {
      if (flow.checkSilence(silentEndpoints.contains(flow.getKey()))) {
        silentEndpoints.add(flow.getKey());
        client.getStreamConnections().retireConnection(flow.getKey(), flow.getMultiplexer());
        handleDisconnect(flow, null);
      }
    }
    if (!stopped) {
      loop.schedule(Flow.CHECK_INTERVAL_NANOS, this::checkFlows);
    }
  }
}
