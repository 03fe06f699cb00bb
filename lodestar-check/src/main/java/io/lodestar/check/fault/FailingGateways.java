package io.lodestar.check.fault;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static java.util.stream.Collectors.joining;

import io.lodestar.core.runtime.Address;
import io.lodestar.launcher.LocalCluster.Lifetime;
import io.lodestar.launcher.LocalGateway;
import io.lodestar.launcher.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/** Two Kafka gateways, which are killed or paused one at a time, independently of the nodes. */
final class FailingGateways implements AutoCloseable {
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(12);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(4);

  private final String servers;
  private final List<LocalGateway> gateways;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final CompletableFuture<Void> faults;

  FailingGateways(Path directory, String servers, long seed) {
    this.servers = servers;
    gateways =
        Stream.of("gateway-1", "gateway-2")
            .map(
                name ->
                    new LocalGateway(
                        directory.resolve(name),
                        new Address("127.0.0.1", Ports.allocatePort()),
                        Lifetime.ATTACHED))
            .toList();
    gateways.parallelStream().forEach(this::startGateway);
    faults =
        CompletableFuture.runAsync(
            () -> injectFaults(new Random(seed)), Thread::startVirtualThread);
  }

  String getAddresses() {
    return gateways.stream().map(gateway -> gateway.getAddress().toString()).collect(joining(","));
  }

  /** Returns once both gateways run. */
  void stopFaults() {
    stopSignal.countDown();
    faults.join();
  }

  @Override
  public void close() {
    try {
      stopFaults();
    } finally {
      gateways.forEach(LocalGateway::kill);
    }
  }

  private void injectFaults(Random random) {
    while (!awaitUninterruptibly(stopSignal, FAULT_INTERVAL)) {
      LocalGateway gateway = gateways.get(random.nextInt(gateways.size()));
      boolean kills = random.nextBoolean();
      if (kills) {
        gateway.kill();
      } else {
        gateway.pause();
      }
      boolean _ = awaitUninterruptibly(stopSignal, FAULT_DURATION);
      if (kills) {
        startGateway(gateway);
      } else {
        gateway.resume();
      }
    }
  }

  private void startGateway(LocalGateway gateway) {
    gateway.start(
        List.of("--server", servers, "--peers", getAddresses()),
        List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"));
  }
}
