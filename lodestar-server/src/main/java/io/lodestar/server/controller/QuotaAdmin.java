package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.Quota;
import io.lodestar.core.admin.QuotaRpcs.QuotaList;
import io.lodestar.core.admin.QuotaRpcs.QuotaStatus;
import io.lodestar.core.admin.QuotaRpcs.RemoveQuota;
import io.lodestar.core.admin.QuotaRpcs.SetQuota;
import io.lodestar.core.admin.QuotaRpcs.Shares;
import io.lodestar.core.admin.QuotaRpcs.Usage;
import io.lodestar.core.admin.QuotaRpcs.UsageReport;
import io.lodestar.core.admin.RevocationRpcs.Propagation;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.server.quota.ShareAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sets quotas, and divides them among the nodes, on the controller's leader. */
final class QuotaAdmin {
  /** Every change of the metadata carries all quotas, and every node reports on each. */
  private static final int MAX_QUOTA_COUNT = 200;

  private final EventLoop loop;
  private final Leadership leadership;
  private @Nullable ShareAllocator allocator;

  QuotaAdmin(EventLoop loop, Leadership leadership) {
    this.loop = loop;
    this.leadership = leadership;
  }

  CompletableFuture<Propagation> setQuota(SetQuota request, Caller requester) {
    if (requester.equals(Caller.UNRESTRICTED)) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "a quota applies to a caller's name, which needs the setting security.credentials");
    }
    Quota quota = request.quota();
    return RevocationAdmin.editAndPropagate(
        leadership,
        request.requestId(),
        editor -> {
          checkArgument(
              editor.getBase().quotas().size() < MAX_QUOTA_COUNT
                  || indexQuotas(editor.getBase()).containsKey(quota.callerName()),
              "the cluster is at its limit of %s quotas",
              MAX_QUOTA_COUNT);
          editor.setQuota(quota.callerName(), quota);
        });
  }

  CompletableFuture<Propagation> removeQuota(RemoveQuota request) {
    return RevocationAdmin.editAndPropagate(
        leadership,
        request.requestId(),
        editor -> {
          if (!indexQuotas(editor.getBase()).containsKey(request.callerName())) {
            throw new RpcException(
                RpcError.NOT_FOUND, "caller '" + request.callerName() + "' has no quota");
          }
          editor.setQuota(request.callerName(), null);
        });
  }

  QuotaList listQuotas() {
    return new QuotaList(
        leadership.getMetadata().quotas().stream()
            .map(
                quota ->
                    new QuotaStatus(
                        quota,
                        sumRates(quota, RequestKind.WRITE),
                        sumRates(quota, RequestKind.LOOKUP)))
            .toList());
  }

  Shares computeShares(UsageReport report) {
    long nowNanos = loop.getNanoTime();
    if (allocator == null) {
      allocator = new ShareAllocator(nowNanos);
    }
    allocator.recordReport(report, nowNanos);
    ClusterMetadata metadata = leadership.getMetadata();
    Map<String, Quota> quotas = indexQuotas(metadata);
    List<Integer> nodeIds = metadata.getMembers().stream().map(node -> node.info().id()).toList();
    checkArgument(nodeIds.contains(report.nodeId()), "node %s is no member", report.nodeId());
    List<Double> fractions = new ArrayList<>();
    for (Usage usage : report.usages()) {
      Quota quota = quotas.get(usage.callerName());
      Long rate = quota == null ? null : quota.getRate(usage.kind());
      fractions.add(
          rate == null
              ? 1.0 / nodeIds.size()
              : allocator.computeFraction(usage, rate, report.nodeId(), nodeIds, nowNanos));
    }
    return new Shares(fractions);
  }

  private long sumRates(Quota quota, RequestKind kind) {
    return allocator == null
        ? 0
        : Math.round(allocator.sumRates(quota.callerName(), kind, loop.getNanoTime()));
  }

  private static Map<String, Quota> indexQuotas(ClusterMetadata metadata) {
    return Maps.uniqueIndex(metadata.quotas(), Quota::callerName);
  }
}
