package io.lodestar.server.history.repair;

import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.DamageListener;
import io.lodestar.server.context.NodeContext;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Reports unreadable files to the controller. A lost report is repeated by the next reader. */
public record DamageReporter(NodeContext node) implements DamageListener {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  @Override
  public void onUnreadableBases(UUID tableUuid, SortedMap<Integer, Long> endOffsets) {
    node.controller()
        .callLeader(
            BaseRepairer.REPORT_BASES,
            new BaseRepairer.Report(tableUuid, endOffsets),
            TIMEOUT_NANOS);
  }

  @Override
  public void onUnreadableChangelogFile(UUID tableUuid, String name) {
    node.controller()
        .callLeader(
            ChangelogRepairer.REPORT_FILE,
            new ChangelogRepairer.Report(tableUuid, name),
            TIMEOUT_NANOS);
  }

  @Override
  public void onMetadataFailure(UUID tableUuid, RuntimeException failure) {
    if (DamagedObjects.isDamage(failure)) {
      node.controller()
          .callLeader(
              MetadataRepairer.REPORT_METADATA,
              new MetadataRepairer.Report(tableUuid),
              TIMEOUT_NANOS);
    }
  }
}
