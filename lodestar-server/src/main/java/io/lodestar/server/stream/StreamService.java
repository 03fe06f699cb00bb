package io.lodestar.server.stream;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.Compression;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.network.SendWindows;
import io.lodestar.server.shard.Shard;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stream endpoints of a node. Each has an event loop, and serves a few shards. */
public final class StreamService {
  private final Int2ObjectLinkedOpenHashMap<StreamEndpoint> endpoints =
      new Int2ObjectLinkedOpenHashMap<>();
  private final MemoryBudget memory;
  private final int shardCount;

  /** {@code nodeCount} returns the size of the cluster, on any thread. */
  public StreamService(
      Environment environment,
      NodeInfo node,
      IntSupplier nodeCount,
      SendWindows sendWindows,
      MemoryBudget memory,
      Compression compression) {
    shardCount = node.shardCount();
    this.memory = memory;
    Executor liveExecutor = environment.newBlockingExecutor("stream-encoder", shardCount);
    int[] endpointIds =
        IntStream.range(0, shardCount).map(StreamFrames::getEndpoint).distinct().toArray();
    for (int i = 0; i < endpointIds.length; i++) {
      endpoints.put(
          endpointIds[i],
          new StreamEndpoint(
              environment.newEventLoop("stream-" + i),
              liveExecutor,
              // A live reader that is behind is already late.
              environment.newBackgroundExecutor("stream-catch-up-" + i, 1, /* backlog= */ () -> 1),
              environment.newBackgroundExecutor("stream-backfill-" + i, 1),
              sendWindows,
              node,
              nodeCount,
              memory.openAccount(MemoryPool.STREAM_CACHE, endpointIds.length),
              compression));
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
    var forwarder =
        new ShardForwarder(
            shardLoop, endpoint, memory.openAccount(MemoryPool.RECENT_CHANGES, shardCount));
    rpcServer.register(StreamRpcs.FIND_OFFSETS, new OffsetHandler(forwarder::findChangelog));
    endpoint.getLoop().execute(() -> endpoint.addShard(shardIndex, forwarder));
    return forwarder;
  }

  /** Returns the loop of {@code endpoint}, or null if it is not a stream endpoint. Thread-safe. */
  public @Nullable EventLoop getEventLoop(int endpoint) {
    return endpoints.containsKey(endpoint) ? endpoints.get(endpoint).getLoop() : null;
  }

  /** Returns the listener of a new connection. Called on the endpoint's loop. */
  public ConnectionListener accept(int endpoint, Connection connection) {
    return endpoints.get(endpoint).accept(connection);
  }
}
