package io.lodestar.server.stream;

import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.shard.Shard;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The stream endpoints of a node. Each has an event loop, and serves a few shards. */
public final class StreamService {
  private final Environment environment;
  private final Int2ObjectLinkedOpenHashMap<StreamEndpoint> endpoints =
      new Int2ObjectLinkedOpenHashMap<>();

  public StreamService(Environment environment, int shardCount) {
    this.environment = environment;
    for (int shard = 0; shard < shardCount; shard++) {
      int endpoint = StreamFrames.getEndpoint(shard);
      if (!endpoints.containsKey(endpoint)) {
        endpoints.put(endpoint, newEndpoint(endpoints.size(), shardCount));
      }
    }
  }

  /** Serves the buckets of {@code shard} from now on. Called on the shard's loop. */
  public void attachShard(Shard shard) {
    shard.addChangelogListener(
        attachShard(shard.getShardIndex(), shard.getLoop(), shard.getRpcServer()));
  }

  /** Returns the listener that the shard must notify. Called on {@code shardLoop}. */
  public ChangelogListener attachShard(int shardIndex, EventLoop shardLoop, RpcServer rpcServer) {
    StreamEndpoint endpoint = endpoints.get(StreamFrames.getEndpoint(shardIndex));
    var tap = new ShardTap(shardLoop, endpoint);
    rpcServer.register(StreamRpcs.FIND_OFFSETS, new OffsetHandler(tap::findChangelog));
    endpoint.getLoop().execute(() -> endpoint.addShard(shardIndex, tap));
    return tap;
  }

  /** Returns the loop of {@code endpoint}, or null if it is not a stream endpoint. Thread-safe. */
  public @Nullable EventLoop getEventLoop(int endpoint) {
    return endpoints.containsKey(endpoint) ? endpoints.get(endpoint).getLoop() : null;
  }

  /** Returns the listener of a new connection. Called on the endpoint's loop. */
  public ConnectionListener accept(int endpoint, Connection connection) {
    return endpoints.get(endpoint).accept(connection);
  }

  private StreamEndpoint newEndpoint(int number, int shardCount) {
    return new StreamEndpoint(
        environment.newEventLoop("stream-" + number),
        environment.newBlockingExecutor("stream-catch-up-" + number, 2),
        shardCount);
  }
}
