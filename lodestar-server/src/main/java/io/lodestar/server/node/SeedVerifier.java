package io.lodestar.server.node;

import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.NodeRpcs;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Detects a data directory of the wrong cluster: most seeds belong to another, and so refuse it.
 */
final class SeedVerifier {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ServerConfig config;
  private final UUID clusterId;
  private final EventLoop loop;
  private final RpcClient rpcClient;
  private final BooleanSupplier isDone;
  private final Consumer<Throwable> onFailure;

  SeedVerifier(
      ServerConfig config,
      UUID clusterId,
      EventLoop loop,
      RpcClient rpcClient,
      BooleanSupplier isDone,
      Consumer<Throwable> onFailure) {
    this.config = config;
    this.clusterId = clusterId;
    this.loop = loop;
    this.rpcClient = rpcClient;
    this.isDone = isDone;
    this.onFailure = onFailure;
  }

  /** Queries the seeds at intervals, until {@code isDone} holds or most of them refuse the node. */
  void verifySeeds() {
    List<Address> seeds = config.get(Settings.SEEDS);
    Futures.collectAll(seeds.stream().map(this::checkRefusal).toList())
        .thenAccept(
            answers -> {
              List<String> refusals = answers.stream().flatMap(Optional::stream).toList();
              if (isDone.getAsBoolean()) {
                return;
              }
              if (refusals.size() <= seeds.size() / 2) {
                loop.schedule(INTERVAL_NANOS, this::verifySeeds);
              } else {
                onFailure.accept(
                    new ConfigException(
                        "%s belongs to cluster %s, but the seeds refuse this node: %s"
                            .formatted(config.get(Settings.DATA_DIRECTORY), clusterId, refusals)));
              }
            });
  }

  /** Gives the reason for which {@code seed} refuses this node, if it does. */
  private CompletableFuture<Optional<String>> checkRefusal(Address seed) {
    return NodeRpcs.describeNode(rpcClient, seed, ControllerRpcs.FetchMetadata.NOTHING)
        .handle(
            (description, failure) ->
                failure != null
                    ? Optional.of(RpcException.from(failure))
                        .filter(error -> error.getError() == RpcError.UNAUTHENTICATED)
                        .map(RpcException::getMessage)
                    : Optional.ofNullable(description.clusterId())
                        .filter(seedClusterId -> !seedClusterId.equals(clusterId))
                        .map(seedClusterId -> seed + " belongs to cluster " + seedClusterId));
  }
}
