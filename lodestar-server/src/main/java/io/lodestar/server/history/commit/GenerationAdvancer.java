package io.lodestar.server.history.commit;

import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.store.GenerationVoter;
import io.lodestar.server.history.store.StoreRequirements;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the {@link StoreGeneration} on the controller's leader, which makes all copies of the
 * blob store outdated.
 *
 * <p>Until then, a fresh copy equals the original. The other replicas of the controller therefore
 * look for the new generation in their stores, and can outvote the leader. One that cannot use its
 * store abstains, because history must continue while a single node reaches the store, unless it
 * has another location than the leader.
 */
public final class GenerationAdvancer {

  private static final Logger LOG = LoggerFactory.getLogger(GenerationAdvancer.class);
  private static final long VOTE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LeaderContext context;
  private final BlobStore blobs;
  private CompletableFuture<Empty> running = CompletableFuture.completedFuture(Empty.INSTANCE);
  private @Nullable CompletableFuture<Empty> queued;
  private boolean isOutvoted;

  GenerationAdvancer(LeaderContext context, BlobStore blobs) {
    this.context = context;
    this.blobs = blobs;
  }

  /**
   * Completes once a generation that was written after this call is committed. Concurrent callers
   * share one.
   */
  public CompletableFuture<Empty> advanceGeneration() {
    if (queued != null) {
      return queued;
    }
    var result = new CompletableFuture<Empty>();
    queued = result;
    running.whenCompleteAsync(
        (_, _) -> {
          queued = null;
          running = result;
          commitSuccessor()
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      result.complete(Empty.INSTANCE);
                    } else {
                      result.completeExceptionally(failure);
                    }
                  });
        },
        context.getLoop());
    return result;
  }

  /**
   * Like {@link #advanceGeneration}, but tolerates a store that refuses writes, as a full one does.
   */
  public CompletableFuture<Empty> advanceIfWritable() {
    return advanceGeneration()
        .exceptionallyCompose(
            failure ->
                RpcException.from(failure).getError() == RpcError.INTERNAL
                    ? CompletableFuture.completedFuture(Empty.INSTANCE)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Fails if most of the controller's replicas still have another store than this node. */
  CompletableFuture<Empty> checkNotOutvoted() {
    return isOutvoted ? advanceGeneration() : CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> commitSuccessor() {
    long token = context.getLoop().getRandom().nextLong();
    return context
        .runBlocking(
            () -> {
              blobs.checkIdentity();
              return blobs.getGenerations().writeSuccessor(token);
            })
        .thenCompose(
            successor ->
                collectVotes(successor)
                    .thenCompose(
                        margin -> {
                          isOutvoted = margin < 0;
                          return margin > 0
                              ? checkFirstGeneration(successor)
                                  .thenCompose(_ -> proposeGeneration(successor))
                              : rejectGeneration(successor);
                        }));
  }

  /**
   * Completes with the votes for this node's store minus those against it, once the former are a
   * majority or all have answered.
   */
  private CompletableFuture<Integer> collectVotes(StoreGeneration successor) {
    var request =
        new GenerationVoter.VoteRequest(
            context.getState().findGeneration(), successor, blobs.getLocation(""));
    List<CompletableFuture<GenerationVoter.Vote>> votes =
        List.copyOf(
            context
                .callOtherReplicas(GenerationVoter.REQUEST_VOTE, request, VOTE_TIMEOUT_NANOS)
                .values());
    var result = new CompletableFuture<Integer>();
    Runnable countVotes =
        () -> {
          long pendingCount = votes.stream().filter(vote -> !vote.isDone()).count();
          int margin =
              1
                  + votes.stream()
                      .filter(vote -> vote.isDone() && !vote.isCompletedExceptionally())
                      .mapToInt(vote -> vote.join().hasSuccessor() ? 1 : -1)
                      .sum();
          if (pendingCount == 0 || margin > pendingCount) {
            result.complete(margin);
          }
        };
    votes.forEach(vote -> vote.whenComplete((_, _) -> countVotes.run()));
    countVotes.run();
    return result;
  }

  /**
   * Earlier releases wrote no generations, so only their commits tell the store from an outdated
   * copy. This follows the vote, which makes a leader that alone has such a copy hand over.
   */
  private CompletableFuture<Empty> checkFirstGeneration(StoreGeneration generation) {
    if (context.getState().findGeneration() != null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    var requirements =
        StoreRequirements.of(context.getController().getMetadata(), context.getState());
    if (requirements.commits().isEmpty()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    return context.runBlocking(
        () -> {
          try {
            requirements.checkNotOutdated(blobs);
          } catch (RuntimeException e) {
            blobs.getGenerations().deleteGeneration(generation);
            throw e;
          }
          return Empty.INSTANCE;
        });
  }

  private CompletableFuture<Empty> proposeGeneration(StoreGeneration generation) {
    context.getState().witnessGeneration(generation);
    return context
        .propose(new HistoryCommand.AdvanceGeneration(generation))
        .thenApply(
            done -> {
              context
                  .getService()
                  .getCommitExecutor()
                  .execute(() -> deleteOldGenerations(generation));
              return done;
            });
  }

  private void deleteOldGenerations(StoreGeneration committed) {
    try {
      blobs.getGenerations().deleteOldGenerations(committed);
    } catch (RuntimeException e) {
      LOG.debug("The generations before {} are left to the next deletion", committed, e);
    }
  }

  private CompletableFuture<Empty> rejectGeneration(StoreGeneration generation) {
    return context.runBlocking(
        () -> {
          blobs.getGenerations().deleteGeneration(generation);
          throw new RpcException(
              RpcError.UNAVAILABLE,
              "other nodes of the controller have a different copy of the blob store than %s; all nodes must share one blob.location"
                  .formatted(blobs));
        });
  }
}
