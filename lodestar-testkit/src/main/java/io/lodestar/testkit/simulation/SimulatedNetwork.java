package io.lodestar.testkit.simulation;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.HeapFrame;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.runtime.SharedFrame;
import io.lodestar.core.version.VersionNegotiator;
import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Connections between simulated hosts that behave like TCP: a lost packet or a partition delays the
 * frames behind it, and only a reset loses frames. Different connections overtake each other.
 */
public final class SimulatedNetwork {
  private static final long RETRANSMISSION_NANOS = 200_000_000;

  /** Replaces frames as they arrive. */
  public interface FrameFilter {
    FrameFilter NONE = (sourceHost, targetHost, frame) -> frame;

    /** Returns the frame to deliver, which must not be empty. */
    byte[] filterFrame(String sourceHost, String targetHost, byte[] frame);
  }

  /** A listening socket. */
  record Listener(SimulatedProcess process, Network.Acceptor acceptor) {}

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
  private final Map<Address, Listener> listeners = new LinkedHashMap<>();
  private final Set<SimulatedConnection> openConnections = new LinkedHashSet<>();

  /** The connections whose next packet waits for a partition to heal. */
  private final List<SimulatedConnection> blockedConnections = new ArrayList<>();

  private long maxLatencyNanos = 200_000;
  private double lossProbability;
  private long frameCount;
  private int openSharedFrameCount;
  private FrameFilter frameFilter = FrameFilter.NONE;

  SimulatedNetwork(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  public SimulatedHost getHost(String name) {
    return hosts.computeIfAbsent(name, SimulatedHost::new);
  }

  /** Makes each frame take between a quarter of {@code latency} and all of it. */
  public void setLatency(Duration latency) {
    maxLatencyNanos = Math.max(4, latency.toNanos());
  }

  /** Sets the share of frames that arrive only after a retransmission timeout. */
  public void setLossProbability(double probability) {
    lossProbability = probability;
  }

  public void setFrameFilter(FrameFilter filter) {
    frameFilter = filter;
  }

  /** Holds back what {@code sourceHost} sends to {@code targetHost}, until {@link #heal}. */
  public void block(String sourceHost, String targetHost) {
    getHost(sourceHost).blockedTargets.add(targetHost);
  }

  /** Blocks both directions between {@code host} and each of {@code otherHosts}. */
  public void partition(String host, Collection<String> otherHosts) {
    for (String otherHost : otherHosts) {
      if (!otherHost.equals(host)) {
        block(host, otherHost);
        block(otherHost, host);
      }
    }
  }

  /** Partitions {@code host} from every other host that exists now. */
  public void isolate(String host) {
    partition(host, List.copyOf(hosts.keySet()));
  }

  /**
   * Holds back what reaches the port of {@code host}, until {@link #heal}. Its own connections
   * work.
   */
  public void blockPort(String host) {
    getHost(host).dropsInboundConnections = true;
  }

  public void heal() {
    hosts.values().forEach(host -> host.dropsInboundConnections = false);
    hosts.values().forEach(host -> host.blockedTargets.clear());
    resumeDeliveries();
  }

  /** Ends one {@link #block}. */
  public void unblock(String sourceHost, String targetHost) {
    getHost(sourceHost).blockedTargets.remove(targetHost);
    resumeDeliveries();
  }

  private void resumeDeliveries() {
    for (SimulatedConnection connection : blockedConnections) {
      connection.scheduleDelivery(simulation.getNanoTime() + random.nextLong(RETRANSMISSION_NANOS));
    }
    blockedConnections.clear();
  }

  /**
   * Resets each connection of {@code host} with {@code probability}, losing its frames in flight.
   */
  public void resetConnections(String host, double probability) {
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.getProcess().getHost().name.equals(host)
          && random.nextDouble() < probability) {
        connection.reset();
      }
    }
  }

  /**
   * Holds back each direction of each open connection of {@code host} with {@code probability}. New
   * connections work, and {@link #heal} has no effect on it. Returns what ends the fault.
   */
  @CanIgnoreReturnValue
  public Runnable stallConnections(String host, double probability) {
    List<SimulatedConnection> senders =
        openConnections.stream()
            .filter(sender -> sender.involvesHost(host) && random.nextDouble() < probability)
            .toList();
    senders.forEach(sender -> sender.stallCount++);
    return () -> {
      senders.forEach(sender -> sender.stallCount--);
      resumeDeliveries();
    };
  }

  /** Returns the number of frames sent so far. */
  public long getFrameCount() {
    return frameCount;
  }

  /** Returns the number of connections that {@code host} has open. */
  public long countConnections(String host) {
    return openConnections.stream()
        .filter(connection -> connection.getProcess().getHost().name.equals(host))
        .count();
  }

  /** Returns the number of connections to shards that {@code host} has open. */
  public long countDataConnections(String host) {
    return openConnections.stream()
        .filter(
            connection -> connection.isData && connection.getProcess().getHost().name.equals(host))
        .count();
  }

  /** Returns the number of shared frames that their creators have not closed. */
  public int getOpenSharedFrameCount() {
    return openSharedFrameCount;
  }

  SharedFrame newSharedFrame(List<byte[]> parts) {
    openSharedFrameCount++;
    return new HeapFrame(Bytes.concat(parts.toArray(byte[][]::new)), () -> openSharedFrameCount--);
  }

  Network attach(SimulatedProcess process, VersionNegotiator negotiator) {
    return new Network() {
      @Override
      public VersionNegotiator getNegotiator() {
        return negotiator;
      }

      @Override
      public Connection connect(
          EventLoop loop, Address address, int endpoint, ConnectionListener listener) {
        return SimulatedConnection.connect(simulation, process, loop, address, endpoint, listener);
      }

      @Override
      public Closeable listen(Address address, Acceptor acceptor) throws IOException {
        var listener = new Listener(process, acceptor);
        if (!address.host().equals(process.getHost().name)
            || listeners.putIfAbsent(address, listener) != null) {
          throw new BindException(process + " cannot listen on " + address);
        }
        return () -> listeners.remove(address, listener);
      }
    };
  }

  void detach(SimulatedProcess process) {
    listeners.values().removeIf(listener -> listener.process.equals(process));
    for (SimulatedConnection connection : List.copyOf(openConnections)) {
      if (connection.getProcess().equals(process)) {
        connection.abandon(random);
      }
    }
  }

  @Nullable Listener findListener(Address address) {
    return listeners.get(address);
  }

  FrameFilter getFrameFilter() {
    return frameFilter;
  }

  void onOpened(SimulatedConnection connection) {
    openConnections.add(connection);
  }

  void onClosed(SimulatedConnection connection) {
    openConnections.remove(connection);
  }

  void onBlocked(SimulatedConnection connection) {
    blockedConnections.add(connection);
  }

  /** Returns the mean, without losses. */
  long getRoundTripNanos() {
    return maxLatencyNanos * 5 / 4;
  }

  long drawArrivalNanos() {
    frameCount++;
    boolean lost = lossProbability > 0 && random.nextDouble() < lossProbability;
    return simulation.getNanoTime()
        + random.nextLong(maxLatencyNanos / 4, maxLatencyNanos)
        + (lost ? RETRANSMISSION_NANOS : 0);
  }
}
