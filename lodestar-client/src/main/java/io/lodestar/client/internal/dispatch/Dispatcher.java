package io.lodestar.client.internal.dispatch;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Semaphore;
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

  private final ClientContext client;
  private final Queue<WriteBatch> batchPool = new ArrayBlockingQueue<>(MAX_POOLED_BATCH_COUNT);
  private final EventLoop loop;
  private final ClientConfig config;
  private final Semaphore freeBytes;
  private final RequestFrames frames;
  private final Map<TableContext, TableQueues> tables = new LinkedHashMap<>();
  private final Map<ShardAddress, ShardLink> links = new LinkedHashMap<>();

  /** The newest shared channel to each node. */
  private final Map<Address, NodeChannel> sharedChannels = new HashMap<>();

  private final Long2ObjectOpenHashMap<WriteQueue> writeQueues = new Long2ObjectOpenHashMap<>();

  /** The queues that have had a request since the last tick. */
  private final List<BucketQueue> activeQueues = new ArrayList<>();

  /** The links that need ticks. An idle connection costs nothing, however many there are. */
  private List<ShardLink> activeLinks = new ArrayList<>();

  private long nextWriteQueueId;
  private int releasedBytes;
  private int unreleasedRequestCount;
  private boolean ticking;
  private boolean stopped;
  private volatile boolean closed;

  public Dispatcher(ClientContext client) {
    this.client = client;
    loop = client.getLoop();
    config = client.getConfig();
    freeBytes = new Semaphore(config.bufferBytes());
    frames = new RequestFrames(config.maxRowsPerRequest());
  }

  /** Returns an empty batch. One that is never submitted need not be returned. */
  public WriteBatch acquireBatch() {
    WriteBatch batch = batchPool.poll();
    return batch != null ? batch : new WriteBatch(batchPool);
  }

  /** Submits requests of one table. If they cannot be accepted, they fail on the calling thread. */
  public void submit(List<Request> requests) {
    int cost = 0;
    for (int i = 0; i < requests.size(); i++) {
      cost += requests.get(i).getCost();
    }
    long deadlineNanos = loop.getNanoTime() + config.requestTimeout().toNanos();
    LodestarException failure;
    if (!acquireBytes(cost, config.requestTimeout().toNanos())) {
      failure =
          new LodestarException(
              ErrorCode.UNAVAILABLE,
              "the client's buffer of " + config.bufferBytes() + " bytes is full");
    } else if (closed || !passToLoop(requests, deadlineNanos)) {
      freeBytes.release(cost);
      failure = ClientContext.newClosedException();
    } else {
      return;
    }
    reject(requests, failure);
  }

  /** Returns false if the requests were taken back, since a concurrent close may stop the loop. */
  private boolean passToLoop(List<Request> requests, long deadlineNanos) {
    var isClaimed = new AtomicBoolean();
    loop.execute(
        () -> {
          if (isClaimed.compareAndSet(false, true)) {
            enqueue(requests, deadlineNanos);
          }
        });
    return !closed || !isClaimed.compareAndSet(false, true);
  }

  /** Refuses further requests, waits for the others if this thread may, and fails what remains. */
  public void close() {
    closed = true;
    // An executor stops its workers with an interrupt, after which they close their clients.
    if (client.getEnvironment().isBlockingAllowed()
        && Uninterruptibles.tryAcquireUninterruptibly(
            freeBytes, config.bufferBytes(), config.requestTimeout().plusNanos(10 * TICK_NANOS))) {
      freeBytes.release(config.bufferBytes());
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

  /** Returns a channel to which the link to {@code target} can be added. */
  NodeChannel openChannel(ShardAddress target, boolean prefersSharing) {
    // A link that ignored a better channel would close its own again and again to move there.
    boolean isShared = prefersSharing || hasBetterChannel(target);
    NodeChannel channel = isShared ? sharedChannels.get(target.address()) : null;
    if (channel == null || !channel.canAdd(target.shard())) {
      Network network = client.getEnvironment().getNetwork();
      channel =
          new NodeChannel(
              loop,
              target.shard(),
              isShared,
              listener -> network.connect(loop, target.address(), target.shard(), listener));
      if (isShared) {
        sharedChannels.put(target.address(), channel);
      }
    }
    return channel;
  }

  /** Returns whether the link to {@code target} could join a working channel of other links. */
  boolean hasBetterChannel(ShardAddress target) {
    NodeChannel channel = sharedChannels.get(target.address());
    return channel != null && channel.canAdd(target.shard()) && channel.isResponsive();
  }

  WriteQueue newWriteQueue(WriteRequest first) {
    var queue = new WriteQueue(this, nextWriteQueueId++, first);
    writeQueues.put(queue.id, queue);
    return queue;
  }

  @Nullable WriteQueue findWriteQueue(long tag) {
    return writeQueues.get(tag >>> WriteQueue.EPOCH_BITS);
  }

  /** Frees a request's share of the buffer, with the next {@link #publishReleasedBytes}. */
  void release(Request request) {
    releasedBytes += request.getCost();
    unreleasedRequestCount--;
    request.releaseBuffer();
  }

  void publishReleasedBytes() {
    if (releasedBytes > 0) {
      freeBytes.release(releasedBytes);
      releasedBytes = 0;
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

  private static void reject(List<Request> requests, LodestarException failure) {
    for (Request request : requests) {
      request.releaseBuffer();
      request.fail(failure);
    }
  }

  private boolean acquireBytes(int byteCount, long timeoutNanos) {
    try {
      return freeBytes.tryAcquire(byteCount)
          || (client.getEnvironment().isBlockingAllowed()
              && freeBytes.tryAcquire(byteCount, timeoutNanos, TimeUnit.NANOSECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void enqueue(List<Request> requests, long deadlineNanos) {
    if (stopped) {
      reject(requests, ClientContext.newClosedException());
      return;
    }
    unreleasedRequestCount += requests.size();
    TableQueues queues =
        tables.computeIfAbsent(requests.get(0).table, table -> new TableQueues(this, table));
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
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
      writeQueues.values().removeIf(queue -> !queue.active && queue.table.getFailure() != null);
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
    if (queue instanceof WriteQueue session
        && (session.idempotent || queue.table.getFailure() != null)) {
      writeQueues.remove(session.id);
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
    links.values().forEach(link -> link.disconnect(failure.getMessage()));
    // Ends the confirmations that could not be sent.
    activeQueues.forEach(queue -> queue.failAll(failure));
    publishReleasedBytes();
  }
}
