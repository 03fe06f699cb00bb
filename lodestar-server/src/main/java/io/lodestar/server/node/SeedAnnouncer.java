package io.lodestar.server.node;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.Permission;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.history.MemberRegistry;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets the first seed find its cluster if all seeds have lost their disks and the {@link
 * MemberRegistry} looks empty, as on a volume that is not mounted: a few members call it
 * continually.
 */
final class SeedAnnouncer {
  /** How long the first seed listens for announcements before it creates a cluster. */
  static final long LISTENING_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_ANNOUNCER_COUNT = 8;

  private record Announcement(UUID clusterId, Address address) {}

  private static final RpcMethod<Announcement, Empty> ANNOUNCE =
      RpcMethod.of("node.announce", Announcement.class, Empty.class, Permission.NODE);

  private SeedAnnouncer() {}

  static void registerRpc(RpcServer server, MemberRegistry registry) {
    server.registerImmediate(
        ANNOUNCE,
        (announcement, _) -> {
          registry.addAnnouncedPeer(announcement.clusterId(), announcement.address());
          return Empty.INSTANCE;
        });
  }

  /** Calls the first seed, unless {@code node} is a seed, until {@code isStopping} holds. */
  static void announceMember(NodeContext node, BooleanSupplier isStopping) {
    List<Address> seeds = node.config().get(Settings.SEEDS);
    if (seeds.contains(node.self().address()) || isStopping.getAsBoolean()) {
      return;
    }
    ClusterMetadata metadata = node.metadata().get();
    // A removed seed's address may belong to another cluster by now.
    if (metadata.findMember(seeds.getFirst()) != null
        && metadata.getMembers().stream()
            .filter(member -> !seeds.contains(member.info().address()))
            .limit(MAX_ANNOUNCER_COUNT)
            .anyMatch(member -> member.info().id() == node.self().id())) {
      node.rpcClient()
          .call(
              seeds.getFirst(),
              ANNOUNCE,
              new Announcement(metadata.clusterId(), node.self().address()),
              TIMEOUT_NANOS);
    }
    node.controlLoop().schedule(INTERVAL_NANOS, () -> announceMember(node, isStopping));
  }
}
