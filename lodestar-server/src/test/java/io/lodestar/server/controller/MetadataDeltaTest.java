package io.lodestar.server.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MetadataDelta;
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
  void nodeKeepsItsOwnPlacementThroughPromotionsAndDemotions() {
    for (int nodeId = 1; nodeId <= 8; nodeId++) {
      var deltas = new DeltaCache();
      ClusterMetadata view = versions.getFirst();
      long knownVersion = view.version();
      for (int index = 1; index < versions.size(); index += 1 + random.nextInt(5)) {
        ClusterMetadata expected = versions.get(index);
        byte[] delta = deltas.getDelta(expected, knownVersion, nodeId);
        // The next delta may have been requested before this one was applied.
        knownVersion = random.nextBoolean() ? view.version() : expected.version();
        view = delta == null ? view : view.applyDelta(MetadataCodec.decode(delta));

        verifyView(view, expected, nodeId);
        assertThat(ClusterMetadata.fromDelta(MetadataCodec.decode(MetadataCodec.encode(view, 0))))
            .isEqualTo(view);
      }
    }
  }

  @Test
  void partialViewIsNoSourceOfDeltas() {
    ClusterMetadata view =
        ClusterMetadata.fromDelta(versions.getLast().createPartialDelta(0, _ -> List.of(0)));

    assertThat(new DeltaCache().getDelta(view, 0, 1)).isNull();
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

  private static void verifyView(ClusterMetadata view, ClusterMetadata expected, int nodeId) {
    if (!expected.isNodePartial(nodeId)) {
      assertThat(view).isEqualTo(expected);
    }
    assertThat(view.nodes()).isEqualTo(expected.nodes());
    assertThat(view.listLiveTables()).isEqualTo(expected.listLiveTables());
    expected.forEachBucket(
        (groupId, placement) -> {
          if (placement.isHostedBy(nodeId) || view.findPlacement(groupId) != null) {
            assertThat(view.findPlacement(groupId)).isEqualTo(placement);
          }
        });
  }
}
