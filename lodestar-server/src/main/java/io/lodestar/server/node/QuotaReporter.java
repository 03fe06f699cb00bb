package io.lodestar.server.node;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.QuotaRpcs;
import io.lodestar.core.admin.QuotaRpcs.Shares;
import io.lodestar.core.admin.QuotaRpcs.Usage;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.quota.ShareAllocator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** While there are quotas, exchanges the node's use of them for new shares. On the control loop. */
final class QuotaReporter {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NodeContext node;
  private int memberCount = 1;
  private long answerNanos;
  private boolean isReporting;

  QuotaReporter(NodeContext node) {
    this.node = node;
  }

  void updateMetadata(ClusterMetadata metadata) {
    long nowNanos = node.controlLoop().getNanoTime();
    memberCount = Math.max(1, metadata.getMembers().size());
    node.quotas().updateQuotas(metadata.quotas(), memberCount, nowNanos);
    if (!isReporting && !metadata.quotas().isEmpty()) {
      isReporting = true;
      answerNanos = nowNanos;
      node.controlLoop().schedule(INTERVAL_NANOS, this::reportUsages);
    }
  }

  private void reportUsages() {
    List<Usage> usages = node.quotas().sampleUsages(node.controlLoop().getNanoTime());
    isReporting = !usages.isEmpty();
    if (isReporting) {
      node.controller()
          .callLeader(
              QuotaRpcs.REPORT_USAGE,
              new QuotaRpcs.UsageReport(node.self().id(), usages),
              2 * INTERVAL_NANOS)
          .whenComplete(
              (shares, _) -> {
                node.controlLoop().schedule(INTERVAL_NANOS, this::reportUsages);
                applyShares(usages, shares);
              });
    }
  }

  /** Without a controller, equal shares are the only ones that add up to the quota. */
  private void applyShares(List<Usage> usages, @Nullable Shares shares) {
    long nowNanos = node.controlLoop().getNanoTime();
    if (shares != null) {
      answerNanos = nowNanos;
    } else if (nowNanos - answerNanos < ShareAllocator.REPORT_TIMEOUT_NANOS) {
      return;
    }
    for (int i = 0; i < usages.size(); i++) {
      double fraction = shares == null ? 1.0 / memberCount : shares.fractions().get(i);
      node.quotas().setShare(usages.get(i), fraction, nowNanos);
    }
  }
}
