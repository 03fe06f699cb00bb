package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcHandler;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.core.stream.StreamRpcs.BucketOffsets;
import io.lodestar.core.stream.StreamRpcs.OffsetRequest;
import io.lodestar.core.stream.StreamRpcs.OffsetResponse;
import io.lodestar.core.stream.StreamRpcs.Outcome;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.transaction.CutOutcome;
import io.lodestar.server.concurrent.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Answers {@link StreamRpcs#FIND_OFFSETS} on a shard's loop. */
final class OffsetHandler implements RpcHandler<OffsetRequest, OffsetResponse> {
  private final LongFunction<@Nullable Changelog> changelogs;

  OffsetHandler(LongFunction<@Nullable Changelog> changelogs) {
    this.changelogs = changelogs;
  }

  @Override
  public CompletableFuture<OffsetResponse> handle(OffsetRequest request, RpcContext context) {
    checkArgument(
        request.buckets().size() <= Limits.MAX_BUCKET_COUNT,
        "%s buckets exceed the limit of %s",
        request.buckets().size(),
        Limits.MAX_BUCKET_COUNT);
    List<CompletableFuture<BucketOffsets>> answers = new ArrayList<>();
    Set<Integer> linkedTableIds = new TreeSet<>();
    for (int bucket : request.buckets()) {
      checkArgument(bucket >= 0, "bucket=%s is negative", bucket);
      var answer = new CompletableFuture<BucketOffsets>();
      answers.add(answer);
      Changelog changelog = changelogs.apply(GroupIds.of(request.table().id(), bucket));
      if (changelog == null || !changelog.getTable().uuid().equals(request.table().uuid())) {
        answer.complete(
            new BucketOffsets(
                bucket,
                Outcome.UNKNOWN_BUCKET,
                NodeInfo.NO_NODE,
                0,
                0,
                0,
                0,
                0,
                0,
                TermLog.UNKNOWN,
                List.of(),
                StreamRpcs.NO_CUT_NUMBER,
                null));
      } else {
        // A writer verifies its epochs by the end offsets, which its results reveal anyway.
        String name = changelog.getTable().name();
        if (request.kind() != StreamRpcs.OffsetKind.END
            || !context.caller().hasPermission(Permission.WRITE, name)) {
          context.checkPermission(Permission.READ, name);
        }
        if (request.kind() == StreamRpcs.OffsetKind.CUT) {
          // A transaction in the cut may be the first with its table.
          answers.set(
              answers.size() - 1,
              answer.whenComplete((_, _) -> linkedTableIds.addAll(changelog.getLinkedTableIds())));
        }
        findOffset(changelog, request, answer);
      }
    }
    return Futures.collectAll(answers)
        .thenApply(buckets -> new OffsetResponse(buckets, linkedTableIds));
  }

  private static void findOffset(
      Changelog changelog, OffsetRequest request, CompletableFuture<BucketOffsets> answer) {
    Long termOffset = request.termOffsets().get(changelog.getBucket());
    LongConsumer reply =
        offset ->
            answer.complete(
                termOffset != null && offset >= 0
                    ? describe(changelog, Outcome.FOUND, offset, termOffset, null)
                    : describeOffset(changelog, offset));
    if (changelog.isBlockedByHistory()) {
      reply.accept(Changelog.NOT_LEADER);
      return;
    }
    long timestampMicros = request.timestampMicros();
    switch (request.kind()) {
      case END -> changelog.confirmEndOffset(reply);
      case CUT -> recordCut(changelog, timestampMicros, answer);
      case AT_TIME ->
          changelog.confirmEndOffset(
              endOffset -> {
                if (endOffset == Changelog.NOT_LEADER) {
                  reply.accept(endOffset);
                } else if (changelog.readTime().isInFuture(timestampMicros)) {
                  answer.complete(
                      describe(
                          changelog,
                          changelog.readTime().verified() ? Outcome.IN_FUTURE : Outcome.UNVERIFIED,
                          0));
                } else {
                  findOffsetAt(changelog, Math.max(Long.MIN_VALUE + 1, timestampMicros), answer);
                }
              });
      case AS_OF_TIME ->
          changelog.advanceTimestamp(
              timestampMicros,
              lastTimestampMicros -> {
                if (lastTimestampMicros == Changelog.NOT_LEADER) {
                  reply.accept(Changelog.NOT_LEADER);
                } else if (lastTimestampMicros == Changelog.UNVERIFIED) {
                  answer.complete(describe(changelog, Outcome.UNVERIFIED, 0));
                } else if (lastTimestampMicros <= timestampMicros) {
                  answer.complete(describe(changelog, Outcome.IN_FUTURE, 0));
                } else if (!refuseTime(changelog, timestampMicros, answer)) {
                  changelog.findOffset(timestampMicros + 1, reply);
                }
              });
    }
  }

  private static void recordCut(
      Changelog changelog, long cutNumber, CompletableFuture<BucketOffsets> answer) {
    changelog.recordCut(
        cutNumber,
        outcome ->
            answer.complete(
                switch (outcome) {
                  case CutOutcome.Recorded(long offset) ->
                      describe(changelog, Outcome.FOUND, offset);
                  case CutOutcome.Blocked(String blocker) ->
                      describe(changelog, Outcome.CUT_BLOCKED, 0, 0, blocker);
                  case CutOutcome.Invalid _ -> describe(changelog, Outcome.CUT_INVALID, 0);
                  case CutOutcome.NotLeader _ -> describe(changelog, Outcome.NOT_LEADER, 0);
                }));
  }

  private static void findOffsetAt(
      Changelog changelog, long timestampMicros, CompletableFuture<BucketOffsets> answer) {
    LongConsumer search =
        lastTimestampMicros -> {
          if (lastTimestampMicros == Changelog.NOT_LEADER) {
            answer.complete(describe(changelog, Outcome.NOT_LEADER, 0));
          } else if (lastTimestampMicros == Changelog.UNVERIFIED) {
            answer.complete(describe(changelog, Outcome.UNVERIFIED, 0));
          } else if (!refuseTime(changelog, timestampMicros, answer)) {
            changelog.findOffset(
                timestampMicros, offset -> answer.complete(describeOffset(changelog, offset)));
          }
        };
    // An entry in flight may have an earlier timestamp. An idle bucket needs no new entry.
    if (changelog.hasUnappliedEntries()) {
      changelog.advanceTimestamp(timestampMicros - 1, search);
    } else {
      search.accept(0);
    }
  }

  /** Completes {@code answer} and returns true, unless the timestamps resolve the time rightly. */
  private static boolean refuseTime(
      Changelog changelog, long timeMicros, CompletableFuture<BucketOffsets> answer) {
    if (!changelog.canResolveTimes()) {
      answer.complete(describe(changelog, Outcome.UNVERIFIED, 0));
    } else {
      changelog
          .getUnreliableTimes()
          .findRange(timeMicros)
          .map(range -> range.describeRefusal(changelog.getBucket(), timeMicros))
          .ifPresent(
              message ->
                  answer.completeExceptionally(
                      new RpcException(RpcError.FAILED_PRECONDITION, message)));
    }
    return answer.isDone();
  }

  private static BucketOffsets describeOffset(Changelog changelog, long offset) {
    if (offset >= 0) {
      return describe(changelog, Outcome.FOUND, offset);
    }
    return describe(
        changelog, offset == Changelog.NOT_LEADER ? Outcome.NOT_LEADER : Outcome.IN_HISTORY, 0);
  }

  private static BucketOffsets describe(Changelog changelog, Outcome outcome, long offset) {
    return describe(changelog, outcome, offset, offset, null);
  }

  private static int findTerm(Changelog changelog, long offset) {
    int term =
        offset > changelog.getEndOffset() ? TermLog.UNKNOWN : changelog.getTerms().findId(offset);
    return TermLog.isKnown(term) || offset > changelog.getTieredOffset() ? term : TermLog.PUBLISHED;
  }

  private static BucketOffsets describe(
      Changelog changelog,
      Outcome outcome,
      long offset,
      long termOffset,
      @Nullable String blocker) {
    return new BucketOffsets(
        changelog.getBucket(),
        outcome,
        changelog.getLeaderId(),
        changelog.getHotStartOffset(),
        changelog.getTieredOffset(),
        offset,
        changelog.getEpoch().number(),
        changelog.getEpoch().commonEndOffset(),
        changelog.getEpoch().lastReplacingNumber(),
        findTerm(changelog, termOffset),
        changelog.getUnreliableTimes().confirmRegression().ranges(),
        changelog.getCutNumber(),
        blocker);
  }
}
