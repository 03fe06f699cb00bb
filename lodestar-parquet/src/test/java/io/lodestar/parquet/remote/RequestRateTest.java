package io.lodestar.parquet.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

/** Processes that always have a request waiting, on a simulated clock. */
class RequestRateTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long STEP_NANOS = 100_000;
  private static final int SECONDS = 60;

  private static final class Sender {
    final RequestRate rate;
    int answeredCount;
    int throttledCount;

    Sender(int weight) {
      rate = new RequestRate(weight, 0);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Sender> senders = new ArrayList<>();
  private long nextAdmissionNanos;

  @Test
  void fewReadersUseTheLimitWithFewRefusals() {
    addSenders(4, 1);
    run(this::admitHundredPerSecond);

    assertThat(countAnswered()).isGreaterThan(95 * SECONDS);
    assertThat(countThrottled()).isLessThan(countAnswered() / 4);
  }

  @Test
  void nodeKeepsItsShareBesideManyReaders() {
    addSenders(40, 1);
    addSenders(1, 8);
    run(this::admitHundredPerSecond);

    assertThat(senders.get(40).answeredCount).isGreaterThan(10 * SECONDS);
    assertThat(senders).allMatch(sender -> sender.answeredCount > SECONDS);
    assertThat(countThrottled()).isLessThan(2 * countAnswered());
  }

  @Test
  void refusalsThatIgnoreTheRateLeaveProgress() {
    addSenders(1, 1);
    run(nowNanos -> random.nextBoolean());

    assertThat(countAnswered()).isGreaterThan(SECONDS);
  }

  @Test
  void storeThatRefusesEverythingGetsOneRequestPerSecond() {
    addSenders(1, 8);
    run(nowNanos -> false);

    assertThat(countThrottled()).isBetween(SECONDS / 2, 3 * SECONDS / 2);
  }

  @Test
  void answersLiftTheLimit() {
    addSenders(1, 1);
    run(nowNanos -> nowNanos > 10 * SECOND_NANOS);

    assertThat(senders.get(0).rate.getPerSecond()).isInfinite();
  }

  @Test
  void refusalsOfRequestsInFlightCountOnce() {
    var rate = new RequestRate(1, 0);
    for (int count = 0; count < 200; count++) {
      assertThat(rate.getDelayNanos(0)).isNotPositive();
      assertThat(rate.recordStart(0, 0.5)).isEqualTo(count + 1);
    }
    for (long number = 1; number <= 200; number++) {
      rate.recordThrottling(number);
    }

    assertThat(rate.getPerSecond()).isEqualTo(160);
  }

  private void addSenders(int count, int weight) {
    for (int index = 0; index < count; index++) {
      senders.add(new Sender(weight));
    }
  }

  private boolean admitHundredPerSecond(long nowNanos) {
    if (nextAdmissionNanos > nowNanos + SECOND_NANOS) {
      return false;
    }
    nextAdmissionNanos = Math.max(nextAdmissionNanos, nowNanos) + SECOND_NANOS / 100;
    return true;
  }

  private void run(LongPredicate store) {
    for (long nowNanos = 0; nowNanos < SECONDS * SECOND_NANOS; nowNanos += STEP_NANOS) {
      for (Sender sender : senders) {
        if (sender.rate.getDelayNanos(nowNanos) <= 0) {
          long number = sender.rate.recordStart(nowNanos, random.nextDouble());
          if (store.test(nowNanos)) {
            sender.rate.recordAnswer();
            sender.answeredCount++;
          } else {
            sender.rate.recordThrottling(number);
            sender.throttledCount++;
          }
        }
      }
    }
  }

  private int countAnswered() {
    return senders.stream().mapToInt(sender -> sender.answeredCount).sum();
  }

  private int countThrottled() {
    return senders.stream().mapToInt(sender -> sender.throttledCount).sum();
  }
}
