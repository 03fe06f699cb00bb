package io.lodestar.cli.transaction;

import static io.lodestar.cli.transaction.FlashSale.BASKET_COUNT;
import static io.lodestar.cli.transaction.FlashSale.SCARCE_SKU;
import static io.lodestar.cli.transaction.FlashSale.SKU_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.cli.CliRun;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.NodeProxies;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * In each round, 1,000 concurrent baskets compete for 100 units while a node and the client fail.
 * Every node leads coordinators and participants. {@code -DextraRoundCount=N} adds random rounds.
 */
@Timeout(600)
class FlashSaleFaultIT {
  private static final int SCARCE_UNITS = 100;
  private static final int AMPLE_UNITS = 10_000;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** When the faults begin. */
  enum Trigger {
    /** A node holds prepares, whose attempts wait for another node that is paused. */
    PREPARES,
    /** The client has its first result, so other baskets are between decision and resolution. */
    FIRST_RESULT
  }

  enum NodeFault {
    KILL,
    PAUSE,
    ISOLATE,
    KILL_ALL
  }

  enum ClientFault {
    KILL,
    PAUSE,
    DISCONNECT
  }

  record Round(Trigger trigger, NodeFault nodeFault, int nodeId, ClientFault clientFault) {}

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static HttpNodes http;
  private static int saleCount;

  @BeforeAll
  static void startCluster() {
    cluster =
        ProcessCluster.startWithProxies(
            directory, ProcessCluster.createTestSpec(3).withSetting("balance.leader-delay", "1s"));
    http = new HttpNodes(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Stream<Round> listRounds() {
    var random = new Random(Long.getLong("seed", 1));
    return Stream.concat(
        Stream.of(
            new Round(Trigger.FIRST_RESULT, NodeFault.KILL, 1, ClientFault.KILL),
            new Round(Trigger.PREPARES, NodeFault.PAUSE, 2, ClientFault.DISCONNECT),
            new Round(Trigger.FIRST_RESULT, NodeFault.ISOLATE, 3, ClientFault.PAUSE)),
        Stream.generate(
                () ->
                    new Round(
                        drawElement(random, List.of(Trigger.values())),
                        drawElement(random, List.of(NodeFault.values())),
                        drawElement(random, NODE_IDS),
                        drawElement(random, List.of(ClientFault.values()))))
            .limit(Long.getLong("extraRoundCount", 0)));
  }

  @ParameterizedTest
  @MethodSource("listRounds")
  void sellsExactlyTheStockAndResolvesEveryPrepareWithoutTheClient(Round round) throws IOException {
    cluster.startAll();
    var sale = new FlashSale("sale" + saleCount++, System.currentTimeMillis());
    createTables(sale);
    try (var process = new SaleProcess(cluster.getServers(), sale)) {
      startFaults(round, process);
      int resultCount = process.getResults().size();
      List<Integer> servingIds =
          NODE_IDS.stream()
              .filter(id -> round.nodeFault() == NodeFault.KILL_ALL || id != round.nodeId())
              .toList();
      Polling.waitUntil(
          "the resolution of all prepares", RECOVERY_TIMEOUT, () -> isSettled(sale, servingIds));
      System.out.printf(
          "%s: %d results before the faults; %d units sold without the client%n",
          round, resultCount, readOrders(sale, servingIds.getFirst()).size());

      endFaults(round, process);
      Map<Integer, TransactionResult> results = repeatBaskets(sale);
      process.awaitExit();

      checkResults(sale, results);
      process
          .getResults()
          .forEach(
              (basket, result) ->
                  assertThat(result)
                      .as("the first client's result of basket %d", basket)
                      .isIn(results.get(basket).toString(), FlashSale.TIMED_OUT));
    } finally {
      cluster.getProxies().healPartitions();
    }
  }

  private static void createTables(FlashSale sale) {
    try (Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Schema schema = Schema.parse("sku INT, stock INT NOT NULL, marker INT", "sku");
      Table inventory =
          client.createTable(TableSpec.of(sale.getInventoryName(), schema).withBucketCount(12));
      client.createTable(
          TableSpec.of(sale.getOrdersName(), Schema.parse("basket INT", "basket"))
              .withBucketCount(3));
      computeStock(List.of()).entrySet().stream()
          .map(entry -> Row.of("sku", entry.getKey()).withValue("stock", entry.getValue()))
          .map(row -> inventory.writeAsync(Write.upsert(row)))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void startFaults(Round round, SaleProcess process) throws IOException {
    int nodeId = round.nodeId();
    int otherId = nodeId % NODE_IDS.size() + 1;
    if (round.trigger() == Trigger.PREPARES) {
      cluster.pauseNode(otherId);
      process.submitBaskets();
      Polling.waitUntil(
          "a prepare",
          RECOVERY_TIMEOUT,
          () ->
              http.readGauge(nodeId, "transaction_prepares") > 0
                  || process.getResults().size() == BASKET_COUNT);
    } else {
      process.submitBaskets();
      process.getFirstResult().join();
    }
    switch (round.nodeFault()) {
      case KILL -> cluster.killNode(nodeId);
      case PAUSE -> cluster.pauseNode(nodeId);
      case ISOLATE -> cluster.getProxies().isolateFromNodes(nodeId);
      case KILL_ALL -> NODE_IDS.parallelStream().forEach(cluster::killNode);
    }
    switch (round.clientFault()) {
      case KILL -> process.kill();
      case PAUSE -> process.sendSignal("STOP");
      case DISCONNECT -> {
        for (int id : NODE_IDS) {
          cluster.getProxies().blockTraffic(NodeProxies.CLIENTS, id);
          cluster.getProxies().blockTraffic(id, NodeProxies.CLIENTS);
        }
      }
    }
    if (round.nodeFault() == NodeFault.KILL_ALL) {
      NODE_IDS.parallelStream().forEach(cluster::startNode);
    } else if (round.trigger() == Trigger.PREPARES) {
      cluster.resumeNode(otherId);
    }
  }

  private static void endFaults(Round round, SaleProcess process) {
    if (round.nodeFault() == NodeFault.KILL) {
      cluster.startNode(round.nodeId());
    } else if (round.nodeFault() == NodeFault.PAUSE) {
      cluster.resumeNode(round.nodeId());
    }
    cluster.getProxies().healPartitions();
    if (round.clientFault() == ClientFault.PAUSE) {
      process.sendSignal("CONT");
    }
  }

  /** Returns whether no row is reserved, and the stock and the orders add up. */
  private static boolean isSettled(FlashSale sale, List<Integer> nodeIds) {
    int nodeId = nodeIds.getFirst();
    if (!nodeIds.stream()
        .allMatch(
            id ->
                http.readGauge(id, "transactions_pending") == 0
                    && http.readGauge(id, "transaction_prepares") == 0)) {
      return false;
    }
    String lockEveryRow =
        IntStream.range(0, SKU_COUNT)
            .mapToObj(
                sku ->
                    "{`table`:`%s`,`op`:`update`,`key`:{`sku`:%d},`set`:{`marker`:-1}}"
                        .formatted(sale.getInventoryName(), sku))
            .collect(Collectors.joining(",", "{`ops`:[", "]}"));
    return http.sendPost(nodeId, "/v1/transactions?timeout=5s", lockEveryRow).statusCode() == 200
        && readStock(sale, nodeId).equals(computeStock(readOrders(sale, nodeId)));
  }

  /** Repeats each basket with its key, as a restarted service would, until it has a result. */
  private static Map<Integer, TransactionResult> repeatBaskets(FlashSale sale) {
    Map<Integer, TransactionResult> results = new ConcurrentHashMap<>();
    try (Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      List<Transaction> transactions = sale.createTransactions(client);
      Polling.waitUntil(
          "a result of each basket",
          RECOVERY_TIMEOUT,
          () -> {
            List<CompletableFuture<?>> attempts = new ArrayList<>();
            for (int index = 0; index < BASKET_COUNT; index++) {
              int basket = index;
              if (!results.containsKey(basket)) {
                attempts.add(
                    sale.commitBasket(client, transactions.get(basket), basket)
                        .handle(
                            (result, failure) ->
                                failure == null
                                    ? results.put(basket, result)
                                    : assertThat(((LodestarException) failure).getCode())
                                        .as(failure.toString())
                                        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN)));
              }
            }
            attempts.forEach(CompletableFuture::join);
            return results.size() == BASKET_COUNT;
          });
    }
    return results;
  }

  private static void checkResults(FlashSale sale, Map<Integer, TransactionResult> results) {
    List<Integer> soldBaskets =
        results.keySet().stream().filter(basket -> results.get(basket).isApplied()).toList();
    assertThat(soldBaskets).hasSize(SCARCE_UNITS);
    assertThat(results.values())
        .filteredOn(result -> !result.isApplied())
        .containsOnly(new TransactionResult.GuardFailed(0));
    Polling.waitUntil("all nodes", RECOVERY_TIMEOUT, () -> isSettled(sale, NODE_IDS));
    assertThat(readOrders(sale, 1)).containsExactlyInAnyOrderElementsOf(soldBaskets);
    assertThat(readStock(sale, 1)).isEqualTo(computeStock(soldBaskets));
    assertThat(readLines(1, sale.getOrdersName() + "/changes").filter(line -> line.has("op")))
        .hasSize(SCARCE_UNITS);
    assertThat(
            readLines(1, sale.getInventoryName() + "/changes")
                .filter(line -> line.has("op") && line.at("/after/sku").asInt() == SCARCE_SKU)
                .map(line -> line.at("/after/stock").asInt())
                .distinct())
        .isEqualTo(IntStream.rangeClosed(0, SCARCE_UNITS).boxed().toList().reversed());
  }

  private static Map<Integer, Integer> computeStock(Collection<Integer> soldBaskets) {
    Map<Integer, Integer> stock = new TreeMap<>();
    IntStream.range(0, SKU_COUNT)
        .forEach(sku -> stock.put(sku, sku == SCARCE_SKU ? SCARCE_UNITS : AMPLE_UNITS));
    for (int basket : soldBaskets) {
      FlashSale.listItems(basket).forEach((sku, units) -> stock.merge(sku, -units, Integer::sum));
    }
    return stock;
  }

  private static Map<Integer, Integer> readStock(FlashSale sale, int nodeId) {
    return readLines(nodeId, sale.getInventoryName() + "/scan")
        .collect(Collectors.toMap(row -> row.get("sku").asInt(), row -> row.get("stock").asInt()));
  }

  private static List<Integer> readOrders(FlashSale sale, int nodeId) {
    return readLines(nodeId, sale.getOrdersName() + "/scan")
        .map(row -> row.get("basket").asInt())
        .toList();
  }

  private static Stream<JsonNode> readLines(int nodeId, String path) {
    HttpResponse<String> response = http.sendGet(nodeId, "/v1/tables/" + path);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body().lines().map(CliRun::parseJson);
  }

  private static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
