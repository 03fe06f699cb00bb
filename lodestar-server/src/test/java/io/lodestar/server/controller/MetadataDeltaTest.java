package io.lodestar.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MetadataDelta;
import io.lodestar.core.admin.TableRouting;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MetadataDeltaTest {
  private final List<ClusterMetadata> versions = MetadataHistory.generateVersions(1, 200);
  private final Random random = new Random(2);

  @Test
  void deltaLeadsFromAnyLaterBaseToItsVersion() {
    for (int trial = 0; trial < 300; trial++) {
      int[] indexes = random.ints(3, 0, versions.size()).sorted().toArray();
      ClusterMetadata target = versions.get(indexes[2]);
      MetadataDelta delta =
          MetadataCodec.decode(MetadataCodec.encode(target, versions.get(indexes[0]).version()));

      assertThat(versions.get(indexes[1]).applyDelta(delta)).isEqualTo(target);
    }
  }

  @Test
  void routingDeltaGivesCurrentReplicasAndTheirNodes() {
    List<ClusterMetadata> withTable =
        versions.stream().filter(version -> version.findTable("orders") != null).toList();
    TableRouting routing = createRouting(withTable.getFirst(), 0);
    for (int index = 0; index < withTable.size(); index += 1 + random.nextInt(5)) {
      routing = routing.applyDelta(createRouting(withTable.get(index), routing.version()));
      // The answer of a node with older metadata changes nothing.
      routing =
          routing.applyDelta(
              createRouting(withTable.get(random.nextInt(index + 1)), routing.version()));

      TableRouting expected = createRouting(withTable.get(index), 0);
      assertThat(routing.table()).isEqualTo(expected.table());
      assertThat(routing.replicas()).isEqualTo(expected.replicas());
      assertThat(routing.nodes()).containsAllEntriesOf(expected.nodes());
    }
  }

  @Test
  void skippedVersionsReplaceWhatLostControllerHadPublished() {
    ClusterMetadata recovered = MetadataEditor.skipVersions(versions.get(100));
    ClusterMetadata ahead = versions.get(150);

    ClusterMetadata updated = ahead.applyDelta(recovered.createDelta(ahead.version()));

    assertThat(updated.tables()).isEqualTo(recovered.tables());
    assertThat(updated.lastTableId()).isGreaterThan(ahead.lastTableId());
  }

  @Test
  void refusesDeltaOfAnotherCluster() {
    MetadataDelta foreign = MetadataHistory.generateVersions(9, 5).getLast().createDelta(0);

    assertThatThrownBy(() -> versions.getFirst().applyDelta(foreign))
        .hasMessageContaining("cannot be applied to cluster");
  }

  private static TableRouting createRouting(ClusterMetadata metadata, long knownVersion) {
    return TableRouting.create(metadata, metadata.getTable("orders"), knownVersion);
  }
}
