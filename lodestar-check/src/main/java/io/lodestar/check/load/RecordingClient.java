package io.lodestar.check.load;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.check.endpoint.Endpoint;
import io.lodestar.check.endpoint.JavaEndpoint;
import io.lodestar.check.endpoint.RowChange;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Event.Delivery;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.Event.Lookup;
import io.lodestar.testkit.event.Event.ProjectedScan;
import io.lodestar.testkit.event.Event.Scan;
import io.lodestar.testkit.event.Event.StreamFinished;
import io.lodestar.testkit.event.Event.StreamOpened;
import io.lodestar.testkit.event.Event.WriteAttempt;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ProjectedRow;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes requests through endpoints, and logs each with its times and its result. Thread-safe. */
final class RecordingClient {
  private final EventLog log;
  private final Schema schema;
  private final RequestGenerator generator;
  private final AtomicLong lastId = new AtomicLong();
  private final Map<Integer, Long> deliveredEndOffsets = new ConcurrentHashMap<>();

  RecordingClient(EventLog log, Schema schema, RequestGenerator generator) {
    this.log = log;
    this.schema = schema;
    this.generator = generator;
  }

  Schema getSchema() {
    return schema;
  }

  long allocateId() {
    return lastId.incrementAndGet();
  }

  /** Returns exclusive offsets up to which some stream has delivered, by bucket. */
  Map<Integer, Long> getDeliveredEndOffsets() {
    return Map.copyOf(deliveredEndOffsets);
  }

  /** The future completes normally, after the attempt is logged. */
  CompletableFuture<Outcome> submitWrite(
      Endpoint endpoint,
      long writeId,
      List<Operation> operations,
      @Nullable String idempotencyKey) {
    long startNanos = log.getNanos();
    return endpoint
        .submitWrite(writeId, operations, idempotencyKey)
        .exceptionally(
            failure -> {
              logFailure(endpoint.getName() + " write", failure);
              return Outcome.UNKNOWN;
            })
        .thenApply(
            outcome -> {
              log.addEvent(
                  new WriteAttempt(
                      endpoint.getName(),
                      startNanos,
                      log.getNanos(),
                      writeId,
                      operations,
                      endpoint.isOrdered() && idempotencyKey == null,
                      outcome));
              if (outcome.status() == Outcome.Status.APPLIED) {
                generator.setKnownVersion(operations.getFirst().key(), outcome.offset());
              }
              return outcome;
            });
  }

  /** The future completes normally, with whether the lookup was answered. */
  CompletableFuture<Boolean> submitLookup(Endpoint endpoint, Key key) {
    long startNanos = log.getNanos();
    return endpoint
        .submitLookup(key)
        .handle(
            (result, failure) -> {
              if (failure != null) {
                logFailure(endpoint.getName() + " lookup", failure);
                return false;
              }
              log.addEvent(
                  new Lookup(
                      endpoint.getName(), startNanos, log.getNanos(), key, result.orElse(null)));
              return true;
            });
  }

  void scanRows(
      String client, ScanParameters query, Function<ScanParameters, Endpoint.ScanResult> scanner) {
    long startNanos = log.getNanos();
    Endpoint.ScanResult result = scanner.apply(query);
    long endNanos = log.getNanos();
    log.addEvent(
        query.columns() == null
            ? new Scan(
                client,
                startNanos,
                endNanos,
                query,
                result.endOffsets(),
                result.rows().stream().map(row -> ItemRows.toItem(schema, row)).toList())
            : new ProjectedScan(
                client,
                startNanos,
                endNanos,
                query,
                result.endOffsets(),
                result.rows().stream().map(ProjectedRow::copyOf).toList()));
  }

  /**
   * Reads a stream until it ends, or until {@code consumer} returns false. The consumer also gets
   * null while no change arrives. Returns the stream's id.
   */
  @CanIgnoreReturnValue
  long readStream(
      String client,
      StreamQuery query,
      Function<StreamQuery, Endpoint.ChangeSource> opener,
      Predicate<@Nullable RowChange> consumer) {
    long streamId = allocateId();
    long startNanos = log.getNanos();
    try (Endpoint.ChangeSource source = opener.apply(query)) {
      log.addEvent(new StreamOpened(client, startNanos, log.getNanos(), streamId, query));
      while (!source.isFinished()) {
        RowChange change = source.pollChange();
        if (change != null) {
          log.addEvent(
              query.columns() == null
                  ? new Delivery(streamId, log.getNanos(), change.toChange(schema))
                  : change.toProjectedDelivery(streamId));
          deliveredEndOffsets.merge(change.bucket(), change.offset() + 1, Math::max);
        }
        if (!consumer.test(change)) {
          return streamId;
        }
      }
      log.addEvent(new StreamFinished(streamId));
      return streamId;
    }
  }

  /** Runs {@code request}, logs its failure if it has one, and returns whether it succeeded. */
  @CanIgnoreReturnValue
  boolean tryRequest(String client, Runnable request) {
    try {
      request.run();
      return true;
    } catch (RuntimeException e) {
      logFailure(client, e);
      return false;
    }
  }

  void logFailure(String client, Throwable failure) {
    Throwable cause = JavaEndpoint.translateFailure(failure);
    // Wrong or unverified clocks make a node refuse a read by time.
    boolean expected =
        cause instanceof UnavailableException
            || String.valueOf(cause.getMessage()).contains("in the future")
            || String.valueOf(cause.getMessage()).contains("cannot be resolved");
    log.addEvent(
        new Failure(
            client,
            log.getNanos(),
            expected,
            expected
                ? String.valueOf(cause.getMessage())
                : Throwables.getStackTraceAsString(cause)));
  }
}
