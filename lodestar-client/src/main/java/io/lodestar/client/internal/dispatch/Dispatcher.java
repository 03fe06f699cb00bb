package io.lodestar.client.internal.dispatch;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.dispatch.AbstractWriteQueue.Receiver;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Takes the writes and lookups of any thread to the event loop, within the client's buffer limit,
 * and drives their queues and links. Only the public methods may be called off the loop.
 */
public final class Dispatcher {
  /** The resolution of deadlines and of the detection of silent shards. */
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_POOLED_BATCH_COUNT = 16;

  /** A multiple of every usual number of network threads, so that clients spread evenly. */
  private static final int ENDPOINT_COUNT = 840;

  /** A node that replaces another at its address gets a channel of its own. */
  private record NodeAddress(int nodeId, Address address) {}

  private final ClientContext client;
  private final Queue<WriteBatch> batchPool = new ArrayBlockingQueue<>(MAX_POOLED_BATCH_COUNT);
  private final EventLoop loop;
  private final ClientConfig config;
  private final BufferBudget budget;
  private final RequestFrames frames;
  private final Map<TableContext, TableQueues> tables = new LinkedHashMap<>();
  private final Map<ShardAddress, ShardLink> links = new LinkedHashMap<>();

  /** The newest channel to each node. */
  private final Map<NodeAddress, NodeChannel> channels = new LinkedHashMap<>();

  private final Long2ObjectOpenHashMap<Receiver> receivers = new Long2ObjectOpenHashMap<>();

  /** The queues that have had a request since the last tick. */
  private final List<BucketQueue> activeQueues = new ArrayList<>();

  /** The queues whose last attempt found no replica reachable. */
  private final Set<BucketQueue> unreachableQueues = new LinkedHashSet<>();

  /** The links that need ticks. An idle connection costs nothing, however many there are. */
  private List<ShardLink> activeLinks = new ArrayList<>();

  /** The completed requests that {@link #budget} still counts. */
  private final List<Request> releasedRequests = new ArrayList<>();

  private long nextReceiverId;
  private int endpoint;

  private int unreleasedRequestCount;
  private boolean ticking;
  private boolean stopped;
  private volatile boolean closed;

  public Dispatcher(ClientContext client) {
    this.client = client;
    loop = client.getLoop();
    config = client.getConfig();
    budget = new BufferBudget(config.bufferBytes());
    frames = new RequestFrames(config.maxRowsPerRequest());
  }

  /** Returns an empty batch. One that is never submitted need not be returned. */
  public WriteBatch acquireBatch() {
    WriteBatch batch = batchPool.poll();
    return batch != null ? batch : new WriteBatch(batchPool);
  }

  /**
   * Submits requests of one table. Those of a bucket without space in the buffer wait for it, if
   * this thread may, and delay no others. If they get none, they fail on the calling thread.
   */
  public void submit(List<Request> requests, long timeoutNanos) {
    long submissionNanos = loop.getNanoTime();
    long deadlineNanos = submissionNanos + timeoutNanos;
    for (List<Request> pending = requests; ; ) {
      List<Request> refused = new ArrayList<>(0);
      List<Request> accepted = budget.tryAcquire(pending, refused);
      if (!accepted.isEmpty()
          && (closed || !passToLoop(accepted, submissionNanos, deadlineNanos))) {
        budget.release(accepted);
        reject(accepted, ClientContext.newClosedException());
      }
      if (refused.isEmpty()) {
        return;
      }
      if (!awaitSpace(refused, deadlineNanos)) {
        reject(
            refused,
            new LodestarException(
                ErrorCode.UNAVAILABLE,
                "the client's buffer of " + config.bufferBytes() + " bytes is full"));
        return;
      }
      pending = refused;
    }
  }

  /** Returns false if the requests were taken back, since a concurrent close may stop the loop. */
  private boolean passToLoop(List<Request> requests, long submissionNanos, long deadlineNanos) {
    var isClaimed = new AtomicBoolean();
    loop.execute(
        () -> {
          if (isClaimed.compareAndSet(false, true)) {
            enqueue(requests, submissionNanos, deadlineNanos);
          }
        });
    return !closed || !isClaimed.compareAndSet(false, true);
  }

  /** Refuses further requests, waits for the others if this thread may, and fails what remains. */
  public void close() {
    closed = true;
    // An executor stops its workers with an interrupt, after which they close their clients.
    if (client.getEnvironment().isBlockingAllowed()) {
      budget.awaitEmpty(config.requestTimeout().toNanos() + 10 * TICK_NANOS);
    }
    loop.execute(this::stop);
  }

  EventLoop getLoop() {
    return loop;
  }

  ClientConfig getConfig() {
    return config;
  }

  RequestFrames getFrames() {
    return frames;
  }

  ShardLink getLink(ShardAddress address) {
    return links.computeIfAbsent(address, unused -> new ShardLink(this, address));
  }

  /** Ticks {@code link} until {@link ShardLink#isIdle}. */
  void activateLink(ShardLink link) {
    if (!link.active) {
      link.active = true;
      activeLinks.add(link);
    }
  }

  NodeChannel openChannel(ShardAddress target) {
    var node = new NodeAddress(target.nodeId(), target.address());
    NodeChannel channel = channels.get(node);
    if (channel == null || channel.isClosed()) {
      channel =
          new NodeChannel(
              this, client.getEnvironment().getNetwork(), target.address(), selectEndpoint());
      channels.put(node, channel);
    }
    return channel;
  }

  /** Returns the id for the tags of {@code receiver}. */
  long addReceiver(Receiver receiver) {
    receivers.put(nextReceiverId, receiver);
    return nextReceiverId++;
  }

  void removeReceiver(long id) {
    receivers.remove(id);
  }

  @Nullable Receiver findReceiver(long tag) {
    return receivers.get(AbstractWriteQueue.getReceiverId(tag));
  }

  /** Frees a request's share of the buffer, with the next {@link #publishReleasedBytes}. */
  void release(Request request) {
    releasedRequests.add(request);
    unreleasedRequestCount--;
    request.releaseBuffer();
  }

  void publishReleasedBytes() {
    if (!releasedRequests.isEmpty()) {
      budget.release(releasedRequests);
      releasedRequests.clear();
    }
  }

  void awaitLink(BucketQueue queue) {
    unreachableQueues.add(queue);
  }

  void stopAwaitingLink(BucketQueue queue) {
    unreachableQueues.remove(queue);
  }

  void handleLinkReady(ShardLink link) {
    for (BucketQueue queue : List.copyOf(unreachableQueues)) {
      if (queue.table.hasRoute(queue.bucket)
          && queue.table.getReplicas(queue.bucket).contains(link.getNodeId())) {
        queue.handleLinkReady();
      }
    }
  }

  void handleLinkFailure(ShardLink link, String reason) {
    if (stopped) {
      return;
    }
    for (BucketQueue queue : activeQueues) {
      if (link.equals(queue.link)) {
        queue.handleLinkFailure(link, reason);
      } else {
        queue.requestSend();
      }
    }
  }

  /** A follower's thread has the link to the leader's thread of the same endpoint. */
  private int selectEndpoint() {
    if (endpoint == 0) {
      endpoint = Network.FIRST_CLIENT_ENDPOINT + loop.getRandom().nextInt(ENDPOINT_COUNT);
    }
    return endpoint;
  }

  private static void reject(List<Request> requests, LodestarException failure) {
    for (Request request : requests) {
      request.releaseBuffer();
      request.fail(failure);
    }
  }

  /** Returns false if the requests must fail. It ends at each tick, since any of them may fit. */
  private boolean awaitSpace(List<Request> requests, long deadlineNanos) {
    long remainingNanos = deadlineNanos - loop.getNanoTime();
    if (remainingNanos <= 0
        || !config.waitsForBuffer()
        || !client.getEnvironment().isBlockingAllowed()) {
      return false;
    }
    try {
      budget.awaitSpace(requests, Math.min(remainingNanos, TICK_NANOS));
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void enqueue(List<Request> requests, long submissionNanos, long deadlineNanos) {
    if (stopped) {
      budget.release(requests);
      reject(requests, ClientContext.newClosedException());
      return;
    }
    unreleasedRequestCount += requests.size();
    TableQueues queues =
        tables.computeIfAbsent(requests.get(0).table, table -> new TableQueues(this, table));
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      request.submissionNanos = submissionNanos;
      request.deadlineNanos = deadlineNanos;
      BucketQueue queue = queues.add(request);
      if (!queue.active) {
        queue.active = true;
        activeQueues.add(queue);
      }
      queue.requestSend();
    }
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    if (stopped) {
      return;
    }
    long nowNanos = loop.getNanoTime();

    for (BucketQueue queue : activeQueues) {
      if (!queue.isEmpty()) {
        queue.tick(nowNanos);
        if (queue.link != null) {
          queue.link.inUse = true;
          activateLink(queue.link);
        }
      }
    }
    tickLinks(nowNanos);
    activeQueues.removeIf(this::deactivateIfEmpty);
    if (tables.values().removeIf(TableQueues::isDropped)) {
      receivers
          .values()
          .removeIf(
              receiver ->
                  receiver instanceof WriteQueue queue
                      && !queue.active
                      && queue.table.getFailure() != null);
    }
    publishReleasedBytes();
    ticking = !activeQueues.isEmpty();
    if (ticking) {
      loop.schedule(TICK_NANOS, this::tick);
    } else {
      batchPool.clear();
      checkState(
          unreleasedRequestCount == 0,
          "the queues are empty, but unreleasedRequestCount=%s",
          unreleasedRequestCount);
    }
  }

  private void tickLinks(long nowNanos) {
    // A failing link makes its queues activate others.
    List<ShardLink> tickedLinks = activeLinks;
    activeLinks = new ArrayList<>();
    for (ShardLink link : tickedLinks) {
      link.tick(nowNanos);
      link.active = false;
      if (!link.isIdle()) {
        activateLink(link);
      }
    }
  }

  private boolean deactivateIfEmpty(BucketQueue queue) {
    if (!queue.isEmpty() || (queue instanceof WriteQueue writes && writes.tickConfirmation())) {
      return false;
    }
    queue.deactivate();
    if (queue instanceof WriteQueue session && queue.table.getFailure() != null) {
      removeReceiver(session.id);
    }
    return true;
  }

  private void stop() {
    stopped = true;
    LodestarException failure = ClientContext.newClosedException();
    for (BucketQueue queue : activeQueues) {
      queue.failAll(failure);
      if (queue instanceof WriteQueue writes) {
        writes.requestConfirmation();
      }
    }
    links.values().forEach(ShardLink::flush);
    List.copyOf(channels.values()).forEach(channel -> channel.close(failure.getMessage()));
    // Ends the confirmations that could not be sent.
    activeQueues.forEach(queue -> queue.failAll(failure));
    publishReleasedBytes();
  }
}
