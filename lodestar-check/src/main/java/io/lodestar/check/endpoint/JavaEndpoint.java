package io.lodestar.check.endpoint;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.Assignment;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Guard;
import io.lodestar.client.LeadershipProof;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.history.TableScan;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import io.lodestar.testkit.event.VersionedItem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The Java client. */
public final class JavaEndpoint implements Endpoint {
  private final String name;
  private final Lodestar client;
  private final Table table;
  private final Schema schema;

  /** Opens the table, whose columns outside {@code schema} are never written. */
  public JavaEndpoint(
      String name,
      String servers,
      String tableName,
      Schema schema,
      Duration requestTimeout,
      LeadershipProof leadershipProof,
      int maxOpenAttemptCount) {
    this.name = name;
    this.schema = schema;
    client =
        Lodestar.connectToCluster(
            ClientCredentials.createConfig(servers)
                .withRequestTimeout(requestTimeout)
                .withLeadershipProof(leadershipProof));
    try {
      table = openTable(client, tableName, maxOpenAttemptCount);
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  public Table getTable() {
    return table;
  }

  /** Returns {@code failure}, as an {@link UnavailableException} if a fault explains it. */
  public static Throwable translateFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
    return hasCode(cause, ErrorCode.UNAVAILABLE) || hasCode(cause, ErrorCode.OUTCOME_UNKNOWN)
        ? new UnavailableException(String.valueOf(cause.getMessage()))
        : cause;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  @Override
  public CompletableFuture<Outcome> submitWrite(
      long writeId, List<Operation> operations, @Nullable String idempotencyKey) {
    Write write =
        Write.batch(operations.stream().map(operation -> toWrite(writeId, operation)).toList());
    return (idempotencyKey == null
            ? table.writeAsync(write)
            : table.writeAsync(write, idempotencyKey))
        .handle(JavaEndpoint::toOutcome);
  }

  @Override
  public CompletableFuture<Optional<VersionedItem>> submitLookup(Key key) {
    return table
        .lookupRowAsync(ItemRows.toRow(schema, key))
        .thenApply(
            found ->
                found.map(
                    row -> new VersionedItem(ItemRows.toItem(schema, row.row()), row.version())));
  }

  @Override
  public ScanResult scanRows(ScanParameters query) {
    if (query.owner() != null) {
      return new ScanResult(
          table
              .scanBucketKey(ItemRows.toBucketKey(schema, query.owner()))
              .map(StoredRow::row)
              .toList(),
          null);
    }
    TableScan scan = table.newScan();
    if (query.timeMicros() != null) {
      scan = scan.asOfTime(TextFormats.toInstant(query.timeMicros()));
    }
    if (query.endOffsets() != null) {
      scan = scan.asOfEndOffsets(query.endOffsets());
    }
    if (!query.filter().isEmpty()) {
      scan = scan.filter(new TextFormats(schema).formatFilter(query.filter()));
    }
    if (query.columns() != null) {
      scan = scan.selectColumns(query.columns());
    }
    ScanPlan plan = scan.plan();
    List<Row> rows = new ArrayList<>();
    plan.forEachRow(rows::add);
    return new ScanResult(rows, plan.getEndOffsets().getOffsets());
  }

  @Override
  public ChangeSource openStream(StreamQuery query) {
    StreamStart start =
        switch (query.start()) {
          case EARLIEST -> StreamStart.EARLIEST;
          case LATEST -> StreamStart.LATEST;
          case OFFSETS ->
              new StreamStart.AtOffsets(
                  TablePosition.ofBareOffsets(query.offsets()).bindToTable(getTable().getInfo()));
          case TIME -> new StreamStart.AtTime(TextFormats.toInstant(query.timeMicros()));
          case NAMED_READER ->
              throw new IllegalArgumentException("only the command line commits by itself");
        };
    ChangeStream stream =
        table.openStream(
            StreamOptions.DEFAULT
                .withStart(start)
                .withEnd(query.follows() ? StreamEnd.NEVER : StreamEnd.CURRENT)
                .withColumns(query.columns())
                .withPreferHistory(query.prefersHistory()));
    return new ChangeSource() {
      @Override
      public @Nullable RowChange pollChange() {
        var change = stream.nextChange(Duration.ofMillis(100));
        return change == null
            ? null
            : new RowChange(
                change.bucket(),
                change.offset(),
                TextFormats.toMicros(change.timestamp()),
                change.before(),
                change.after());
      }

      @Override
      public boolean isFinished() {
        return stream.isFinished();
      }

      @Override
      public void close() {
        stream.close();
      }
    };
  }

  @Override
  public void close() {
    client.close();
  }

  /** Repeats the request, because the request timeout may be shorter than a cold start. */
  private static Table openTable(Lodestar client, String tableName, int maxAttemptCount) {
    for (int attempt = 1; ; attempt++) {
      try {
        return client.openTable(tableName);
      } catch (LodestarException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || attempt == maxAttemptCount) {
          throw e;
        }
      }
    }
  }

  private static boolean hasCode(Throwable failure, ErrorCode code) {
    return failure instanceof LodestarException error && error.getCode() == code;
  }

  private static Outcome toOutcome(@Nullable WriteResult result, @Nullable Throwable failure) {
    if (failure == null) {
      return switch (requireNonNull(result)) {
        case WriteResult.Applied applied -> new Outcome(Outcome.Status.APPLIED, applied.offset());
        case WriteResult.GuardFailed _ -> new Outcome(Outcome.Status.CONDITION_FAILED, -1);
        case WriteResult.NotFound _ -> new Outcome(Outcome.Status.NOT_FOUND, -1);
      };
    }
    if (hasCode(failure, ErrorCode.UNAVAILABLE)) {
      return Outcome.REJECTED;
    }
    if (hasCode(failure, ErrorCode.OUTCOME_UNKNOWN)) {
      return Outcome.UNKNOWN;
    }
    throw new CompletionException(failure);
  }

  private Write toWrite(long writeId, Operation operation) {
    Row key = ItemRows.toRow(schema, operation.key());
    Row columns = ItemRows.getWrittenColumns(schema, writeId, operation);
    Write write =
        switch (operation.kind()) {
          case UPSERT -> Write.upsert(columns);
          case ADD_STOCK, SET_NOTE -> {
            List<Assignment> assignments = new ArrayList<>();
            columns
                .toMap()
                .forEach((column, value) -> assignments.add(Assignment.setValue(column, value)));
            if (operation.kind() == Operation.Kind.ADD_STOCK) {
              assignments.add(Assignment.addValue("stock", operation.amount()));
            }
            yield Write.update(key, assignments.toArray(Assignment[]::new));
          }
          case DELETE -> Write.delete(key);
        };
    return switch (operation.condition()) {
      case NONE -> write;
      case EXISTS -> write.withGuard(Guard.rowExists());
      case ABSENT -> write.withGuard(Guard.rowIsAbsent());
      case VERSION_EQUALS -> write.withGuard(Guard.versionEquals(operation.operand()));
      case STOCK_AT_LEAST -> write.withGuard(Guard.parse("stock >= " + operation.operand()));
    };
  }
}
