package io.lodestar.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.version.Release;
import io.lodestar.server.controller.ControllerRpcs.FullReport;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import io.lodestar.server.placement.BucketLoad;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of two nodes that report leading a bucket counts as its leader. */
class NodeTrackerTest {
  private static final long GROUP_ID = GroupIds.of(1, 0);

  private final ClusterMetadata metadata = MetadataHistory.generateVersions(1, 2).getLast();
  private final NodeTracker tracker =
      new NodeTracker(new ManualEventLoop(new SplittableRandom(1)), metadata);

  NodeTrackerTest() {
    reportLeadership(1, 5, List.of());
  }

  @Test
  void reportOfLowerTermIsIgnored() {
    reportLeadership(2, 2, List.of());

    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 6})
  void remainingClaimCountsAfterOtherNodeWithdrawsItsOwn(long term) {
    reportLeadership(2, term, List.of());
    reportNode(2, /* diskUnproven= */ false, List.of());

    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(1);
  }

  @Test
  void ignoredClaimCountsAfterHigherTermIsWithdrawn() {
    reportLeadership(2, 2, List.of());
    reportNode(1, /* diskUnproven= */ false, List.of());

    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(2);
    assertThat(tracker.findLeaderReport(GROUP_ID).term()).isEqualTo(2);
  }

  @Test
  void withdrawnClaimDoesNotReturn() {
    reportLeadership(2, 6, List.of());
    reportNode(1, /* diskUnproven= */ false, List.of());
    reportNode(2, /* diskUnproven= */ true, List.of());

    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(NodeInfo.NO_NODE);
  }

  @Test
  void survivorInLowerTermReplacesNodeThatItReportsAsLost() {
    reportLeadership(2, 2, List.of(1));

    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(2);
  }

  @Test
  void survivorInLowerTermReplacesNodeThatIsRecordedAsLost() {
    var editor = new MetadataEditor(metadata);
    editor.putNode(metadata.getMember(1).info(), NodeState.LOST);
    tracker.updateMetadata(editor.build());

    reportLeadership(2, 2, List.of());

    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(2);
  }

  @Test
  void formerLeaderHasGracePeriodOnlyWithQuorumOfLiveProvenDisks() {
    var leader =
        new LeaderReport(
            GROUP_ID,
            5,
            List.of(1, 2, 3),
            List.of(1, 2, 3),
            1,
            ControllerRpcs.DropPhase.NONE,
            BucketLoad.UNKNOWN,
            /* serving= */ true);
    reportNode(1, /* diskUnproven= */ false, List.of(leader));
    reportNode(1, /* diskUnproven= */ false, List.of());
    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(NodeInfo.NO_NODE);

    reportNode(2, /* diskUnproven= */ true, List.of());
    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(NodeInfo.NO_NODE);

    reportNode(2, /* diskUnproven= */ false, List.of());
    assertThat(tracker.getLeader(GROUP_ID)).isEqualTo(1);
  }

  private void reportNode(int nodeId, boolean diskUnproven, List<LeaderReport> leaders) {
    NodeInfo node = metadata.getMember(nodeId).info();
    var report =
        new NodeReport(
            node,
            /* processId= */ 1,
            metadata.version(),
            0,
            0,
            0,
            0,
            diskUnproven,
            List.of(),
            List.of(),
            List.of(),
            ServiceReport.HEALTHY,
            Release.CURRENT,
            Release.FIRST_VERSION);
    tracker.recordReport(new FullReport(report, leaders));
  }

  private void reportLeadership(int nodeId, long term, List<Integer> lostNodeIds) {
    NodeInfo node = metadata.getMember(nodeId).info();
    tracker.recordReport(
        new FullReport(
            new NodeReport(
                node,
                /* processId= */ 1,
                metadata.version(),
                0,
                0,
                0,
                0,
                false,
                lostNodeIds,
                List.of(),
                List.of(),
                ServiceReport.HEALTHY,
                Release.CURRENT,
                Release.FIRST_VERSION),
            List.of(
                new LeaderReport(
                    GROUP_ID,
                    term,
                    List.of(nodeId),
                    List.of(nodeId),
                    1,
                    ControllerRpcs.DropPhase.NONE,
                    BucketLoad.UNKNOWN,
                    /* serving= */ true))));
  }
}
