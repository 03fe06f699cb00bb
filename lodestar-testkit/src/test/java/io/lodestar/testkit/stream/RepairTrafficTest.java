package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A follower is replaced, while the leader of a bucket with 250 kB/s of writes streams 2.5 MB/s to
 * 10 readers.
 */
class RepairTrafficTest {
  private static final long LOAD_BYTES_PER_SECOND = 3_050_000;

  private StreamLoad load;
  private SimulatedNode spare;

  @Test
  void newReplicaGetsNoTieredEntries() {
    startLoad(Map.of("tiering.interval", "2s"));
    long tieredOffset = load.findLeader().listBuckets().getFirst().getChangelog().getTieredOffset();
    assertThat(tieredOffset).isPositive();

    replaceFollower(10);

    assertThat(load.findLeader().findReplica(load.getGroupId()).orElseThrow().getLogStartIndex())
        .isZero();
    assertThat(spare.listBuckets().getFirst().getChangelog().getHotStartOffset())
        .isGreaterThanOrEqualTo(tieredOffset);
  }

  @Test
  void untieredEntriesTakeOnlyTheSpareBandwidth() {
    startLoad(Map.of());
    setLinkRate(100 * LOAD_BYTES_PER_SECOND / 72);
    load.runSeconds(5);

    // The spare 1.2 MB/s need 6 s for the log.
    StreamLoad.Latencies during = replaceFollower(12);

    // A write crosses the link twice, and the smallest window takes 12 ms.
    assertThat(during.writeMillis()).isLessThanOrEqualTo(50);
    assertThat(during.deliveryMillis()).isLessThan(100);
  }

  @Test
  void repairFinishesOnALinkThatReadersSaturate() {
    startLoad(Map.of());
    setLinkRate(100 * LOAD_BYTES_PER_SECOND / 120);

    assertThat(replaceFollower(60).writeMillis()).isLessThan(200);
  }

  @Test
  void indexCopyFinishesOnALinkThatReadersSaturate() {
    startLoad(Map.of("tiering.interval", "2s", "index.peer-copy-rows", "1"));
    setLinkRate(100 * LOAD_BYTES_PER_SECOND / 120);

    assertThat(replaceFollower(60).writeMillis()).isLessThan(200);
  }

  private void startLoad(Map<String, String> overrides) {
    var settings = new HashMap<>(overrides);
    settings.put("repair.delay", "2s");
    settings.put("index.memory", "64MiB");
    load = new StreamLoad(Long.getLong("seed", 1), 4, settings, 1, 10, 1, 2500);
    load.runSeconds(20);
    spare =
        load.cluster.getNodes().stream()
            .filter(node -> node.listBuckets().isEmpty())
            .findAny()
            .orElseThrow();
  }

  private void setLinkRate(long bytesPerSecond) {
    load.cluster.getNodes().forEach(node -> node.getHost().setLinkRate(bytesPerSecond));
    load.runSeconds(2);
  }

  /** Returns the latencies of {@code seconds}, after which the repair must have finished. */
  @CanIgnoreReturnValue
  private StreamLoad.Latencies replaceFollower(int seconds) {
    load.cluster.listVoters(load.getGroupId()).stream()
        .filter(node -> !node.equals(load.findLeader()))
        .findFirst()
        .orElseThrow()
        .kill();
    StreamLoad.Latencies latencies = load.runSeconds(seconds);
    assertThat(load.cluster.listVoters(load.getGroupId())).contains(spare);
    assertThat(spare.hasIndex(load.getGroupId())).isTrue();
    return latencies;
  }
}
