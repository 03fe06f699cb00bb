package io.lodestar.client.internal.stream;

import com.google.common.base.Strings;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads and edits a table's named readers through calls to the controller. */
public final class NamedReaderClient implements NamedReaders {

  private static final int MAX_CONFLICT_COUNT = 100;
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

  private final TableContext table;
  private final ClientContext client;
  private final TableReference reference;

  public NamedReaderClient(TableContext table) {
    this.table = table;
    client = table.getClient();
    reference = TableReference.of(table.getInfo());
  }

  @Override
  public void commitOffsets(String name, Map<Integer, Long> offsets) {
    client.awaitMutation(() -> commitOffsetsAsync(name, offsets));
  }

  @Override
  public CompletableFuture<?> commitOffsetsAsync(String name, Map<Integer, Long> offsets) {
    return CompletableFuture.completedFuture(TablePosition.copyOf(offsets))
        .thenCompose(copy -> PositionVerifier.verifyCommit(table, copy))
        .thenCompose(position -> storePosition(name, position));
  }

  /** Commits a stream's position without asking the leaders. Its start must have been verified. */
  public void commitProgress(String name, TablePosition position) {
    client.awaitMutation(
        () ->
            PositionVerifier.fillEpochs(table, position)
                .thenCompose(filled -> storePosition(name, filled)));
  }

  private CompletableFuture<Void> storePosition(String name, TablePosition position) {
    return editReader(
        ReaderRpcs.COMMIT,
        version -> new ReaderRpcs.Commit(reference, name, position, position.getEpochs(), version),
        0);
  }

  @Override
  public TablePosition findOffsets(String name) {
    return client.await(() -> findOffsetsAsync(name));
  }

  @Override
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

  @Override
  public List<ReaderLag> listLags() {
    return mapLags(lag -> lag);
  }

  /** Like {@link #listLags}, but holds the offsets of only one page of readers at a time. */
  public <T> List<T> mapLags(Function<ReaderLag, T> mapper) {
    List<T> results = new ArrayList<>();
    Set<Integer> queriedBuckets = new HashSet<>();
    Map<Integer, BucketStatus> statuses = new HashMap<>();
    for (List<ReaderOffsets> page = fetchPage(null);
        !page.isEmpty();
        page = fetchPage(page.get(page.size() - 1).name())) {
      List<Integer> newBuckets =
          page.stream()
              .flatMap(reader -> reader.offsets().keySet().stream())
              .filter(queriedBuckets::add)
              .toList();
      statuses.putAll(
          client.await(() -> new OffsetFinder(table).findStatuses(newBuckets, LEADER_TIMEOUT)));
      page.forEach(reader -> results.add(mapper.apply(computeLag(reader, statuses))));
    }
    return results;
  }

  private List<ReaderOffsets> fetchPage(@Nullable String afterName) {
    var request = new ReaderRpcs.PageRequest(reference, afterName);
    return client.await(() -> client.call(ReaderRpcs.LIST_PAGE, request)).readers();
  }

  @Override
  public void setOwner(String name, String owner) {
    client.awaitMutation(
        () ->
            editReader(
                ReaderRpcs.SET_OWNER,
                version -> new ReaderRpcs.OwnerChange(reference, name, owner, version),
                0));
  }

  @Override
  public void deleteReader(String name) {
    client.awaitMutation(
        () ->
            editReader(
                ReaderRpcs.DELETE,
                version -> new ReaderRpcs.Deletion(reference, name, version),
                0));
  }

  /** Repeats the edit after a conflict, unless an unanswered attempt may have applied before it. */
  private <Q> CompletableFuture<Void> editReader(
      RpcMethod<Q, ReaderRpcs.EditResult> method, LongFunction<Q> newRequest, int conflictCount) {
    if (conflictCount == MAX_CONFLICT_COUNT) {
      return CompletableFuture.failedFuture(
          new OutcomeUnknownException(
              method.name() + " conflicted with " + conflictCount + " edits of the same offsets"));
    }
    var hasUnansweredAttempt = new AtomicBoolean();
    return client
        .call(ReaderRpcs.GET_VERSION, Empty.INSTANCE)
        .thenCompose(
            base ->
                client.callMutation(
                    method,
                    unused -> newRequest.apply(base.version()),
                    () -> hasUnansweredAttempt.set(true)))
        .thenCompose(
            result -> {
              if (result.applied()) {
                return CompletableFuture.completedFuture(null);
              }
              if (hasUnansweredAttempt.get()) {
                throw new OutcomeUnknownException(
                    method.name() + " may have applied before another edit of the same reader");
              }
              return editReader(method, newRequest, conflictCount + 1);
            });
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
