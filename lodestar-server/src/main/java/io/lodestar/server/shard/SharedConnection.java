package io.lodestar.server.shard;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.ShardSwitch;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A client's connection that carries its writes and lookups for all shards of a node. It belongs to
 * the loop of one shard, which exchanges frames with the others through the loops' task queues. See
 * journal/connection-per-node.md.
 */
public final class SharedConnection implements ConnectionListener {
  /** A shard: {@code acceptor} is called on its {@code loop}. */
  public record Target(EventLoop loop, Function<Connection, ConnectionListener> acceptor) {}

  private record Response(int shard, byte[] frame) {}

  private static final Logger LOG = LoggerFactory.getLogger(SharedConnection.class);

  /** Above this in a task queue, in either direction, the sender is pushed back. */
  static final int MAX_TRANSIT_BYTES = 256 << 10;

  private static final int MAX_DEFERRED_BYTES = 16 << 10;

  /** One shard's view of the connection, used on that shard's loop. */
  private final class Branch implements DeferringConnection {
    final int shard;
    final Target target;
    final AtomicInteger requestBytes = new AtomicInteger();
    final AtomicInteger responseBytes = new AtomicInteger();
    private @Nullable ConnectionListener listener;
    private long receivedByteCount;
    private boolean closing;

    Branch(int shard) {
      this.shard = shard;
      target = targets.get(shard);
    }

    ConnectionListener getListener() {
      if (listener == null) {
        listener = target.acceptor().apply(this);
      }
      return listener;
    }

    void deliverFrame(byte[] frame) {
      receivedByteCount += frame.length;
      if (!closing) {
        getListener().onFrame(this, frame);
      }
    }

    void deliverQueuedFrame(byte[] frame) {
      try {
        deliverFrame(frame);
      } catch (MalformedDataException e) {
        LOG.warn("Closing a connection after a malformed frame: {}", e.getMessage());
        close();
      }
      if (releaseTransitBytes(requestBytes, frame.length)) {
        loop.execute(SharedConnection.this::updateReading);
      }
    }

    void notifyWritable() {
      target.loop().execute(() -> getListener().onWritable(this));
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
      passResponse(Arrays.copyOfRange(frame, offset, offset + length), 0);
    }

    @Override
    public void sendDeferred(ByteWriter frame, long intervalNanos) {
      passResponse(Arrays.copyOf(frame.getArray(), frame.getLength()), intervalNanos);
    }

    @Override
    public boolean isWritable() {
      return writable && responseBytes.get() < MAX_TRANSIT_BYTES;
    }

    @Override
    public long getReceivedByteCount() {
      return receivedByteCount;
    }

    @Override
    public void setReading(boolean reading) {
      runOnHomeLoop(
          () -> {
            pausedShards.set(shard, !reading);
            updateReading();
          });
    }

    @Override
    public Caller getCaller() {
      return caller;
    }

    @Override
    public void close() {
      closing = true;
      runOnHomeLoop(
          () -> {
            sendResponses();
            connection.close();
          });
    }

    private void passResponse(byte[] frame, long intervalNanos) {
      responseBytes.addAndGet(frame.length);
      runOnHomeLoop(
          () -> {
            addResponse(new Response(shard, frame), intervalNanos);
            if (releaseTransitBytes(responseBytes, frame.length)) {
              notifyWritable();
            }
          });
    }

    private void runOnHomeLoop(Runnable task) {
      if (shard == homeShard) {
        task.run();
      } else {
        loop.execute(task);
      }
    }
  }

  private final List<Target> targets;
  private final int homeShard;
  private final EventLoop loop;
  private final Connection connection;
  private final Caller caller;
  private final ShardSwitch shardSwitch;
  private final Map<Integer, Branch> branches = new TreeMap<>();
  private final BitSet pausedShards = new BitSet();
  private final List<Response> responses = new ArrayList<>();
  private EventLoop.@Nullable Timer sendTimer;
  private int receivingShard;
  private int deferredBytes;
  private long lastSendNanos;
  private volatile boolean writable = true;

  /** Called on the loop of {@code homeShard}, which owns {@code connection}. */
  public SharedConnection(List<Target> targets, int homeShard, Connection connection) {
    this.targets = targets;
    this.homeShard = homeShard;
    this.connection = connection;
    loop = targets.get(homeShard).loop();
    caller = connection.getCaller();
    shardSwitch = new ShardSwitch(homeShard);
    receivingShard = homeShard;
    lastSendNanos = loop.getNanoTime();
  }

  @Override
  public void onFrame(Connection source, byte[] frame) {
    switch (frame[0]) {
      case FrameType.SHARD_SWITCH -> {
        receivingShard = ShardSwitch.readShard(frame);
        if (receivingShard < 0 || receivingShard >= targets.size()) {
          throw new MalformedDataException(
              "shard=" + receivingShard + " is outside 0.." + (targets.size() - 1));
        }
      }
      case FrameType.PING, FrameType.WRITE, FrameType.LOOKUP, FrameType.CREDIT_REQUEST ->
          passRequest(branches.computeIfAbsent(receivingShard, Branch::new), frame);
      default ->
          throw new MalformedDataException(
              "frame type " + frame[0] + " is not allowed on a shared connection");
    }
  }

  @Override
  public void onWritable(Connection source) {
    writable = connection.isWritable();
    branches.values().forEach(Branch::notifyWritable);
  }

  @Override
  public void onClose(Connection source, @Nullable Throwable cause) {
    writable = false;
    for (Branch branch : branches.values()) {
      branch.target.loop().execute(() -> branch.getListener().onClose(branch, cause));
    }
  }

  /** Returns whether {@code transitBytes} has just fallen below its limit. */
  private static boolean releaseTransitBytes(AtomicInteger transitBytes, int byteCount) {
    int remainingBytes = transitBytes.addAndGet(-byteCount);
    return remainingBytes < MAX_TRANSIT_BYTES && remainingBytes + byteCount >= MAX_TRANSIT_BYTES;
  }

  private void passRequest(Branch branch, byte[] frame) {
    if (branch.shard == homeShard) {
      branch.deliverFrame(frame);
      return;
    }
    if (branch.requestBytes.addAndGet(frame.length) >= MAX_TRANSIT_BYTES) {
      updateReading();
    }
    branch.target.loop().execute(() -> branch.deliverQueuedFrame(frame));
  }

  private void updateReading() {
    connection.setReading(
        pausedShards.isEmpty()
            && branches.values().stream()
                .allMatch(branch -> branch.requestBytes.get() < MAX_TRANSIT_BYTES));
  }

  private void addResponse(Response response, long intervalNanos) {
    responses.add(response);
    deferredBytes += response.frame().length;
    long delayNanos = lastSendNanos + intervalNanos - loop.getNanoTime();
    if (delayNanos < ResponseBuffer.MIN_RESULT_DELAY_NANOS || deferredBytes >= MAX_DEFERRED_BYTES) {
      sendResponses();
    } else if (sendTimer == null) {
      sendTimer = loop.schedule(delayNanos, this::sendResponses);
    }
  }

  private void sendResponses() {
    if (sendTimer != null) {
      sendTimer.cancel();
      sendTimer = null;
    }
    for (Response response : responses) {
      shardSwitch.selectShard(connection, response.shard());
      connection.send(response.frame(), 0, response.frame().length);
    }
    responses.clear();
    deferredBytes = 0;
    lastSendNanos = loop.getNanoTime();
    writable = connection.isWritable();
  }
}
