package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.DiscardingConnection;
import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallSchedulerTest {
  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final List<Integer> startedCalls = new ArrayList<>();
  private final CallScheduler scheduler = new CallScheduler(loop, new SlowServer());

  @Test
  void yieldsAfterEachSliceAndStartsNewestCallsFirst() {
    List<Caller> callers = sendCalls(6, Duration.ofMinutes(1));
    assertThat(startedCalls).containsExactly(0, 1);
    assertThat(callers.subList(2, 6)).noneMatch(caller -> caller.reading);

    loop.runNextTask();
    assertThat(startedCalls).containsExactly(0, 1, 5, 4);

    runTasks();
    assertThat(startedCalls).containsExactly(0, 1, 5, 4, 3, 2);
    assertThat(callers).allMatch(caller -> caller.reading);
  }

  @Test
  void dropsExpiredCallsAndResumesTheirConnections() {
    List<Caller> callers = sendCalls(6, Duration.ofNanos(CallScheduler.SLICE_NANOS * 3 / 4));
    runTasks();

    assertThat(startedCalls).containsExactly(0, 1, 5, 4);
    assertThat(callers).allMatch(caller -> caller.reading);
  }

  private List<Caller> sendCalls(int count, Duration timeout) {
    var frame = new ByteWriter();
    frame.writeByte(FrameType.RPC_REQUEST);
    frame.writeVarLong(0);
    frame.writeString("method");
    frame.writeVarLong(timeout.toMillis());
    List<Caller> callers = IntStream.range(0, count).mapToObj(Caller::new).toList();
    callers.forEach(caller -> scheduler.onFrame(caller, frame.toByteArray()));
    return callers;
  }

  private void runTasks() {
    while (loop.hasDueTask()) {
      loop.runNextTask();
    }
  }

  /** Takes half a slice per call. */
  private final class SlowServer implements ConnectionListener {
    @Override
    public void onFrame(Connection connection, byte[] frame) {
      startedCalls.add(((Caller) connection).index);
      loop.advanceTime(Duration.ofNanos(CallScheduler.SLICE_NANOS / 2));
    }

    @Override
    public void onClose(Connection connection, Throwable cause) {}
  }

  private static final class Caller extends DiscardingConnection {
    final int index;
    boolean reading = true;

    Caller(int index) {
      this.index = index;
    }

    @Override
    public void setReading(boolean newReading) {
      reading = newReading;
    }
  }
}
