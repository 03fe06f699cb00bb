package io.lodestar.server.context;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.quota.NodeQuotas;
import io.lodestar.storage.disk.DiskScheduler;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a node offers to the services that it assembles.
 *
 * @param metadata returns the node's newest durable metadata, on any thread
 * @param rpcServer serves the control endpoint
 * @param rpcClient calls other nodes; its futures complete on {@code controlLoop}
 */
public record NodeContext(
    NodeInfo self,
    ServerConfig config,
    Environment environment,
    MemoryBudget memory,
    DiskScheduler diskScheduler,
    EventLoop controlLoop,
    ClusterClock clock,
    Supplier<ClusterMetadata> metadata,
    RpcServer rpcServer,
    RpcClient rpcClient,
    ControllerClient controller,
    NodeQuotas quotas) {
  /** Returns the addresses of the other members. Thread-safe. */
  public List<Address> listPeerAddresses() {
    return metadata.get().getMembers().stream()
        .filter(member -> member.info().id() != self.id())
        .map(member -> member.info().address())
        .toList();
  }
}
