package io.lodestar.core.admin;

import io.lodestar.core.admin.RevocationRpcs.Propagation;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.UUID;

/** The calls that change {@link ClusterMetadata#quotas}, and divide them among the nodes. */
public final class QuotaRpcs {
  public record SetQuota(UUID requestId, Quota quota) {}

  public record RemoveQuota(UUID requestId, String callerName) {}

  /** A quota, and the requests per second that all nodes have last admitted under its rates. */
  public record QuotaStatus(Quota quota, long writeRate, long lookupRate) {}

  public record QuotaList(List<QuotaStatus> quotas) {}

  /** The requests per second that one node has admitted, and those that it was allowed to. */
  public record Usage(String callerName, RequestKind kind, double rate, double share) {}

  public record UsageReport(int nodeId, List<Usage> usages) {}

  /** The node's part of each quota, from 0 to 1, in the order of its report. */
  public record Shares(List<Double> fractions) {}

  public static final RpcMethod<SetQuota, Propagation> SET_QUOTA =
      RpcMethod.of("admin.setQuota", SetQuota.class, Propagation.class, Permission.ADMIN);

  public static final RpcMethod<RemoveQuota, Propagation> REMOVE_QUOTA =
      RpcMethod.of("admin.removeQuota", RemoveQuota.class, Propagation.class, Permission.ADMIN);

  public static final RpcMethod<Empty, QuotaList> LIST_QUOTAS =
      RpcMethod.of("admin.listQuotas", Empty.class, QuotaList.class, Permission.ADMIN);

  public static final RpcMethod<UsageReport, Shares> REPORT_USAGE =
      RpcMethod.of("controller.reportUsage", UsageReport.class, Shares.class, Permission.NODE);

  private QuotaRpcs() {}
}
