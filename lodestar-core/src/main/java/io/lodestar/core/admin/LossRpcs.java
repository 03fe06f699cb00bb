package io.lodestar.core.admin;

import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.List;

/** The calls that declare nodes lost. Every node serves them, without the controller. */
public final class LossRpcs {
  public record PlanLoss(List<Integer> nodeIds) {}

  public record ApplyPlan(List<Integer> nodeIds, String planId) {}

  /** {@code pendingResetCount} buckets still wait for their reset, which needs the controller. */
  public record Outcome(int pendingResetCount) {}

  /** Changes nothing. Fails with {@code FAILED_PRECONDITION} if one of the nodes is running. */
  public static final RpcMethod<PlanLoss, LossPlan> PLAN_LOSS =
      RpcMethod.of("admin.planLoss", PlanLoss.class, LossPlan.class, Permission.ADMIN);

  /** Fails with {@code FAILED_PRECONDITION} if the plan would now decide otherwise. */
  public static final RpcMethod<ApplyPlan, Outcome> APPLY_PLAN =
      RpcMethod.of("admin.applyLossPlan", ApplyPlan.class, Outcome.class, Permission.ADMIN);

  private LossRpcs() {}
}
