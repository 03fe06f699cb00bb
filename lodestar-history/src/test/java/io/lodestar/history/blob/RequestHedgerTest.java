package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RequestHedgerTest {
  private static final Duration NO_HEDGING = Duration.ofHours(1);
  private static final Executor THREAD_PER_TASK = task -> Thread.ofPlatform().daemon().start(task);

  private final List<Integer> attemptedEndpoints = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Integer> discardedResponse = new CompletableFuture<>();

  @Test
  void stalledAttemptIsOvertakenAndItsResponseDiscarded() {
    var stalled = new CompletableFuture<Integer>();
    RequestHedger hedger = createHedger(2, Duration.ofSeconds(1), THREAD_PER_TASK);

    assertThat(sendRequest(hedger, endpoint -> endpoint == 0 ? stalled.join() : 1)).isEqualTo(1);
    assertThat(hedger.<Integer>sendOnce(endpoint -> endpoint)).isEqualTo(1);
    stalled.complete(7);
    assertThat(discardedResponse.join()).isIn(1, 7);
  }

  @Test
  void slowAttemptStillWinsAfterItsHedgeFailed() {
    var hedgeFailed = new CompletableFuture<Integer>();
    RequestHedger hedger = createHedger(2, Duration.ofMillis(10), THREAD_PER_TASK);

    int response =
        sendRequest(
            hedger,
            endpoint -> {
              if (endpoint == 0) {
                return hedgeFailed.join();
              }
              hedgeFailed.complete(7);
              throw new UncheckedIOException(new IOException("refused"));
            });
    assertThat(response).isEqualTo(7);
  }

  @Test
  void repetitionsOfFailedRequestTryEachEndpointOnce() {
    RequestHedger hedger = createHedger(3, NO_HEDGING, THREAD_PER_TASK);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(
              () ->
                  sendRequest(
                      hedger,
                      _ -> {
                        throw new UncheckedIOException(new IOException("refused"));
                      }))
          .hasMessageContaining("refused");
    }
    assertThat(attemptedEndpoints).containsExactly(0, 1, 2);
  }

  @Test
  void answerOfServiceIsNotRetried() {
    RequestHedger hedger = createHedger(3, NO_HEDGING, THREAD_PER_TASK);

    assertThatThrownBy(
            () ->
                sendRequest(
                    hedger,
                    _ -> {
                      throw new NoSuchElementException("404");
                    }))
        .isInstanceOf(NoSuchElementException.class);
    assertThat(attemptedEndpoints).containsExactly(0);
  }

  @Test
  void stalledAttemptsAreBounded() throws InterruptedException {
    List<Runnable> stalledAttempts = new CopyOnWriteArrayList<>();
    RequestHedger hedger = createHedger(1, Duration.ofMillis(1), stalledAttempts::add);
    int requestCount = 2 * RequestHedger.MAX_HEDGED_REQUEST_COUNT;
    int maxAttemptCount =
        requestCount
            + RequestHedger.MAX_HEDGED_REQUEST_COUNT * (RequestHedger.MAX_ATTEMPT_COUNT - 1);
    // The second round has its hedges only if the first has returned its permits.
    for (int round = 0; round < 2; round++) {
      stalledAttempts.clear();
      List<CompletableFuture<Integer>> responses = new ArrayList<>();
      for (int request = 0; request < requestCount; request++) {
        responses.add(
            CompletableFuture.supplyAsync(() -> sendRequest(hedger, _ -> 7), THREAD_PER_TASK));
      }
      while (stalledAttempts.size() < maxAttemptCount) {
        Thread.sleep(10);
      }
      Thread.sleep(50);
      assertThat(stalledAttempts).hasSize(maxAttemptCount);

      for (int index = 0; index < stalledAttempts.size(); index++) {
        stalledAttempts.set(index, () -> {}).run();
      }
      responses.forEach(response -> assertThat(response.join()).isEqualTo(7));
      stalledAttempts.forEach(Runnable::run);
    }
  }

  private int sendRequest(RequestHedger hedger, IntFunction<Integer> attempt) {
    return hedger.sendRequest(
        endpoint -> {
          attemptedEndpoints.add(endpoint);
          return attempt.apply(endpoint);
        },
        discardedResponse::complete);
  }

  private static RequestHedger createHedger(int endpointCount, Duration delay, Executor executor) {
    var endpoints =
        new EndpointSelector(endpointCount, 0, delay, _ -> true, THREAD_PER_TASK, () -> 0);
    return new RequestHedger(
        endpoints, delay, failure -> failure instanceof UncheckedIOException, executor);
  }
}
