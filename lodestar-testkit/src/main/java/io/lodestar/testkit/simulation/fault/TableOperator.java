package io.lodestar.testkit.simulation.fault;

import io.lodestar.client.Admin;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.testkit.simulation.check.NameReuseChecker;
import io.lodestar.testkit.simulation.check.NameReuseChecker.Kind;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, changes, drops and restores the tables of one name, one call at a time. The attempts of
 * some calls arrive seconds late, during the calls that follow.
 */
final class TableOperator {
  private static final Logger logger = LoggerFactory.getLogger(TableOperator.class);
  private static final Pattern CHANGE_METHODS =
      Pattern.compile("createTable|dropTable|alterColumns|setTableOptions|restoreTable");
  private static final List<Kind> KINDS_WITHOUT_TABLE =
      List.of(Kind.CREATE, Kind.CREATE, Kind.RESTORE);
  private static final List<Kind> KINDS_WITH_TABLE =
      List.of(Kind.DROP, Kind.DROP, Kind.DROP_AND_PURGE, Kind.ADD_COLUMN, Kind.SET_RETENTION);

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final NameReuseChecker checker;
  private final String name;
  private int callCount;
  private boolean expectsTable;
  private boolean calling;
  private boolean stopped;

  TableOperator(SimulatedCluster cluster, NameReuseChecker checker, String name) {
    this.cluster = cluster;
    this.checker = checker;
    this.name = name;
    random = cluster.getSimulation().getRandom().split();
  }

  /**
   * Delays the frames of {@code client} that change a table, but not those that resolve its name.
   */
  static void delayChanges(
      SimulatedCluster cluster, SimulatedClient client, Supplier<Duration> delay) {
    cluster
        .getSimulation()
        .getNetwork()
        .getHost(client.hostName())
        .setFrameDelay(
            frame ->
                CHANGE_METHODS.matcher(new String(frame, StandardCharsets.ISO_8859_1)).find()
                    ? delay.get().toNanos()
                    : 0);
  }

  void stop() {
    stopped = true;
  }

  boolean isCalling() {
    return calling;
  }

  void startCall() {
    if (stopped) {
      return;
    }
    calling = true;
    int callNumber = ++callCount;
    List<Kind> kinds = expectsTable ? KINDS_WITH_TABLE : KINDS_WITHOUT_TABLE;
    Kind kind = kinds.get(random.nextInt(kinds.size()));
    boolean isLate = random.nextInt(4) == 0;
    SimulatedClient client =
        cluster.startClient(
            Duration.ofMillis(isLate ? 400 : 5000),
            cluster.getNode(1 + random.nextInt(cluster.getNodes().size())));
    if (isLate) {
      delayChanges(cluster, client, () -> Duration.ofMillis(random.nextInt(6000)));
    }
    logger.info("Call {} starts: {}, late={}", callNumber, kind, isLate);
    callAdmin(client.client().getAdmin(), kind, callNumber)
        .whenComplete(
            (table, failure) -> {
              logger.info(
                  "Call {} ends: {}", callNumber, failure == null ? table : failure.toString());
              if (failure == null) {
                checker.recordSuccess(callNumber, kind, table);
                expectsTable = checker.getMinLiveTableId() == table.id();
              } else {
                recordFailure(callNumber, kind, ClientContext.convertFailure(failure));
              }
              calling = false;
              cluster
                  .getSimulation()
                  .schedule(
                      Duration.ofMillis(random.nextInt(expectsTable ? 1500 : 100)),
                      this::startCall);
            });
  }

  private void recordFailure(int callNumber, Kind kind, LodestarException failure) {
    ErrorCode code = failure.getCode();
    checker.recordFailure(callNumber, kind, code != ErrorCode.OUTCOME_UNKNOWN);
    if (code == ErrorCode.NOT_FOUND || code == ErrorCode.ALREADY_EXISTS) {
      expectsTable = code == ErrorCode.ALREADY_EXISTS;
    }
  }

  private CompletableFuture<TableInfo> callAdmin(Admin admin, Kind kind, int callNumber) {
    return switch (kind) {
      case CREATE ->
          admin.createTableAsync(
              TableSpec.of(name, NameReuseChecker.createSchema(callNumber))
                  .withBucketCount(random.nextInt(1, 7)));
      case RESTORE ->
          admin
              .listDroppedTablesAsync()
              .thenCompose(
                  dropped ->
                      admin.restoreTableAsync(
                          name, chooseSource(dropped, callNumber).toString(), null, 0));
      case DROP -> admin.dropTableAsync(name);
      case DROP_AND_PURGE -> admin.dropAndPurgeTableAsync(name);
      case ADD_COLUMN -> admin.addColumnAsync(name, NameReuseChecker.createColumn(callNumber));
      case SET_RETENTION ->
          admin.setTableOptionsAsync(name, NameReuseChecker.createOptions(callNumber));
    };
  }

  private UUID chooseSource(List<DroppedTable> dropped, int callNumber) {
    for (DroppedTable table : dropped.reversed()) {
      if (table.name().equals(name) && checker.claimRestoreSource(table.uuid(), callNumber)) {
        return table.uuid();
      }
    }
    throw new LodestarException(ErrorCode.NOT_FOUND, "no dropped table is left to restore");
  }
}
