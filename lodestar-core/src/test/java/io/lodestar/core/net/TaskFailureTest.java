package io.lodestar.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TaskFailureTest {
  @Test
  void exceptionOfTaskReachesHaltHandlerAndLoopContinues() throws Exception {
    var reported = new CompletableFuture<Throwable>();
    var failure = new IllegalStateException("violated invariant");
    try (var environment =
        new NettyEnvironment(
            TransportConfig.DEFAULT, (reason, cause) -> reported.complete(cause))) {
      EventLoop loop = environment.newEventLoop("test");

      loop.execute(
          () -> {
            throw failure;
          });

      assertThat(reported.get(30, TimeUnit.SECONDS)).isSameAs(failure);
      assertThat(CompletableFuture.supplyAsync(() -> true, loop).get(30, TimeUnit.SECONDS))
          .isTrue();
    }
  }
}
