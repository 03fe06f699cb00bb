package io.lodestar.client.stream;

import com.google.common.base.Strings;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.routing.ClientContext;
import io.lodestar.client.routing.TableContext;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that a table's readers have committed under their names. Committing after processing
 * gives at-least-once delivery across restarts; see {@link StreamStart.Committed}. Readers of
 * different buckets may share a name. A name belongs to the caller that first commits to it, and no
 * other may resume it or commit. Every call needs a controller majority.
 */
public final class NamedReaders {
  /**
   * One reader's progress in one bucket.
   *
   * @param endOffset null if the bucket's leader did not answer
   */
  public record BucketLag(int bucket, long committedOffset, @Nullable Long endOffset) {
    public @Nullable Long countLag() {
      return endOffset == null ? null : Math.max(0, endOffset - committedOffset);
    }
  }

  /**
   * One reader's progress in the buckets for which it has committed an offset.
   *
   * @param owner null if it was created without TLS, or by release 0.2.0
   */
  public record ReaderLag(
      String name,
      @Nullable String owner,
      Instant commitTime,
      TablePosition position,
      List<BucketLag> buckets) {
    /** Returns the changes after the committed offsets, or null if a leader did not answer. */
    public @Nullable Long countLag() {
      List<@Nullable Long> lags =
          buckets.stream().<@Nullable Long>map(BucketLag::countLag).toList();
      return lags.contains(null) ? null : lags.stream().mapToLong(Objects::requireNonNull).sum();
    }
  }

  private static final int MAX_CONFLICT_COUNT = 100;
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

  private final TableContext table;
  private final ClientContext client;
  private final TableReference reference;

  public NamedReaders(TableContext table) {
    this.table = table;
    client = table.getClient();
    reference = TableReference.of(table.getInfo());
  }

  /** Stores the next offsets, such as {@link ChangeStream#getPositions}. They may move backward. */
  public void commitOffsets(String name, Map<Integer, Long> offsets) {
    client.awaitMutation(() -> commitOffsetsAsync(name, offsets));
  }

  /** Concurrent commits of one bucket apply in any order. */
  public CompletableFuture<?> commitOffsetsAsync(String name, Map<Integer, Long> offsets) {
    return CompletableFuture.completedFuture(TablePosition.copyOf(offsets))
        .thenCompose(copy -> PositionVerifier.fillEpochs(table, copy))
        .thenCompose(
            position ->
                editReader(
                    ReaderRpcs.COMMIT,
                    version ->
                        new ReaderRpcs.Commit(
                            reference, name, position, position.getEpochs(), version),
                    0));
  }

  /** Returns a reader's committed offsets by bucket; none if the name is unknown. */
  public TablePosition findOffsets(String name) {
    return client.await(() -> findOffsetsAsync(name));
  }

  public CompletableFuture<TablePosition> findOffsetsAsync(String name) {
    return fetchOffsets(ReaderRpcs.LIST, name);
  }

  /** Like {@link #findOffsetsAsync}, but fails unless the caller may commit to the reader. */
  CompletableFuture<TablePosition> resumeReader(String name) {
    return fetchOffsets(ReaderRpcs.RESUME, name);
  }

  private CompletableFuture<TablePosition> fetchOffsets(
      RpcMethod<ReaderRpcs.Selection, ReaderRpcs.ReaderList> method, String name) {
    ReaderRpcs.checkReaderName(name);
    return client
        .call(method, new ReaderRpcs.Selection(reference, name))
        .thenApply(
            list ->
                list.readers().isEmpty()
                    ? TablePosition.of(reference.uuid(), Map.of(), Map.of())
                    : toPosition(list.readers().get(0)));
  }

  /** Returns every reader with its lag, sorted by name. */
  public List<ReaderLag> listLags() {
    List<ReaderOffsets> readers =
        client
            .await(() -> client.call(ReaderRpcs.LIST, new ReaderRpcs.Selection(reference, null)))
            .readers();
    List<Integer> buckets =
        readers.stream().flatMap(reader -> reader.offsets().keySet().stream()).distinct().toList();
    Map<Integer, BucketStatus> statuses =
        client.await(() -> new OffsetFinder(table).findStatuses(buckets, LEADER_TIMEOUT));
    return readers.stream().map(reader -> computeLag(reader, statuses)).toList();
  }

  /** Gives an existing reader to the caller named {@code owner}. Needs the admin permission. */
  public void setOwner(String name, String owner) {
    client.awaitMutation(
        () ->
            editReader(
                ReaderRpcs.SET_OWNER,
                version -> new ReaderRpcs.OwnerChange(reference, name, owner, version),
                0));
  }

  /** Forgets a reader. Needs the admin permission. Does nothing if the name is unknown. */
  public void deleteReader(String name) {
    client.awaitMutation(
        () ->
            editReader(
                ReaderRpcs.DELETE,
                version -> new ReaderRpcs.Deletion(reference, name, version),
                0));
  }

  /** Repeats the edit after a conflict, which may be with an applied copy of the same call. */
  private <Q> CompletableFuture<Void> editReader(
      RpcMethod<Q, ReaderRpcs.EditResult> method, LongFunction<Q> newRequest, int conflictCount) {
    if (conflictCount == MAX_CONFLICT_COUNT) {
      return CompletableFuture.failedFuture(
          new OutcomeUnknownException(
              method.name() + " conflicted with " + conflictCount + " edits of the same offsets"));
    }
    return client
        .call(ReaderRpcs.GET_VERSION, Empty.INSTANCE)
        .thenCompose(
            base -> client.callMutation(method, unused -> newRequest.apply(base.version())))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    conflictCount == 0
                        ? failure
                        : new OutcomeUnknownException(
                            method.name() + " failed after a conflict", failure.getCause())))
        .thenCompose(
            result ->
                result.applied()
                    ? CompletableFuture.completedFuture(null)
                    : editReader(method, newRequest, conflictCount + 1));
  }

  private TablePosition toPosition(ReaderOffsets reader) {
    return TablePosition.of(reference.uuid(), reader.offsets(), reader.epochs())
        .bindToTable(table.getInfo());
  }

  private ReaderLag computeLag(ReaderOffsets reader, Map<Integer, BucketStatus> statuses) {
    List<BucketLag> buckets = new ArrayList<>();
    reader
        .offsets()
        .forEach(
            (bucket, offset) -> {
              BucketStatus status = statuses.get(bucket);
              buckets.add(
                  new BucketLag(bucket, offset, status == null ? null : status.endOffset()));
            });
    return new ReaderLag(
        reader.name(),
        Strings.emptyToNull(reader.owner()),
        Timestamps.toInstant(reader.commitTimeMicros()),
        toPosition(reader),
        buckets);
  }
}
