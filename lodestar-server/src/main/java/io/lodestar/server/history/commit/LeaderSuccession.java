package io.lodestar.server.history.commit;

import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.store.StoreMonitor.CurrentGeneration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets a deposed leader finish the commits that it has begun. Only two steps need the controller's
 * log, and each takes whichever node leads by then a single round of requests. So history advances
 * even if no term lasts as long as a commit.
 */
public final class LeaderSuccession {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** {@code recoveryCount} is that of the forced recoveries before the commit began. */
  public record FinishedCommit(HistoryCommand.PublishFiles command, long recoveryCount) {}

  /** See {@link GenerationAdvancer#advanceGeneration}. */
  public static final RpcMethod<Empty, CurrentGeneration> ADVANCE_GENERATION =
      RpcMethod.of(
          "history.advanceGeneration", Empty.class, CurrentGeneration.class, Permission.NODE);

  public static final RpcMethod<FinishedCommit, Empty> PUBLISH_COMMIT =
      RpcMethod.of("history.publishCommit", FinishedCommit.class, Empty.class, Permission.NODE);

  private final LeaderContext context;
  private final long recoveryCount;

  LeaderSuccession(LeaderContext context) {
    this.context = context;
    recoveryCount = countRecoveries();
  }

  /** Returns whether no forced recovery has happened since this term began. */
  boolean isInSameRecovery() {
    return countRecoveries() == recoveryCount;
  }

  /** Like {@link GenerationAdvancer#advanceGeneration}, also after the term has ended. */
  CompletableFuture<Empty> advanceGeneration() {
    return context.isClosed()
        ? callSuccessor(ADVANCE_GENERATION, Empty.INSTANCE, MAX_ATTEMPT_COUNT)
            .thenApply(
                current -> {
                  context.getService().requireGeneration(current.generation());
                  return Empty.INSTANCE;
                })
        : context
            .getGenerations()
            .advanceGeneration()
            .exceptionallyCompose(
                failure ->
                    context.isClosed()
                        ? advanceGeneration()
                        : CompletableFuture.failedFuture(failure));
  }

  /** The successor also writes the marker. A repetition of the command is refused. */
  CompletableFuture<Empty> handOverCommit(HistoryCommand.PublishFiles command) {
    return callSuccessor(
        PUBLISH_COMMIT, new FinishedCommit(command, recoveryCount), MAX_ATTEMPT_COUNT);
  }

  /** Serves {@link #PUBLISH_COMMIT}. A lost majority may have published another such commit. */
  CompletableFuture<Empty> publishCommit(FinishedCommit commit) {
    if (commit.recoveryCount() != recoveryCount) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION, "the commit began before a forced recovery");
    }
    return context.propose(commit.command());
  }

  private <Q, R> CompletableFuture<R> callSuccessor(
      RpcMethod<Q, R> method, Q request, int attemptCount) {
    return context
        .getService()
        .getNode()
        .controller()
        .callLeader(method, request, CALL_TIMEOUT_NANOS)
        .exceptionallyCompose(
            failure ->
                attemptCount > 1 && RpcException.from(failure).getError().isRetriable()
                    ? callSuccessor(method, request, attemptCount - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private long countRecoveries() {
    return MetadataVersions.countRecoveries(context.getController().getMetadata().version());
  }
}
