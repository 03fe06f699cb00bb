package io.lodestar.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeProxiesTest {
  @Test
  void holdsOneDirectionOfIdentifiedNodeUntilHealed() throws IOException {
    // This process acts as node 2, and the listener node 1.
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var proxies = new NodeProxies(() -> Map.of(2, ProcessHandle.current().pid()))) {
      Address proxy = proxies.addProxy(1, new Address("127.0.0.1", listener.getLocalPort()));
      try (var initiator = new Socket(InetAddress.getLoopbackAddress(), proxy.port());
          Socket accepted = listener.accept()) {
        proxies.blockTraffic(NodeProxies.CLIENTS, 1);
        initiator.getOutputStream().write(1);
        assertThat(accepted.getInputStream().read()).isEqualTo(1);

        proxies.blockTraffic(2, 1);
        initiator.getOutputStream().write(2);
        accepted.getOutputStream().write(3);
        assertThat(initiator.getInputStream().read()).isEqualTo(3);
        accepted.setSoTimeout(300);
        assertThatThrownBy(accepted.getInputStream()::read)
            .isInstanceOf(SocketTimeoutException.class);

        proxies.reconnectNode(2);
        accepted.setSoTimeout(0);
        assertThat(accepted.getInputStream().read()).isEqualTo(2);
      }
    }
  }
}
