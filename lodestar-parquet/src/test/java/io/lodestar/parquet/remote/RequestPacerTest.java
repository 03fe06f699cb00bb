package io.lodestar.parquet.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RequestPacerTest {
  private final RequestPacer pacer = new RequestPacer(1, Duration.ofHours(1));
  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void throttledRequestOutlastsTheLimitOnFailures() throws IOException {
    int result =
        pacer.sendRequest(
            () -> {
              if (attemptCount.incrementAndGet() <= RequestPacer.MAX_FAILURE_COUNT) {
                throw new ThrottledException("503");
              }
              return attemptCount.get();
            });

    assertThat(result).isEqualTo(RequestPacer.MAX_FAILURE_COUNT + 1);
  }

  @Test
  void throttledRequestFailsAfterTheTimeout() {
    var shortTimeoutPacer = new RequestPacer(1, Duration.ofMillis(100));

    assertThatThrownBy(() -> shortTimeoutPacer.sendRequest(failWith(new ThrottledException("503"))))
        .isInstanceOf(ThrottledException.class)
        .hasMessageContaining("throttled requests (HTTP status 503 or 429) for 100 ms");
  }

  @Test
  void answersAreNotRepeated() {
    for (IOException answer :
        List.of(new FileNotFoundException("404"), new RequestRefusedException("403"))) {
      assertThatThrownBy(() -> pacer.sendRequest(failWith(answer))).isSameAs(answer);
    }

    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void outageGetsOnlyTheRetriesThatAnswersHaveEarned() throws Exception {
    int requestCount = 300;
    Callable<Object> request = () -> pacer.sendRequest(failWith(new IOException("500")));
    ExecutorService threads = Executors.newFixedThreadPool(50);
    try {
      threads.invokeAll(Collections.nCopies(requestCount, request));
    } finally {
      threads.shutdown();
    }
    assertThat(attemptCount).hasValue(requestCount + RequestPacer.MAX_RETRY_TOKEN_COUNT);

    assertThat(pacer.sendRequest(() -> "answer")).isEqualTo("answer");
    assertThatThrownBy(request::call).hasMessage("no answer in 2 attempts: 500");
  }

  private RequestPacer.Attempt<Object> failWith(IOException failure) {
    return () -> {
      attemptCount.incrementAndGet();
      throw failure;
    };
  }
}
