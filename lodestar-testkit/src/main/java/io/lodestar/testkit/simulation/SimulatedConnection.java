package io.lodestar.testkit.simulation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.HandshakeException;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.runtime.SharedFrame;
import io.lodestar.core.version.Agreement;
import io.lodestar.core.version.VersionMismatchException;
import io.lodestar.core.version.VersionNegotiator;
import io.lodestar.core.version.VersionOffer;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated connection, and the packets that it has sent but that have not arrived.
 */
final class SimulatedConnection implements Connection {
  private static final int HIGH_WATER_MARK_BYTES = 2 << 20;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** A frame, or the end of the stream if {@code frame} is null. */
  private record Packet(long arrivalNanos, byte @Nullable [] frame) {}

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final ArrayDeque<Packet> packets = new ArrayDeque<>();
  private final SimulatedSender sender;

  /** What this end says in its handshake, which may be outdated on arrival. */
  private final VersionOffer offer;

  private @Nullable ConnectionListener listener;
  private @Nullable EventLoop loop;

  /** Null until the connection is accepted. */
  private @Nullable SimulatedConnection peer;

  private @Nullable Agreement agreement;
  private Runnable untrackAction = () -> {};
  private long queuedBytes;
  private long acknowledgedByteCount;
  private @Nullable BorrowingReceiver borrowingReceiver;
  private long receivedByteCount;
  private boolean writable = true;
  private boolean reading = true;
  private boolean deliveryPending;

  /** True from a packet's arrival at the peer's host until the peer's process reads it. */
  private boolean awaitingPeerProcess;

  /** The number of faults that hold back what this end sends. */
  int stallCount;

  /** Whether this end has opened the connection, and to a shard. */
  boolean isData;

  private boolean inbound;
  private boolean closed;

  private SimulatedConnection(Simulation simulation, SimulatedProcess process) {
    this.simulation = simulation;
    this.process = process;
    network = simulation.getNetwork();
    sender = new SimulatedSender(simulation, process.getHost(), this::reportProgress);
    offer = getNegotiator(process).getOffer();
    network.onOpened(this);
  }

  static Connection connect(
      Simulation simulation,
      SimulatedProcess process,
      EventLoop loop,
      Address address,
      int endpoint,
      ConnectionListener listener) {
    var connection = new SimulatedConnection(simulation, process);
    connection.listener = listener;
    connection.loop = loop;
    connection.isData = endpoint != Network.CONTROL_ENDPOINT;
    simulation.addEvent(
        connection.network.drawArrivalNanos(), null, () -> connection.reachHost(address, endpoint));
    simulation.schedule(
        CONNECT_TIMEOUT,
        () -> {
          if (connection.peer == null) {
            connection.finish(new ConnectException("timed out connecting to " + address));
          }
        });
    return connection;
  }

  boolean involvesHost(String host) {
    return process.getHost().name.equals(host)
        || (peer != null && peer.process.getHost().name.equals(host));
  }

  SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public void send(byte[] frame, int offset, int length) {
    checkArgument(
        length > 0 && length <= Network.MAX_FRAME_BYTES,
        "frame length %s is outside 1..%s",
        length,
        Network.MAX_FRAME_BYTES);
    if (!closed && process.isRunning()) {
      queuedBytes += length;
      writable &= queuedBytes <= HIGH_WATER_MARK_BYTES;
      addPacket(Arrays.copyOfRange(frame, offset, offset + length));
    }
  }

  @Override
  public boolean isWritable() {
    return writable && !closed;
  }

  @Override
  public SharedFrame newSharedFrame(List<byte[]> parts) {
    return network.newSharedFrame(parts);
  }

  @Override
  public long getSentByteCount() {
    return sender.getSentByteCount();
  }

  @Override
  public void setSendLimit(long byteCount) {
    if (!closed) {
      sender.setLimit(byteCount);
    }
  }

  @Override
  public @Nullable SendProgress readSendProgress() {
    if (closed) {
      return null;
    }
    if (isPathOpen()) {
      acknowledgedByteCount = sender.getAcknowledgedByteCount();
    }
    long blockedByteCount = sender.getAcknowledgedByteCount() - acknowledgedByteCount;
    return new SendProgress(acknowledgedByteCount, sender.getUnsentByteCount() + blockedByteCount);
  }

  @Override
  public long getReceivedByteCount() {
    return receivedByteCount;
  }

  @Override
  public void setReading(boolean newReading) {
    reading = newReading;
    if (reading && peer != null) {
      peer.startDelivery();
    }
  }

  @Override
  public @Nullable Agreement findAgreement() {
    return agreement;
  }

  @Override
  public void close() {
    if (!closed) {
      addPacket(null);
      finish(null);
    }
  }

  /** Fails this end at once, and the other end one packet later. */
  void reset() {
    if (peer != null) {
      peer.dropPackets(0);
    }
    dropPackets(0);
    addPacket(null);
    finish(new IOException("connection reset"));
  }

  /** Ends this side after its process has died, which may not have written its last frames. */
  void abandon(RandomGenerator random) {
    dropPackets(random.nextInt(packets.size() + 1));
    if (peer != null && peer.awaitingPeerProcess) {
      peer.awaitingPeerProcess = false;
      peer.scheduleDelivery(simulation.getNanoTime());
    }
    if (process.getHost().powered) {
      addPacket(null);
    }
    finish(null);
  }

  void scheduleDelivery(long timeNanos) {
    deliveryPending = true;
    simulation.addEvent(Math.max(timeNanos, simulation.getNanoTime()), null, this::reachPeerHost);
  }

  private void reachHost(Address address, int endpoint) {
    if (closed) {
      return;
    }
    SimulatedHost source = process.getHost();
    SimulatedHost target = network.getHost(address.host());
    SimulatedNetwork.Listener socket = network.findListener(address);
    if (!target.powered
        || target.dropsInboundConnections
        || !source.canReach(target)
        || !target.canReach(source)) {
      simulation.schedule(Duration.ofSeconds(1), () -> reachHost(address, endpoint));
    } else if (socket == null) {
      finish(new ConnectException("connection refused: " + address));
    } else {
      simulation.addEvent(
          network.drawArrivalNanos(), socket.process(), () -> accept(socket, endpoint));
    }
  }

  private void accept(SimulatedNetwork.Listener socket, int endpoint) {
    if (closed) {
      return;
    }
    VersionOffer acceptorOffer = getNegotiator(socket.process()).getOffer();
    Agreement acceptorAgreement = null;
    try {
      acceptorAgreement =
          getNegotiator(socket.process()).negotiate(acceptorOffer, offer, /* isPeerMember= */ true);
    } catch (VersionMismatchException _) {
      // This end derives the same refusal below.
    }
    try {
      agreement = getNegotiator(process).negotiate(offer, acceptorOffer, /* isPeerMember= */ true);
    } catch (VersionMismatchException e) {
      finish(new HandshakeException(String.valueOf(e.getMessage()), e.isPermanent()));
      return;
    }
    if (socket.acceptor().getEventLoop(endpoint) == null) {
      finish(new IOException("endpoint " + endpoint + " was refused"));
      return;
    }
    var accepted = new SimulatedConnection(simulation, socket.process());
    accepted.peer = this;
    accepted.inbound = true;
    accepted.agreement = acceptorAgreement;
    accepted.loop = socket.acceptor().getEventLoop(endpoint);
    peer = accepted;
    accepted.listener = socket.acceptor().accept(endpoint, accepted);
    accepted.untrackAction =
        getNegotiator(socket.process()).trackConnection(offer, accepted::reset);
    untrackAction = getNegotiator(process).trackConnection(acceptorOffer, this::reset);
    startDelivery();
  }

  private static VersionNegotiator getNegotiator(SimulatedProcess process) {
    return process.getNetwork().getNegotiator();
  }

  private void addPacket(byte @Nullable [] frame) {
    if (frame == null) {
      sender.setLimit(Long.MAX_VALUE);
    }
    sender.transmit(frame == null ? 0 : frame.length, () -> addSentPacket(frame));
  }

  /** A part of a frame has left. */
  private void reportProgress() {
    if (isPathOpen()) {
      requireNonNull(peer).receivedByteCount++;
    }
  }

  private boolean isPathOpen() {
    return peer != null && stallCount == 0 && process.getHost().canReach(peer.process.getHost());
  }

  private void addSentPacket(byte @Nullable [] frame) {
    long delayNanos = frame == null ? 0 : process.getHost().frameDelayNanos.applyAsLong(frame);
    packets.add(new Packet(network.drawArrivalNanos() + delayNanos, frame));
    startDelivery();
  }

  private void dropPackets(int keptCount) {
    queuedBytes -= sender.dropFrames();
    while (packets.size() > keptCount) {
      byte[] frame = packets.removeLast().frame;
      queuedBytes -= frame == null ? 0 : frame.length;
    }
  }

  private void startDelivery() {
    if (!deliveryPending && peer != null && !packets.isEmpty()) {
      scheduleDelivery(packets.getFirst().arrivalNanos);
    }
  }

  private void reachPeerHost() {
    SimulatedConnection target = requireNonNull(peer);
    if (stallCount > 0
        || !process.getHost().canReach(target.process.getHost())
        || (target.inbound && target.process.getHost().dropsInboundConnections)) {
      network.onBlocked(this);
    } else if (!target.closed) {
      awaitingPeerProcess = true;
      simulation.addLoopEvent(
          simulation.getNanoTime(), target.process, target.loop, this::deliverPackets);
    } else if (!target.process.getHost().powered && !closed) {
      scheduleDelivery(simulation.getNanoTime() + TimeUnit.SECONDS.toNanos(1));
    } else {
      // A host answers packets for a socket that it no longer has with a reset.
      deliveryPending = false;
      dropPackets(0);
      if (!closed && target.packets.isEmpty()) {
        target.addPacket(null);
      }
    }
  }

  private void deliverPackets() {
    awaitingPeerProcess = false;
    SimulatedConnection target = requireNonNull(peer);
    while (target.reading
        && !target.closed
        && !packets.isEmpty()
        && packets.getFirst().arrivalNanos <= simulation.getNanoTime()) {
      byte[] frame = packets.remove().frame;
      if (frame == null) {
        target.finish(null);
      } else {
        queuedBytes -= frame.length;
        target.receive(
            network
                .getFrameFilter()
                .filterFrame(process.getHost().name, target.process.getHost().name, frame));
      }
    }
    deliveryPending = false;
    if (target.reading) {
      startDelivery();
    }
    if (!writable && queuedBytes <= HIGH_WATER_MARK_BYTES / 2) {
      writable = true;
      runInProcess(
          () -> {
            if (isWritable()) {
              requireNonNull(listener).onWritable(this);
            }
          });
    }
  }

  @Override
  public void setBorrowingReceiver(BorrowingReceiver receiver) {
    borrowingReceiver = receiver;
  }

  private void receive(byte[] frame) {
    receivedByteCount += frame.length;
    try {
      if (borrowingReceiver == null) {
        requireNonNull(listener).onFrame(this, frame);
      } else {
        // Exposes a receiver that reads beyond the frame, or after it has returned.
        byte[] buffer = Arrays.copyOf(frame, frame.length + 1);
        borrowingReceiver.onFrame(buffer, frame.length);
        Arrays.fill(buffer, (byte) -1);
      }
    } catch (MalformedDataException e) {
      addPacket(null);
      finish(e);
    }
  }

  private void finish(@Nullable Throwable cause) {
    if (!closed) {
      closed = true;
      network.onClosed(this);
      untrackAction.run();
      runInProcess(() -> requireNonNull(listener).onClose(this, cause));
    }
  }

  private void runInProcess(Runnable action) {
    simulation.addLoopEvent(simulation.getNanoTime(), process, loop, action);
  }
}
