package io.lodestar.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.runtime.Network;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OutboundLinkTest {
  private static final int TIMEOUT_TICKS = ReplicationOptions.DEFAULT.raft().electionTicks();

  private boolean handshakePending = true;
  private int closeCount;

  @Test
  void timesReconnectedPeerFromEndOfTlsHandshake() {
    OutboundLink link = createLink();
    link.connectIfDisconnected();

    // A pending handshake must not delay the detection of a failure.
    runTicks(link, TIMEOUT_TICKS + 1);
    assertThat(link.isReachable()).isFalse();
    assertThat(closeCount).isEqualTo(2);

    runTicks(link, 5 * TIMEOUT_TICKS);
    handshakePending = false;
    runTicks(link, TIMEOUT_TICKS);
    assertThat(link.isReachable()).isFalse();
    assertThat(closeCount).isEqualTo(2);

    link.tick();
    assertThat(closeCount).isEqualTo(4);
  }

  private OutboundLink createLink() {
    Connection connection =
        createStub(
            Connection.class,
            methodName -> {
              closeCount += methodName.equals("close") ? 1 : 0;
              return methodName.equals("isTlsHandshakePending") ? handshakePending : null;
            });
    var peer = new NodeInfo(2, new Address("peer", 7400), "", 1);
    var self = new NodeInfo(1, new Address("self", 7400), "", 1);
    var peers =
        new Peers(
            createStub(Network.class, _ -> connection),
            new ManualEventLoop(new SplittableRandom(1)),
            new ShardIdentity(new UUID(1, 1), self, 0),
            _ -> peer,
            ReplicationOptions.DEFAULT,
            createStub(PeerListener.class, _ -> null));
    return new OutboundLink(peers, ReplicationOptions.DEFAULT.raft(), peer, 0);
  }

  /** A method returns its type's default value if {@code getResult} returns null for its name. */
  private static <T> T createStub(Class<T> type, Function<String, Object> getResult) {
    return Reflection.newProxy(
        type,
        (_, method, _) -> {
          Object result = getResult.apply(method.getName());
          return result == null ? Defaults.defaultValue(method.getReturnType()) : result;
        });
  }

  private static void runTicks(OutboundLink link, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      link.tick();
    }
  }
}
