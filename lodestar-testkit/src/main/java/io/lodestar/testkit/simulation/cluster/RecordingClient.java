package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ClientHistory;
import io.lodestar.testkit.simulation.check.ClientHistory.LookupRecord;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.VersionedItem;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.check.WriteRecord.Outcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and looks up items through a production client, and records every call. */
public final class RecordingClient {
  private final Simulation simulation;
  private final SimulatedClient client;
  private Table table;
  private final ClientHistory history;
  private int pendingCount;

  RecordingClient(
      Simulation simulation, SimulatedClient client, Table table, ClientHistory history) {
    this.simulation = simulation;
    this.client = client;
    this.table = table;
    this.history = history;
  }

  public SimulatedClient getClient() {
    return client;
  }

  public Table getTable() {
    return table;
  }

  /** Gives the later requests {@code timeout}, which is at most that of the client. */
  public void setRequestTimeout(Duration timeout) {
    table = table.withRequestTimeout(timeout);
  }

  /** Returns the number of writes and lookups that have not completed. */
  public int getPendingCount() {
    return pendingCount;
  }

  /** Submits one operation, or an atomic batch of them. */
  @CanIgnoreReturnValue
  public CompletableFuture<WriteRecord> write(Operation... operations) {
    long id = history.takeTime();
    var pending =
        new WriteRecord(
            id,
            client.hostName(),
            List.of(operations),
            id,
            Long.MAX_VALUE,
            Outcome.UNKNOWN,
            -1,
            -1);
    history.recordWrite(pending);
    List<Write> writes =
        Stream.of(operations)
            .map(operation -> ItemTable.toWrite(table.getSchema(), id, operation))
            .toList();
    pendingCount++;
    return table
        .writeAsync(writes.size() == 1 ? writes.getFirst() : Write.batch(writes))
        .handle(
            (result, failure) -> {
              pendingCount--;
              WriteRecord completed = completeWrite(pending, result, failure);
              history.recordWrite(completed);
              return completed;
            });
  }

  /** Looks up a key. The result is empty if the lookup was refused. */
  @CanIgnoreReturnValue
  public CompletableFuture<Optional<LookupRecord>> lookup(ItemKey key) {
    long startTime = history.takeTime();
    pendingCount++;
    return table
        .lookupRowAsync(ItemTable.toRow(table.getSchema(), key))
        .handle(
            (found, failure) -> {
              pendingCount--;
              if (failure != null) {
                checkFailure(simulation, failure, Set.of(ErrorCode.UNAVAILABLE));
                return Optional.empty();
              }
              VersionedItem row = found.map(ItemTable::toVersionedItem).orElse(null);
              var lookup = new LookupRecord(key, startTime, history.takeTime(), row);
              history.recordLookup(lookup);
              return Optional.of(lookup);
            });
  }

  /** Scans a shop, and records the page as one lookup for each of its first {@code itemCount}. */
  public void scanShop(long shop, int itemCount) {
    long startTime = history.takeTime();
    pendingCount++;
    table
        .scanBucketKeyAsync(ItemTable.toBucketKey(table.getSchema(), shop), null)
        .whenComplete(
            (page, failure) -> {
              pendingCount--;
              if (failure != null) {
                checkFailure(simulation, failure, Set.of(ErrorCode.UNAVAILABLE));
                return;
              }
              Map<ItemKey, VersionedItem> rows = new HashMap<>();
              page.rows()
                  .forEach(
                      stored ->
                          rows.put(
                              ItemTable.toKey(stored.row()), ItemTable.toVersionedItem(stored)));
              for (int item = 0; item < itemCount; item++) {
                var key = new ItemKey(shop, item);
                if (rows.containsKey(key) || page.nextKey() == null) {
                  history.recordLookup(
                      new LookupRecord(key, startTime, history.takeTime(), rows.get(key)));
                }
              }
            });
  }

  /** Returns the failure's code, and fails the simulation unless it is one of {@code expected}. */
  @CanIgnoreReturnValue
  static @Nullable ErrorCode checkFailure(
      Simulation simulation, Throwable failure, Set<ErrorCode> expected) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof LodestarException error && expected.contains(error.getCode())) {
      return error.getCode();
    }
    simulation.fail("a client got an unexpected error: " + cause, cause);
    return null;
  }

  private WriteRecord completeWrite(
      WriteRecord pending, @Nullable WriteResult result, @Nullable Throwable failure) {
    Outcome outcome;
    if (failure == null) {
      outcome = requireNonNull(result).isApplied() ? Outcome.APPLIED : Outcome.NOT_APPLICABLE;
    } else if (checkFailure(
            simulation, failure, Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN))
        == ErrorCode.UNAVAILABLE) {
      outcome = Outcome.REFUSED;
    } else {
      return pending;
    }
    return new WriteRecord(
        pending.id(),
        pending.client(),
        pending.operations(),
        pending.startTime(),
        history.takeTime(),
        outcome,
        result == null ? -1 : result.bucket(),
        result instanceof WriteResult.Applied applied ? applied.offset() : -1);
  }
}
