package io.lodestar.check.load;

import static java.util.Objects.requireNonNull;

import io.lodestar.check.endpoint.ClientCredentials;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.client.Admin;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.TableSpec;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.testkit.event.Event.Fault;
import io.lodestar.testkit.event.EventLog;
import io.lodestar.testkit.event.ItemRows;
import io.lodestar.testkit.event.Outcome;
import io.lodestar.testkit.event.TableEvent;
import io.lodestar.testkit.event.TableEvent.AdminCall;
import io.lodestar.testkit.event.TableEvent.CallKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Creates, drops, restores and alters tables of one name through random nodes. Not thread-safe. */
final class ReusedNameAdmin implements AutoCloseable {
  private static final int BUCKET_COUNT = 6;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DELAYED_REQUEST_TIMEOUT = Duration.ofMillis(500);

  /** A restore outlasts the request timeout. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_PROXY_COUNT = 3;
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.NOT_FOUND,
          ErrorCode.ALREADY_EXISTS,
          ErrorCode.FAILED_PRECONDITION);

  private final EventLog log;
  private final List<String> servers;
  private final String tableName;
  private final int replicaCount;
  private final Deque<DelayingProxy> proxies = new ArrayDeque<>();
  private long lastCallId;
  private boolean expectsTable;
  private boolean hasAppliedCreation;
  private @Nullable UUID restorableUuid;

  ReusedNameAdmin(EventLog log, List<String> servers, String tableName, int replicaCount) {
    this.log = log;
    this.servers = servers;
    this.tableName = tableName;
    this.replicaCount = replicaCount;
  }

  /** Makes one call. One in four times out, and reaches its node several calls later. */
  void makeNextCall() {
    Random random = ThreadLocalRandom.current();
    String server = RequestGenerator.pickElement(servers);
    if (random.nextInt(4) > 0) {
      recordCall(drawKind(), server, REQUEST_TIMEOUT);
      return;
    }
    if (proxies.size() == MAX_PROXY_COUNT) {
      proxies.removeFirst().close();
    }
    if (proxies.size() == MAX_PROXY_COUNT - 1 && proxies.getFirst().deliverRequests()) {
      log.addEvent(new Fault(log.getNanos(), "LATE_ADMIN_CALL"));
    }
    // The first request of a call resolves the name, and the second makes the change.
    proxies.add(new DelayingProxy(server, tableName, 1));
    recordCall(drawKind(), proxies.getLast().getAddress(), DELAYED_REQUEST_TIMEOUT);
  }

  /** Makes one acknowledged creation, since all of the random ones may time out. */
  void ensureCreationApplied() {
    while (!hasAppliedCreation) {
      CallKind kind = expectsTable ? CallKind.DROP : CallKind.CREATE;
      recordCall(kind, RequestGenerator.pickElement(servers), CALL_TIMEOUT);
    }
  }

  @Override
  public void close() {
    proxies.forEach(DelayingProxy::close);
  }

  private CallKind drawKind() {
    boolean isVariant = ThreadLocalRandom.current().nextBoolean();
    if (expectsTable) {
      return isVariant ? CallKind.ADD_COLUMN : CallKind.DROP;
    }
    return isVariant && restorableUuid != null ? CallKind.RESTORE : CallKind.CREATE;
  }

  private void recordCall(CallKind kind, String server, Duration requestTimeout) {
    long callId = ++lastCallId;
    UUID sourceUuid = null;
    if (kind == CallKind.RESTORE) {
      sourceUuid = restorableUuid;
      restorableUuid = null;
    }
    long startNanos = log.getNanos();
    var status = Outcome.Status.UNKNOWN;
    TableInfo table = null;
    try (var client =
        Lodestar.connectToCluster(
            ClientCredentials.createConfig(server).withRequestTimeout(requestTimeout))) {
      table =
          submitCall(client.getAdmin(), kind, callId, sourceUuid)
              .orTimeout(CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .join();
      status = Outcome.Status.APPLIED;
      expectsTable = kind != CallKind.DROP;
      hasAppliedCreation |= kind == CallKind.CREATE;
      if (expectsTable) {
        log.addEvent(ReusedNameClient.describeTable("admin", startNanos, log.getNanos(), table));
      } else {
        restorableUuid = table.uuid();
      }
    } catch (CompletionException e) {
      if (e.getCause() instanceof LodestarException error
          && REFUSAL_CODES.contains(error.getCode())) {
        status = Outcome.Status.REJECTED;
        if (error.getCode() != ErrorCode.UNAVAILABLE) {
          expectsTable = error.getCode() == ErrorCode.ALREADY_EXISTS;
        }
      } else if (!(e.getCause() instanceof TimeoutException)) {
        throw e;
      }
      throw new UnavailableException(kind + ": " + e.getMessage());
    } finally {
      log.addEvent(
          new AdminCall(
              callId,
              kind,
              startNanos,
              log.getNanos(),
              status,
              table == null ? null : table.uuid(),
              sourceUuid));
    }
  }

  private CompletableFuture<TableInfo> submitCall(
      Admin admin, CallKind kind, long callId, @Nullable UUID sourceUuid) {
    Column marker = Column.parse(TableEvent.getMarkerColumn(callId) + " INT");
    return switch (kind) {
      case CREATE ->
          admin.createTableAsync(
              TableSpec.of(tableName, ItemRows.PLAIN_SCHEMA.withColumn(marker))
                  .withBucketCount(BUCKET_COUNT)
                  .withReplicaCount(replicaCount));
      case DROP -> admin.dropTableAsync(tableName);
      case RESTORE ->
          admin.restoreTableAsync(tableName, requireNonNull(sourceUuid).toString(), null, 0);
      case ADD_COLUMN -> admin.addColumnAsync(tableName, marker);
    };
  }
}
