package io.lodestar.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

/** Interrupts blocking calls to a server that never responds. */
class InterruptTest {
  @Test
  void interruptedMutationHasUnknownOutcome() throws IOException {
    try (var server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        Lodestar client =
            Lodestar.connectToCluster(ClientConfig.of("localhost:" + server.getLocalPort()))) {
      Admin admin = client.getAdmin();
      assertThat(interruptCall(() -> admin.restoreTable("copy", "source", null, 0)))
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      assertThat(interruptCall(() -> admin.dropTable("source")))
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
      assertThat(interruptCall(admin::listTables)).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  private static ErrorCode interruptCall(Executable call) {
    Thread.currentThread().interrupt();
    try {
      return assertThrows(LodestarException.class, call).getCode();
    } finally {
      Thread.interrupted();
    }
  }
}
