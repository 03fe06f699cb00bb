package io.lodestar.client.internal.stream;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.LookupCallback;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.ChangeCursor;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the row that a write has left. A result stores no row, so this looks it up, and if
 * another write has replaced it, reads the change. Each bucket has one such read at a time, which
 * serves all offsets that have waited for it. See journal/returning.md.
 */
public final class ReturnedRows {
  /** Completes with null if the row has been replaced. */
  private record VersionLookup(long offset, CompletableFuture<@Nullable Row> result)
      implements LookupCallback {
    @Override
    public void onRow(RowReader row, int bucket, long version) {
      result.complete(version == offset ? Row.copyOf(row) : null);
    }

    @Override
    public void onNoRow(int bucket) {
      result.complete(null);
    }

    @Override
    public void onFailure(LodestarException failure) {
      result.completeExceptionally(failure);
    }
  }

  /** For each bucket with a read in progress, the offsets of its next read. On the loop only. */
  private final Map<Integer, ListMultimap<Long, CompletableFuture<Row>>> waiters = new HashMap<>();

  /**
   * Any failure is an {@link OutcomeUnknownException}, since all others say that the write had no
   * effect.
   *
   * @param key the row's encoded primary key, or null if that is not known
   */
  public static CompletableFuture<Row> fetchRow(
      Table table, byte @Nullable [] key, int bucket, long offset) {
    ClientContext client = getContext(table).getClient();
    var lookup = new VersionLookup(offset, new CompletableFuture<>());
    if (key == null) {
      lookup.onNoRow(bucket);
    } else {
      RequestBuffer buffer = table.newRequestBuffer();
      buffer.addLookup(key, 0, key.length, lookup);
      buffer.submit();
    }
    CompletableFuture<Row> row =
        lookup
            .result()
            .thenComposeAsync(
                current ->
                    current != null
                        ? completedFuture(current)
                        : getContext(table).getReturnedRows().readChange(table, bucket, offset),
                client.getLoop());
    return client
        .failOnClose(row, ClientContext::newClosedException)
        .exceptionally(
            failure -> {
              throw new OutcomeUnknownException(
                  "the write applied at offset %d of bucket %d, but its row cannot be read: %s"
                      .formatted(offset, bucket, unwrapFailure(failure).getMessage()),
                  unwrapFailure(failure));
            });
  }

  private CompletableFuture<Row> readChange(Table table, int bucket, long offset) {
    boolean isIdle = !waiters.containsKey(bucket);
    var row = new CompletableFuture<Row>();
    waiters.computeIfAbsent(bucket, unused -> ArrayListMultimap.create()).put(offset, row);
    EventLoop.Timer timer =
        getLoop(table)
            .schedule(
                ClientInternals.getTimeoutNanos(table),
                () ->
                    row.completeExceptionally(
                        new LodestarException(ErrorCode.UNAVAILABLE, "the read timed out")));
    if (isIdle) {
      startRead(table, bucket);
    }
    return row.whenComplete((unused, failure) -> timer.cancel());
  }

  private void startRead(Table table, int bucket) {
    ListMultimap<Long, CompletableFuture<Row>> rows = waiters.remove(bucket);
    if (rows == null || rows.isEmpty()) {
      return;
    }
    waiters.put(bucket, ArrayListMultimap.create());
    CompletableFuture<?> completion =
        CompletableFuture.allOf(rows.values().toArray(CompletableFuture<?>[]::new));
    completion.whenCompleteAsync((none, failure) -> startRead(table, bucket), getLoop(table));
    TablePosition start =
        TablePosition.ofBareOffsets(Map.of(bucket, Collections.min(rows.keySet())));
    StreamOptions options =
        StreamOptions.DEFAULT
            .withStart(new StreamStart.AtOffsets(start.bindToTable(table.getInfo())))
            .withEnd(new StreamEnd.AtOffsets(Map.of(bucket, Collections.max(rows.keySet()) + 1)))
            .withFixedSchema(table.getSchema());
    table
        .openStreamAsync(options)
        .thenAcceptAsync(
            stream -> {
              completion.whenComplete((none, failure) -> stream.close());
              stream.setReadinessListener(() -> deliverRows(stream, rows));
              deliverRows(stream, rows);
            },
            getLoop(table))
        .exceptionally(failure -> failRows(rows, failure));
  }

  private static EventLoop getLoop(Table table) {
    return getContext(table).getClient().getLoop();
  }

  private static void deliverRows(
      ChangeStream stream, ListMultimap<Long, CompletableFuture<Row>> rows) {
    try {
      for (boolean hasChanges = true; hasChanges && !stream.isFinished(); ) {
        hasChanges = false;
        for (ChangeCursor change = stream.poll(Duration.ZERO); change.next(); hasChanges = true) {
          if (change.getType() != ChangeType.DELETE) {
            for (CompletableFuture<Row> row : rows.get(change.getOffset())) {
              row.complete(Row.copyOf(change.getAfter(), stream.getColumns()));
            }
          }
        }
      }
    } catch (RuntimeException e) {
      failRows(rows, e);
    }
  }

  private static @Nullable Void failRows(
      ListMultimap<Long, CompletableFuture<Row>> rows, Throwable failure) {
    rows.values().forEach(row -> row.completeExceptionally(failure));
    return null;
  }
}
