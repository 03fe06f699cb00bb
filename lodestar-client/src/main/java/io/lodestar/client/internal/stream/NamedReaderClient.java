package io.lodestar.client.internal.stream;

import com.google.common.base.Strings;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and edits a table's named readers through calls to the controller. */
public final class NamedReaderClient implements NamedReaders {

  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

  private final TableContext table;
  private final ClientContext client;
  private final TableReference reference;

  private final @Nullable String onBehalfOf;

  public NamedReaderClient(TableContext table) {
    this(table, null);
  }

  /**
   * With a node's credentials, commits and resets count as those of the caller {@code onBehalfOf}.
   */
  public NamedReaderClient(TableContext table, @Nullable String onBehalfOf) {
    this.table = table;
    this.onBehalfOf = onBehalfOf;
    client = table.getClient();
    reference = TableReference.of(table.getInfo());
  }

  @Override
  public void commitOffsets(String name, TablePosition offsets) {
    client.awaitMutation(() -> commitOffsetsAsync(name, offsets));
  }

  @Override
  public CompletableFuture<?> commitOffsetsAsync(String name, TablePosition offsets) {
    return CompletableFuture.completedFuture(offsets)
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

  private CompletableFuture<Empty> storePosition(String name, TablePosition position) {
    return client.callMutation(
        ReaderRpcs.COMMIT,
        unused ->
            new ReaderRpcs.Commit(
                reference, name, position.getGeneration(), toOffsets(position), onBehalfOf));
  }

  /** Returns the parts of {@code position} that a reader stores. */
  public static ReaderRpcs.Offsets toOffsets(TablePosition position) {
    return new ReaderRpcs.Offsets(position.getOffsets(), position.getEpochs(), position.getTerms());
  }

  @Override
  public TablePosition startGeneration(String name) {
    return client.awaitMutation(() -> startGenerationAsync(name));
  }

  @Override
  public CompletableFuture<TablePosition> startGenerationAsync(String name) {
    return findGeneration(name)
        .thenCompose(generation -> storeReset(name, generation, ReaderRpcs.Offsets.NONE));
  }

  @Override
  public TablePosition resetOffsets(String name, TablePosition position) {
    return client.awaitMutation(
        () ->
            findGeneration(name)
                .thenCompose(generation -> resetOffsetsAsync(name, generation, position)));
  }

  @Override
  public CompletableFuture<TablePosition> resetOffsetsAsync(
      String name, long expectedGeneration, TablePosition position) {
    return CompletableFuture.completedFuture(position)
        .thenCompose(unverified -> PositionVerifier.verifyCommit(table, unverified))
        .thenCompose(verified -> storeReset(name, expectedGeneration, toOffsets(verified)));
  }

  private CompletableFuture<TablePosition> storeReset(
      String name, long generation, ReaderRpcs.Offsets offsets) {
    return client
        .callMutation(
            ReaderRpcs.RESET,
            requestId ->
                new ReaderRpcs.Reset(reference, name, generation, requestId, offsets, onBehalfOf))
        .thenApply(this::toPosition);
  }

  private CompletableFuture<Long> findGeneration(String name) {
    return findOffsetsAsync(name).thenApply(TablePosition::getGeneration);
  }

  @Override
  public TablePosition findOffsets(String name) {
    return client.await(() -> findOffsetsAsync(name));
  }

  @Override
  public CompletableFuture<TablePosition> findOffsetsAsync(String name) {
    return fetchOffsets(ReaderRpcs.FIND, name);
  }

  /** Like {@link #findOffsetsAsync}, but fails unless the caller may commit to the reader. */
  CompletableFuture<TablePosition> resumeReader(String name) {
    return fetchOffsets(ReaderRpcs.RESUME, name);
  }

  private CompletableFuture<TablePosition> fetchOffsets(
      RpcMethod<ReaderRpcs.Selection, ReaderRpcs.ReaderLookup> method, String name) {
    ReaderRpcs.checkReaderName(name);
    return client
        .call(method, new ReaderRpcs.Selection(reference, name))
        .thenApply(this::toPosition);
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
              .flatMap(reader -> reader.offsets().offsets().keySet().stream())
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
            findGeneration(name)
                .thenCompose(
                    generation ->
                        client.callMutation(
                            ReaderRpcs.SET_OWNER,
                            requestId ->
                                new ReaderRpcs.OwnerChange(
                                    reference, name, generation, requestId, owner))));
  }

  @Override
  public void deleteReader(String name) {
    client.awaitMutation(
        () ->
            findGeneration(name)
                .thenCompose(
                    generation ->
                        client.callMutation(
                            ReaderRpcs.DELETE,
                            unused -> new ReaderRpcs.Deletion(reference, name, generation))));
  }

  /** Converts the controller's answer about a reader of this table. */
  public TablePosition toPosition(ReaderRpcs.ReaderLookup lookup) {
    return toPosition(
        lookup.generation(),
        lookup.reader() == null ? ReaderRpcs.Offsets.NONE : lookup.reader().offsets());
  }

  private TablePosition toPosition(long generation, ReaderRpcs.Offsets offsets) {
    return TablePosition.of(reference.uuid(), offsets.offsets(), offsets.epochs())
        .withTerms(offsets.terms())
        .withGeneration(generation)
        .bindToTable(table.getInfo());
  }

  private ReaderLag computeLag(ReaderOffsets reader, Map<Integer, BucketStatus> statuses) {
    List<BucketLag> buckets = new ArrayList<>();
    reader
        .offsets()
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
        toPosition(reader.generation(), reader.offsets()),
        buckets);
  }
}
