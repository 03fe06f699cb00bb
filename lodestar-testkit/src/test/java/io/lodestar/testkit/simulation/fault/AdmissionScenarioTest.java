package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.security.Caller;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionScenarioTest {
  private static final int CLIENT_COUNT = 40;
  private static final int WRITES_PER_CLIENT = 20;
  private static final int ROW_BYTES = 50_000;

  private record Transmission(String nodeHost, long sessionId, long sequence) {}

  private final Set<Transmission> transmissions = new HashSet<>();
  private int repeatedCount;

  /** The clients have 40 MB for one bucket, whose leader has 12 MiB for all writes. */
  @Test
  void overloadWaitsAtTheClientsAndSendsNoWriteTwice() {
    var scenario = new Scenario(11, 3, Map.of("wal.segment-size", "4MiB"));
    scenario.stopLoad();
    scenario.runMillis(1000);
    scenario.network.setFrameFilter(this::recordTransmissions);
    scenario.cluster.getNodes().forEach(node -> node.getHost().setIoLatency(Duration.ofMillis(30)));

    List<CompletableFuture<WriteRecord>> writes = new ArrayList<>();
    String note = "x".repeat(ROW_BYTES);
    for (int clientIndex = 0; clientIndex < CLIENT_COUNT; clientIndex++) {
      RecordingClient client = scenario.workload.addClient(Duration.ofSeconds(60));
      var key = new ItemKey(Scenario.KEY.shop(), 1 + clientIndex);
      for (int stock = 0; stock < WRITES_PER_CLIENT; stock++) {
        writes.add(client.write(new Operation(Kind.UPSERT, key, stock, note)));
      }
    }
    long maxRequestBytes = 0;
    while (!writes.stream().allMatch(CompletableFuture::isDone)) {
      scenario.runMillis(5);
      maxRequestBytes = Math.max(maxRequestBytes, scenario.cluster.countRequestBytes());
    }

    assertThat(writes).allMatch(write -> write.join().outcome() == WriteRecord.Outcome.APPLIED);
    assertThat(transmissions).hasSizeGreaterThanOrEqualTo(writes.size());
    assertThat(repeatedCount).isZero();
    assertThat(maxRequestBytes).as("bytes of the full bucket").isBetween(3L << 20, 11L << 20);
    scenario.verify();
  }

  private byte[] recordTransmissions(String sourceHost, String targetHost, byte[] frame) {
    var input = new ByteReader(frame, 1, frame.length - 1);
    while (frame[0] == FrameType.WRITE && input.hasRemaining()) {
      WriteRequestBatch batch = WriteRequestBatch.read(input, Caller.UNRESTRICTED, 0);
      for (long sequence = batch.firstSequence(); sequence < batch.getEndSequence(); sequence++) {
        boolean isFirst =
            transmissions.add(new Transmission(targetHost, batch.sessionId(), sequence));
        repeatedCount += isFirst ? 0 : 1;
      }
    }
    return frame;
  }
}
