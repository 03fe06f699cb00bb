package io.lodestar.client;

import com.google.common.primitives.Longs;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.CutFinder;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.HistoryRpcs.RestoreTable;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts a restore, and repeats its request until the controller reports the table. */
final class RestoreCall {
  /** A live source with its end offsets in a cut, or the id of a published cut. */
  record SharedCut(
      @Nullable UUID tableUuid, long @Nullable [] endOffsets, @Nullable Long publishedId) {
    static final SharedCut NONE = new SharedCut(null, null, null);
  }

  static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The codes with which the controller's leader ends a restore. */
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.NOT_FOUND,
          ErrorCode.ALREADY_EXISTS,
          ErrorCode.FAILED_PRECONDITION);

  private final ClientContext context;
  private final long baseVersion;

  /** Whether the controller has begun the work, which goes on without this client. */
  private boolean started;

  /** Whether a poll may still be in flight. It would restart the restore on a later leader. */
  private boolean hasUnansweredPoll;

  RestoreCall(ClientContext context, long baseVersion) {
    this.baseVersion = baseVersion;
    this.context = context;
  }

  /** {@code sharedCut} is that of a restore of several tables. */
  CompletableFuture<TableInfo> start(
      String table, String source, RestoreOptions options, SharedCut sharedCut) {
    return pollRestore(
            id ->
                new RestoreTable(
                    id,
                    table,
                    sharedCut.tableUuid() == null ? source : sharedCut.tableUuid().toString(),
                    options.getMaxTimestampMicros(),
                    options.replicaCount(),
                    baseVersion,
                    options.tieredOnly(),
                    options.skipsOldHistory(),
                    sharedCut.endOffsets(),
                    options.ignoresTransactions(),
                    sharedCut.publishedId()))
        .exceptionally(
            failure -> {
              LodestarException cause = ClientContext.convertFailure(failure);
              throw cause.getCode() != ErrorCode.OUTCOME_UNKNOWN && mayStillComplete(cause)
                  ? new OutcomeUnknownException(
                      cause.getMessage() + "; the restore may still complete", cause)
                  : cause;
            });
  }

  private boolean mayStillComplete(LodestarException failure) {
    return hasUnansweredPoll
        || (started && (context.isClosed() || !REFUSAL_CODES.contains(failure.getCode())));
  }

  private CompletableFuture<TableInfo> pollRestore(Function<UUID, RestoreTable> newRequest) {
    var request = new CompletableFuture<RestoreTable>();
    return context
        .callMutation(
            HistoryRpcs.RESTORE_TABLE,
            id -> {
              request.complete(newRequest.apply(id));
              return request.join();
            },
            () -> hasUnansweredPoll = true)
        .thenComposeAsync(
            status -> {
              if (status.table() != null) {
                return CompletableFuture.completedFuture(status.table());
              }
              started |= status.liveSource() == null;
              CompletableFuture<RestoreTable> nextRequest =
                  status.liveSource() == null
                      ? delayRequest(request.join())
                      : addEndOffsets(request.join(), status.liveSource());
              return nextRequest.thenCompose(next -> pollRestore(id -> next));
            },
            context.getLoop());
  }

  private CompletableFuture<RestoreTable> delayRequest(RestoreTable request) {
    var delayed = new CompletableFuture<RestoreTable>();
    context.getLoop().schedule(POLL_INTERVAL_NANOS, () -> delayed.complete(request));
    return delayed;
  }

  private CompletableFuture<RestoreTable> addEndOffsets(RestoreTable request, TableInfo source) {
    return context
        .openTable(source.name(), source.uuid())
        .thenCompose(table -> findEndOffsets(table, source, request))
        .handle(
            (offsets, failure) -> {
              if (failure != null) {
                throw explainFailure(ClientContext.convertFailure(failure));
              }
              return request.withEndOffsets(source, Longs.toArray(offsets.getOffsets().values()));
            });
  }

  /** Resolves the position as a scan does, so the copy has the rows of that scan. */
  private static CompletableFuture<TablePosition> findEndOffsets(
      TableContext table, TableInfo source, RestoreTable request) {
    checkSource(table, source);
    long maxTimestamp = request.maxTimestampMicros();
    if (maxTimestamp == Long.MAX_VALUE && !request.ignoresTransactions()) {
      return CutFinder.findCut(List.of(table)).thenApply(positions -> positions.get(0));
    }
    List<Integer> buckets = IntStream.range(0, source.bucketCount()).boxed().toList();
    var finder = new OffsetFinder(table);
    return maxTimestamp == Long.MAX_VALUE
        ? finder.findEndOffsets(buckets)
        : finder.findOffsetsAsOf(buckets, maxTimestamp);
  }

  static void checkSource(TableContext table, TableInfo source) {
    if (!table.getInfo().uuid().equals(source.uuid())) {
      throw new LodestarException(
          ErrorCode.NOT_FOUND, "table " + source.uuid() + " was dropped during the restore");
    }
  }

  static LodestarException explainFailure(LodestarException failure) {
    return failure.getCode() == ErrorCode.UNAVAILABLE
        ? new LodestarException(
            ErrorCode.UNAVAILABLE,
            failure.getMessage()
                + "; to restore without the untiered changes, use --tiered-only or RestoreOptions.tieredOnly",
            failure)
        : failure;
  }
}
