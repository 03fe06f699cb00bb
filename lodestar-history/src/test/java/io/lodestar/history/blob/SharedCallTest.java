package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedCallTest {
  private final AtomicInteger runCount = new AtomicInteger();

  @Test
  void callersDuringOneRunShareTheNext() throws InterruptedException {
    var isStarted = new CompletableFuture<Boolean>();
    var mayEnd = new CompletableFuture<Boolean>();
    var call =
        new SharedCall<>(
            () -> {
              int runNumber = runCount.incrementAndGet();
              isStarted.complete(true);
              mayEnd.join();
              return runNumber;
            });
    Queue<Integer> results = new ConcurrentLinkedQueue<>();
    Thread first = Thread.ofPlatform().start(() -> results.add(call.getResult()));
    isStarted.join();

    List<Thread> others =
        Stream.generate(() -> Thread.ofPlatform().start(() -> results.add(call.getResult())))
            .limit(3)
            .toList();
    while (!others.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING)) {
      Thread.sleep(1);
    }
    mayEnd.complete(true);
    first.join();
    for (Thread other : others) {
      other.join();
    }

    assertThat(results).containsExactlyInAnyOrder(1, 2, 2, 2);
  }

  @Test
  void failureIsNotKept() {
    var call = new SharedCall<>(() -> 1 / runCount.getAndIncrement());

    assertThatThrownBy(call::getResult).isInstanceOf(ArithmeticException.class);
    assertThat(call.getResult()).isEqualTo(1);
  }
}
