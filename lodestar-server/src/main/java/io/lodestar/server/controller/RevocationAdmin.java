package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.Quota;
import io.lodestar.core.admin.RevocationRpcs.Propagation;
import io.lodestar.core.admin.RevocationRpcs.SetRevocation;
import io.lodestar.core.security.Caller;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Revokes callers, on the controller's leader. */
final class RevocationAdmin {
  /** Every change of the metadata carries all names. */
  private static final int MAX_REVOKED_COUNT = 1000;

  private RevocationAdmin() {}

  /** Completes once the live nodes refuse the caller, or have had the time to. */
  static CompletableFuture<Propagation> setRevocation(
      Leadership leadership, SetRevocation request, Caller requester) {
    String name = request.callerName();
    checkArgument(
        name != null && !name.isEmpty() && name.length() <= Quota.MAX_NAME_LENGTH,
        "callerName='%s' must have 1 to %s characters",
        name,
        Quota.MAX_NAME_LENGTH);
    checkArgument(
        !request.revoked() || !name.equals(requester.name()),
        "caller '%s' cannot revoke itself; use another administrator's credentials",
        name);
    return editAndPropagate(
        leadership,
        request.requestId(),
        editor -> {
          checkArgument(
              !request.revoked() || editor.getBase().revokedCallers().size() < MAX_REVOKED_COUNT,
              "the cluster is at its limit of %s revoked callers; undo those that have expired",
              MAX_REVOKED_COUNT);
          editor.setRevoked(name, request.revoked());
        });
  }

  /** Completes once the live nodes have applied {@code edit}, or have had the time to. */
  static CompletableFuture<Propagation> editAndPropagate(
      Leadership leadership, UUID requestId, Consumer<MetadataEditor> edit) {
    return leadership
        .editOnce(new AdminRequest(requestId), edit)
        .thenCompose(
            _ -> {
              ClusterMetadata metadata = leadership.getMetadata();
              return leadership
                  .waitForFirstReports()
                  .thenCompose(_ -> leadership.waitForPropagation())
                  .thenApply(_ -> describePropagation(leadership.getTracker(), metadata));
            });
  }

  private static Propagation describePropagation(NodeTracker tracker, ClusterMetadata metadata) {
    return new Propagation(
        metadata.getMembers().stream()
            .map(member -> member.info().id())
            .filter(
                nodeId -> {
                  ControllerRpcs.NodeReport report = tracker.findReport(nodeId);
                  return report == null || report.metadataVersion() < metadata.version();
                })
            .toList());
  }
}
