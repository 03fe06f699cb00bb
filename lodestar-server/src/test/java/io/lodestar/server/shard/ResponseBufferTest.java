package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.replication.ReplicaHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ResponseBufferTest {
  private record SentFrame(long millis, int responseCount, long intervalMillis) {}

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final List<SentFrame> frames = new ArrayList<>();

  @Test
  void letsResultsWaitForFourRoundTrips() {
    addResults(createBuffer(Duration.ofMillis(4)), 2);

    assertThat(frames).containsExactly(new SentFrame(0, 1, 16), new SentFrame(1, 1, 16));
  }

  @Test
  void limitsDelayOnVerySlowNetwork() {
    addResults(createBuffer(Duration.ofSeconds(1)), 1);

    assertThat(frames).containsExactly(new SentFrame(0, 1, 20));
  }

  @Test
  void sendsLookupAnswerAtOnceWithWaitingResults() {
    ResponseBuffer buffer = createBuffer(Duration.ofMillis(4));
    buffer.getResultFrame(0).writeByte(0);
    buffer.getFrame().writeByte(0);
    loop.runFor(Duration.ofSeconds(1));

    assertThat(frames).containsExactly(new SentFrame(0, 2, 0));
  }

  @Test
  void holdsResultsOfWritesThatWaitedForTheirTurn() {
    ResponseBuffer buffer = createBuffer(Duration.ofNanos(200_000));
    buffer.getResultFrame(Duration.ofMillis(80).toNanos()).writeByte(0);
    addResults(buffer, 12);

    assertThat(frames).startsWith(new SentFrame(10, 11, 0), new SentFrame(10, 1, 0));
  }

  @Test
  void expiresEachDeferredTaskAfterItsOwnTimeout() {
    ResponseBuffer buffer = createBuffer(Duration.ofMillis(1));
    List<String> events = new ArrayList<>();
    for (String name : List.of("first", "second")) {
      buffer.runWhenDrained(() -> events.add(name + " ran"), () -> events.add(name + " expired"));
      loop.runFor(Duration.ofMillis(700));
    }
    buffer.onWritable();
    loop.runFor(Duration.ofSeconds(5));
    assertThat(events).containsExactly("first expired", "second ran");
  }

  @Test
  void queuesNoAnswersAfterConnectionClosed() {
    ResponseBuffer buffer = createBuffer(Duration.ofMillis(1));
    for (int i = 0; i < 10; i++) {
      buffer.runWhenDrained(() -> buffer.getFrame().writeBytes(new byte[1 << 20]), () -> {});
    }
    buffer.onClose();
    loop.runFor(Duration.ofSeconds(1));

    // The empty frames return the lookups' credit.
    assertThat(frames).hasSize(10).allMatch(frame -> frame.responseCount() == 0);
  }

  /** Adds one result of one byte per millisecond. */
  private void addResults(ResponseBuffer buffer, int count) {
    for (int i = 0; i < count; i++) {
      buffer.getResultFrame(0).writeByte(0);
      loop.runFor(Duration.ofMillis(1));
    }
  }

  private ResponseBuffer createBuffer(Duration roundTrip) {
    ReplicaHost host =
        Reflection.newProxy(
            ReplicaHost.class,
            (_, method, arguments) -> {
              if (method.getName().equals("runAfterApplying")) {
                loop.execute((Runnable) arguments[0]);
                return null;
              }
              return roundTrip.toNanos();
            });
    return new ResponseBuffer(
        loop, host, new RecordingChannel(), MemoryAccount.withFixedLimit(1 << 20), _ -> {});
  }

  private final class RecordingChannel implements ClientChannel {
    @Override
    public Caller getCaller() {
      return Caller.UNRESTRICTED;
    }

    @Override
    public void send(byte[] frame, long intervalNanos) {
      frames.add(
          new SentFrame(
              loop.getNanoTime() / 1_000_000, frame.length - 1, intervalNanos / 1_000_000));
    }

    @Override
    public void releaseLookup(long groupId, int cost) {}

    @Override
    public boolean isWritable() {
      return true;
    }
  }
}
