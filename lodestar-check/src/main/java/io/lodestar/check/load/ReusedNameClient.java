package io.lodestar.check.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lodestar.check.endpoint.Endpoint;
import io.lodestar.check.endpoint.HttpApiEndpoint;
import io.lodestar.check.endpoint.JavaEndpoint;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LeadershipProof;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.Operation;
import io.lodestar.testkit.event.TableEvent.PositionUse;
import io.lodestar.testkit.event.TableEvent.TableOpened;
import io.lodestar.testkit.event.TableEvent.TableRows;
import io.lodestar.testkit.event.TableEvent.TableWrite;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Uses the tables of {@link ReusedNameAdmin} through one node. Not thread-safe. */
final class ReusedNameClient implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** Enough to reach most buckets, of which a partition may leave only one serving. */
  private static final int CONCURRENT_INSERT_COUNT = 12;

  private final EventLog log;
  private final RecordingClient client;
  private final String server;
  private final String tableName;
  private final HttpApiEndpoint http;

  /** A handle that stays open until the name has resolved to another table. */
  private @Nullable JavaEndpoint oldHandle;

  private @Nullable TablePosition savedPosition;

  ReusedNameClient(
      EventLog log, RecordingClient client, String server, String httpAddress, String tableName) {
    this.log = log;
    this.client = client;
    this.server = server;
    this.tableName = tableName;
    http = new HttpApiEndpoint(List.of(httpAddress), tableName, ItemRows.PLAIN_SCHEMA);
  }

  static TableOpened describeTable(String client, long startNanos, long endNanos, TableInfo table) {
    String source = table.options().get(TableInfo.RESTORED_OPTION);
    return new TableOpened(
        client,
        startNanos,
        endNanos,
        table.uuid(),
        table.id(),
        table.schema().getColumns().stream().map(Column::name).toList(),
        source == null ? null : UUID.fromString(source));
  }

  /** Unlike the other methods, this may run on any thread. */
  void writeOverHttp() {
    tryRequest(() -> submitInsert(http, null).join());
  }

  /** Writes through the old handle and through a new client, and sometimes scans. */
  void useTable() {
    JavaEndpoint handle = oldHandle;
    if (handle != null) {
      tryRequest(() -> insertRows(handle));
    }

    tryRequest(this::useNewHandle);
  }

  @Override
  public void close() {
    Optional.ofNullable(oldHandle).ifPresent(JavaEndpoint::close);
    http.close();
  }

  private void useNewHandle() {
    long startNanos = log.getNanos();
    var handle =
        new JavaEndpoint(
            "java",
            server,
            tableName,
            ItemRows.PLAIN_SCHEMA,
            REQUEST_TIMEOUT,
            LeadershipProof.THREE_HOP,
            1);
    JavaEndpoint unusedHandle = handle;
    if (oldHandle == null || !getUuid(oldHandle).equals(getUuid(handle))) {
      unusedHandle = oldHandle;
      oldHandle = handle;
    }
    try (var _ = unusedHandle) {
      Table table = handle.getTable();
      log.addEvent(describeTable(server, startNanos, log.getNanos(), table.getInfo()));
      insertRows(handle);
      TablePosition position = savedPosition;
      if (position != null && !getUuid(handle).equals(position.getTableUuid())) {
        savedPosition = null;
        usePosition(table, position);
      }
      if (savedPosition == null || ThreadLocalRandom.current().nextBoolean()) {
        scanRows(table, startNanos);
      }
    }
  }

  private void insertRows(JavaEndpoint handle) {
    CompletableFuture.allOf(
            Stream.generate(() -> submitInsert(handle, getUuid(handle)))
                .limit(CONCURRENT_INSERT_COUNT)
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private CompletableFuture<?> submitInsert(Endpoint endpoint, @Nullable UUID tableUuid) {
    long writeId = client.allocateId();
    var insert =
        new Operation(Operation.Kind.UPSERT, new Key(writeId, 0), 0, Operation.Condition.NONE, 0);
    long startNanos = log.getNanos();
    return endpoint
        .submitWrite(writeId, List.of(insert), null)
        .thenAccept(
            outcome -> {
              if (outcome.isEvaluated()) {
                log.addEvent(
                    new TableWrite(
                        endpoint.getName(), startNanos, log.getNanos(), tableUuid, writeId));
              }
            });
  }

  private void scanRows(Table table, long startNanos) {
    ScanPlan plan = table.newScan().plan();
    Set<Long> writeIds = new HashSet<>();
    plan.forEachRow(row -> writeIds.add(ItemRows.toItem(ItemRows.PLAIN_SCHEMA, row).writeId()));
    log.addEvent(new TableRows(startNanos, table.getInfo().uuid(), writeIds));
    // Offset 0 exists in every table, so only the table's identity can cause a refusal.
    savedPosition =
        plan.getEndOffsets()
            .withOffsets(Maps.transformValues(plan.getEndOffsets().getOffsets(), _ -> 0L));
  }

  private void usePosition(Table table, TablePosition position) {
    UUID tableUuid = requireNonNull(position.getTableUuid());
    long startNanos = log.getNanos();
    var options =
        StreamOptions.DEFAULT.withStart(
            new StreamStart.AtOffsets(TablePosition.parse(position.toString())));
    log.addEvent(
        new PositionUse(
            "java stream",
            startNanos,
            tableUuid,
            isAccepted(() -> table.openStream(options).close())));
    log.addEvent(
        new PositionUse(
            "java scan",
            startNanos,
            tableUuid,
            isAccepted(() -> table.newScan().asOfEndOffsets(position).forEachRow(_ -> {}))));
    // These bare offsets could have been saved from the earlier table.
    var bare = StreamOptions.DEFAULT.withStart(new StreamStart.AtOffsets(Map.of(0, 1L)));
    log.addEvent(
        new PositionUse(
            "java bare offsets",
            startNanos,
            tableUuid,
            isAccepted(() -> table.openStream(bare).close())));
    log.addEvent(
        new PositionUse("http bare offsets", startNanos, tableUuid, http.acceptsPosition("0:1")));
    log.addEvent(
        new PositionUse("http", startNanos, tableUuid, http.acceptsPosition(position.toString())));
  }

  private static boolean isAccepted(Runnable read) {
    try {
      read.run();
      return true;
    } catch (LodestarException e) {
      if (e.getCode() != ErrorCode.FAILED_PRECONDITION) {
        throw e;
      }
      return false;
    }
  }

  /** The table may be dropped at any time. */
  private void tryRequest(Runnable request) {
    client.tryRequest(
        Failure.REUSED_NAME_CLIENT,
        () -> {
          try {
            request.run();
          } catch (RuntimeException e) {
            Throwable cause = JavaEndpoint.translateFailure(e);
            boolean isNotFound =
                cause instanceof LodestarException error
                    ? error.getCode() == ErrorCode.NOT_FOUND
                    : String.valueOf(cause.getMessage()).startsWith("status 404");
            if (!isNotFound) {
              throw e;
            }
          }
        });
  }

  private static UUID getUuid(JavaEndpoint handle) {
    return handle.getTable().getInfo().uuid();
  }
}
