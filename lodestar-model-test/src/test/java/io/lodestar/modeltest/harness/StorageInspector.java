package io.lodestar.modeltest.harness;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.lodestar.client.internal.stream.BucketStatus;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.history.cut.CutLog;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.launcher.Polling;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Reports where a table's changes are stored. */
public record StorageInspector(RandomTable table) {

  /** Checks that the changes below {@code offsets} are only cold, and the others only hot. */
  public void assertColdBoundary(Map<Integer, Long> offsets) {
    assertThat(fetchOffsets(BucketStatus::tieredOffset)).as("tiered offsets").isEqualTo(offsets);
    assertThat(fetchOffsets(BucketStatus::hotStartOffset))
        .as("hot start offsets")
        .isEqualTo(offsets);
  }

  /** Waits until the leaders' hot logs start at {@code offsets}, and the newest cut ends there. */
  public void waitUntilColdBelow(Map<Integer, Long> offsets) {
    Polling.waitUntil(
        "the hot logs start at " + offsets,
        ModelCluster.TIMEOUT,
        () -> fetchOffsets(BucketStatus::hotStartOffset).equals(offsets));
    Polling.waitUntil(
        "the newest cut ends at " + offsets, ModelCluster.TIMEOUT, this::isCutCurrent);
  }

  public void assertNotCompacted() {
    Head head = readHead();
    assertThat(head.segments()).isNotEmpty().noneMatch(Segment::compacted);
    assertThat(head.baseSummaries()).allMatch(base -> base.endOffset() == 0);
  }

  /** Waits until all changes have left the hot logs, are compacted, and are below a base. */
  public void waitUntilCompacted() {
    Map<Integer, Long> endOffsets = table.model().getEndOffsets();
    waitUntilColdBelow(endOffsets);
    Polling.waitUntil(
        "all changes are compacted and below a base",
        ModelCluster.TIMEOUT,
        () -> {
          Head head = readHead();
          return head.segments().stream().allMatch(Segment::compacted)
              && endOffsets.equals(
                  Maps.toMap(
                      endOffsets.keySet(), bucket -> head.baseSummaries().get(bucket).endOffset()));
        });
  }

  public void waitUntilAllExpired() {
    Polling.waitUntil(
        "all changes have expired", ModelCluster.TIMEOUT, () -> readHead().segments().isEmpty());
  }

  private boolean isCutCurrent() {
    Head head = findHead();
    return head == null
        || head.cutLogId() == null
        || Arrays.equals(
            new CutLog(table.cluster().openHistories(), head.cutLogId())
                .readLatestCut()
                .findEndOffsets(head),
            head.tiered().offsets());
  }

  private Head readHead() {
    return requireNonNull(findHead());
  }

  private Head findHead() {
    return table
        .cluster()
        .openHistories()
        .getTable(table.getHandle(ClientRole.ADMIN).getInfo().uuid())
        .findLatestHead();
  }

  private Map<Integer, Long> fetchOffsets(ToLongFunction<BucketStatus> getOffset) {
    Map<Integer, BucketStatus> statuses =
        new OffsetFinder(getContext(table.getHandle(ClientRole.ADMIN)))
            .findStatuses(table.model().getSchema().listBuckets(), ModelCluster.TIMEOUT)
            .join();
    return new TreeMap<>(Maps.transformValues(statuses, getOffset::applyAsLong));
  }
}
