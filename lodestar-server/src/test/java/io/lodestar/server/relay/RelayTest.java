package io.lodestar.server.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.DiscardingConnection;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Caller;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RelayTest {
  private static final Address MEMBER = new Address("member", 7400);

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final RecordingConnection inbound = new RecordingConnection();
  private final RecordingConnection outbound = new RecordingConnection();
  private final Relay relay =
      new Relay(createNetwork(outbound), loop, inbound, () -> List.of(MEMBER));

  @Test
  void forwardsBothWaysAndPausesTheSenderOfCongestedConnection() {
    openRelay(MEMBER);
    relay.onFrame(inbound, new byte[] {FrameType.PING});
    inbound.isWritable = false;
    relay.onFrame(outbound, new byte[] {FrameType.PONG});

    assertThat(outbound.frames).containsExactly(new byte[] {FrameType.PING});
    assertThat(inbound.frames).containsExactly(new byte[] {FrameType.PONG});
    assertThat(outbound.isReading).isFalse();
    relay.onWritable(inbound);
    assertThat(outbound.isReading).isTrue();
    relay.onClose(outbound, null);
    assertThat(inbound.isClosed).isTrue();
  }

  @Test
  void refusesCallerThatIsNoNode() {
    inbound.caller = new Caller("reader", List.of());

    assertThatThrownBy(() -> openRelay(MEMBER)).hasMessage("only a node may use a relay");
  }

  @Test
  void refusesTargetThatIsNoMember() {
    assertThatThrownBy(() -> openRelay(new Address("other", 1)))
        .hasMessage("target=other:1 is no member");
  }

  private void openRelay(Address target) {
    var client = new RecordingConnection();
    var _ = Relay.connectThrough(createNetwork(client), loop, MEMBER, target, 0, relay);
    relay.onFrame(inbound, client.frames.getFirst());
  }

  private static Network createNetwork(RecordingConnection connection) {
    return Reflection.newProxy(Network.class, (_, _, _) -> connection);
  }

  private static final class RecordingConnection extends DiscardingConnection {
    final List<byte[]> frames = new ArrayList<>();
    Caller caller = Caller.UNRESTRICTED;
    boolean isWritable = true;
    boolean isReading = true;
    boolean isClosed;

    @Override
    public void send(byte[] frame, int offset, int length) {
      frames.add(Arrays.copyOfRange(frame, offset, offset + length));
    }

    @Override
    public Caller getCaller() {
      return caller;
    }

    @Override
    public boolean isWritable() {
      return isWritable;
    }

    @Override
    public void setReading(boolean reading) {
      isReading = reading;
    }

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
