package io.lodestar.kafka.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.lodestar.core.runtime.Address;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateways that this one can reach, and their shares of the partitions and groups. Every
 * gateway serves every partition, so gateways that disagree only spread the load differently.
 * Thread-safe.
 */
public final class GatewayMembership {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayMembership.class);
  private static final int MAX_BROKER_ID = 999_999_999;

  /** A gateway. Its id follows from its address, so that a change of the peers keeps it. */
  public record Broker(int id, Address address) {
    static Broker of(Address address) {
      return new Broker((int) Math.floorMod(hashName(address.toString()), MAX_BROKER_ID), address);
    }
  }

  private final Broker self;
  private final Set<Broker> livePeers = new HashSet<>();
  private volatile boolean isConnected = true;
  private volatile List<Broker> liveBrokers;

  public GatewayMembership(Address ownAddress, Collection<Address> peers) {
    self = Broker.of(ownAddress);
    liveBrokers = List.of(self);
    Map<Integer, Address> addresses = new HashMap<>(Map.of(self.id(), ownAddress));
    for (Address peer : peers) {
      Address other = addresses.computeIfAbsent(Broker.of(peer).id(), _ -> peer);
      checkArgument(
          other.equals(peer), "%s and %s have the same broker id; change a port", other, peer);
    }
  }

  public static long hashName(String name) {
    return Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong();
  }

  /** Chooses by rendezvous hashing, so that only the keys of a gateway that fails move. */
  public static Broker chooseBroker(List<Broker> brokers, long key) {
    long mixedKey = HashCommon.murmurHash3(key);
    return brokers.stream()
        .max(Comparator.comparingLong(broker -> HashCommon.murmurHash3(mixedKey + broker.id())))
        .orElseThrow();
  }

  public Broker getSelf() {
    return self;
  }

  /** Returns them by id. This gateway is missing only if it is cut off and another is not. */
  public List<Broker> getLiveBrokers() {
    return liveBrokers;
  }

  public Broker getCoordinator(String groupId) {
    return chooseBroker(liveBrokers, hashName(groupId));
  }

  /** Returns whether this gateway can reach the cluster. */
  public boolean isConnected() {
    return isConnected;
  }

  synchronized void setConnected(boolean isNowConnected) {
    if (isConnected != isNowConnected) {
      LOG.info("The cluster is {}", isNowConnected ? "reachable" : "unreachable");
      isConnected = isNowConnected;
      updateLiveBrokers();
    }
  }

  synchronized void setLiveness(Address peer, boolean isLive) {
    if (isLive ? livePeers.add(Broker.of(peer)) : livePeers.remove(Broker.of(peer))) {
      LOG.info("Gateway {} is {}", peer, isLive ? "up" : "down");
      updateLiveBrokers();
    }
  }

  private void updateLiveBrokers() {
    liveBrokers =
        Stream.concat(livePeers.stream(), Stream.of(self))
            .filter(broker -> isConnected || livePeers.isEmpty() || !broker.equals(self))
            .sorted(Comparator.comparingInt(Broker::id))
            .toList();
  }
}
