package io.lodestar.client.internal.stream;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.stream.Multiplexer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The stream connections of one client. The endless streams of different tables share one per
 * endpoint. Backfills do not, since they would delay the others, and neither do the parts of one
 * table, which were split for throughput. Owned by the client's event loop.
 */
public final class StreamConnections {
  private final Network network;
  private final EventLoop loop;
  private final Map<Flow.Key, List<Multiplexer<Flow>>> sharedConnections = new HashMap<>();

  public StreamConnections(Network network, EventLoop loop) {
    this.network = network;
    this.loop = loop;
  }

  Multiplexer<Flow> openConnection(Flow.Key key, int tableId, boolean isShared) {
    if (!isShared) {
      return connectEndpoint(key);
    }
    List<Multiplexer<Flow>> candidates =
        sharedConnections.computeIfAbsent(key, unused -> new ArrayList<>());
    candidates.removeIf(candidate -> !candidate.hasCapacity());
    for (Multiplexer<Flow> candidate : candidates) {
      if (candidate.listListeners().stream().noneMatch(flow -> flow.getTableId() == tableId)) {
        return candidate;
      }
    }
    Multiplexer<Flow> opened = connectEndpoint(key);
    candidates.add(opened);
    return opened;
  }

  /** Gives no further flow a connection that may be dead. */
  void retireConnection(Flow.Key key, Multiplexer<Flow> connection) {
    List<Multiplexer<Flow>> candidates = sharedConnections.get(key);
    if (candidates != null) {
      candidates.remove(connection);
    }
  }

  private Multiplexer<Flow> connectEndpoint(Flow.Key key) {
    return new Multiplexer<>(
        listener -> network.connect(loop, key.address(), key.endpoint(), listener));
  }
}
