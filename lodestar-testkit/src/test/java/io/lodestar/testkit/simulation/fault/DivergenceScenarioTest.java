package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose log differs from the others' without any damage that its WAL could detect. */
class DivergenceScenarioTest {
  private static final long STOCK = 0x1122334455667788L;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replicaWithAnAlteredEntryStopsServingUntilItIsReplaced(long seed) {
    var scenario = new Scenario(seed);
    SimulatedNode leader = scenario.awaitLeader();
    SimulatedNode altered = scenario.listFollowers().getFirst();
    scenario.network.setFrameFilter(
        (_, targetHost, frame) ->
            targetHost.equals(altered.getHostName()) ? alterStock(frame) : frame);
    scenario.await(scenario.client.write(Scenario.setStock(Scenario.KEY, STOCK)));
    scenario.runMillis(500);
    scenario.network.setFrameFilter(SimulatedNetwork.FrameFilter.NONE);
    assertThat(scenario.cluster.getNodes())
        .filteredOn(node -> !findBucket(scenario, node).isReady())
        .containsExactly(altered);

    scenario.getReplica(leader).transferLeadership(altered.getId());
    scenario.runMillis(500);
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(STOCK);
    leader.kill();
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(STOCK);

    leader.start();
    scenario.runMillis(3000);
    altered.kill();
    altered.replaceDisk(new MemoryDisk());
    scenario.verify();
  }

  private static Bucket findBucket(Scenario scenario, SimulatedNode node) {
    return node.listBuckets().stream()
        .filter(bucket -> bucket.getGroupId() == scenario.groupId)
        .findFirst()
        .orElseThrow();
  }

  private static byte[] alterStock(byte[] frame) {
    byte[] copy = frame.clone();
    for (int offset = 0; offset + Long.BYTES <= copy.length; offset++) {
      if (Bytes.getLong(copy, offset) == STOCK) {
        Bytes.putLong(copy, offset, STOCK + 1);
      }
    }
    return copy;
  }
}
