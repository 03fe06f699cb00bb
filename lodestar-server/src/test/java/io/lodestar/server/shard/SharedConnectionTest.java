package io.lodestar.server.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.ShardSwitch;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.DiscardingConnection;
import io.lodestar.core.runtime.ManualEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedConnectionTest {
  private record SentFrame(long millis, int shard) {}

  private static final byte[] RESPONSE = {FrameType.RESPONSE};

  private final FakeShard home = new FakeShard();
  private final FakeShard other = new FakeShard();
  private final FakeSocket socket = new FakeSocket();
  private final SharedConnection shared =
      new SharedConnection(List.of(home.toTarget(), other.toTarget()), 0, socket);

  @BeforeEach
  void pingBothShards() {
    receiveFrame(0, new byte[] {FrameType.PING});
    receiveFrame(1, new byte[] {FrameType.PING});
    other.loop.runDueTasks();
  }

  @Test
  void deferredResultsLeaveWithResponseOfAnotherShard() {
    deferResult(other);
    home.loop.runFor(Duration.ofMillis(3));
    home.getConnection().send(RESPONSE, 0, 1);
    home.loop.runFor(Duration.ofSeconds(1));

    assertThat(socket.frames).containsExactly(new SentFrame(3, 1), new SentFrame(3, 0));
  }

  @Test
  void deferredResultsLeaveAfterInterval() {
    deferResult(home);
    home.loop.runFor(Duration.ofMillis(3));
    deferResult(other);
    home.loop.runFor(Duration.ofSeconds(1));

    assertThat(socket.frames).containsExactly(new SentFrame(8, 0), new SentFrame(8, 1));
  }

  @Test
  void pausesReadingWhileShardIsBehind() {
    byte[] frame = new byte[SharedConnection.MAX_TRANSIT_BYTES];
    frame[0] = FrameType.WRITE;
    receiveFrame(1, frame);
    assertThat(socket.reading).isFalse();

    other.loop.runDueTasks();
    home.loop.runDueTasks();
    assertThat(socket.reading).isTrue();
  }

  @Test
  void resumesReadingOnlyWhenAllShardsDo() {
    home.getConnection().setReading(false);
    other.getConnection().setReading(false);
    home.loop.runDueTasks();
    home.getConnection().setReading(true);
    assertThat(socket.reading).isFalse();

    other.getConnection().setReading(true);
    home.loop.runDueTasks();
    assertThat(socket.reading).isTrue();
  }

  @Test
  void isNotWritableWhileHomeLoopIsBehind() {
    byte[] frame = new byte[SharedConnection.MAX_TRANSIT_BYTES];
    other.getConnection().send(frame, 0, frame.length);
    assertThat(other.getConnection().isWritable()).isFalse();

    home.loop.runDueTasks();
    other.loop.runDueTasks();
    assertThat(other.getConnection().isWritable()).isTrue();
    assertThat(other.events).endsWith("writable");
  }

  @Test
  void reportsCloseToAllShardsAfterTheirFrames() {
    receiveFrame(1, new byte[] {FrameType.LOOKUP});
    shared.onClose(socket, null);
    home.loop.runDueTasks();
    other.loop.runDueTasks();

    assertThat(home.events).containsExactly("frame", "close");
    assertThat(other.events).containsExactly("frame", "frame", "close");
  }

  @Test
  void refusesUnknownShardAndPeerFrames() {
    assertThatThrownBy(() -> receiveFrame(1, new byte[] {FrameType.PEER_HELLO}))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("not allowed");
    assertThatThrownBy(() -> receiveFrame(2, new byte[] {FrameType.PING}))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("shard=2 is outside 0..1");
  }

  private void receiveFrame(int shard, byte[] frame) {
    shared.onFrame(socket, new byte[] {FrameType.SHARD_SWITCH, (byte) shard});
    shared.onFrame(socket, frame);
  }

  private static void deferResult(FakeShard shard) {
    var frame = new ByteWriter();
    frame.writeByte(FrameType.RESPONSE);
    ((DeferringConnection) shard.getConnection())
        .sendDeferred(frame, Duration.ofMillis(8).toNanos());
  }

  private static final class FakeShard implements ConnectionListener {
    final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
    final List<String> events = new ArrayList<>();
    private @Nullable Connection connection;

    SharedConnection.Target toTarget() {
      return new SharedConnection.Target(loop, _ -> this);
    }

    Connection getConnection() {
      return Objects.requireNonNull(connection);
    }

    @Override
    public void onFrame(Connection source, byte[] frame) {
      connection = source;
      events.add("frame");
    }

    @Override
    public void onWritable(Connection source) {
      events.add("writable");
    }

    @Override
    public void onClose(Connection source, @Nullable Throwable cause) {
      events.add("close");
    }
  }

  private final class FakeSocket extends DiscardingConnection {
    final List<SentFrame> frames = new ArrayList<>();
    boolean reading = true;
    private int shard;

    @Override
    public void send(byte[] frame, int offset, int length) {
      if (frame[offset] == FrameType.SHARD_SWITCH) {
        shard = ShardSwitch.readShard(frame);
      } else {
        frames.add(new SentFrame(home.loop.getNanoTime() / 1_000_000, shard));
      }
    }

    @Override
    public void setReading(boolean newReading) {
      reading = newReading;
    }
  }
}
