package io.lodestar.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadInheritanceTest {
  /** Stands for the scheduling class, which a thread also inherits from the one that starts it. */
  private final InheritableThreadLocal<String> priority = new InheritableThreadLocal<>();

  @Test
  void executorThreadInheritsNothingFromItsFirstSubmitter() {
    try (var environment = NettyEnvironment.forClient(TransportConfig.DEFAULT)) {
      priority.set("normal");
      environment.fixInheritedPriority();
      priority.set("idle");

      var inherited =
          CompletableFuture.supplyAsync(priority::get, environment.newBlockingExecutor("test", 1));

      assertThat(inherited.join()).isEqualTo("normal");
    }
  }
}
