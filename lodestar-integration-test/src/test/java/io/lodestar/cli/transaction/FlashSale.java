package io.lodestar.cli.transaction;

import com.google.common.base.Stopwatch;
import io.lodestar.client.Assignment;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Guard;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Baskets that each want one unit of the scarce SKU, and some of 14 others. Any process derives the
 * same baskets and idempotency keys from the two components.
 */
record FlashSale(String name, long startMillis) {
  static final int BASKET_COUNT = 1000;
  static final int SKU_COUNT = 100;
  static final int SCARCE_SKU = 0;
  static final String TIMED_OUT = "timed out";
  private static final int SKUS_PER_BASKET = 15;

  /** The default request timeout, less its reserve. */
  private static final Duration MIN_TIME_TO_FAILURE = Duration.ofSeconds(28);

  /**
   * Arguments: the servers and the components. Submits all baskets at once, after a line of input.
   */
  public static void main(String[] arguments) throws IOException {
    var sale = new FlashSale(arguments[1], Long.parseLong(arguments[2]));
    try (Lodestar client = Lodestar.connectToCluster(arguments[0])) {
      List<Transaction> transactions = sale.createTransactions(client);
      System.out.println("ready");
      System.in.read();
      var stopwatch = Stopwatch.createStarted();
      List<CompletableFuture<?>> results = new ArrayList<>();
      for (Transaction transaction : transactions) {
        int basket = results.size();
        results.add(
            sale.commitBasket(client, transaction, basket)
                .handle(
                    (result, failure) ->
                        failure == null ? result : describeFailure(failure, stopwatch.elapsed()))
                .thenAccept(result -> System.out.println(basket + " " + result)));
      }
      results.forEach(CompletableFuture::join);
    }
  }

  /** No fault of the test justifies another failure, or one before the timeout's reserve. */
  private static String describeFailure(Throwable failure, Duration elapsed) {
    return failure instanceof LodestarException known
            && List.of(ErrorCode.UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN).contains(known.getCode())
            && elapsed.compareTo(MIN_TIME_TO_FAILURE) >= 0
        ? TIMED_OUT
        : "failed after " + elapsed + ": " + failure;
  }

  String getInventoryName() {
    return name + "_inventory";
  }

  String getOrdersName() {
    return name + "_orders";
  }

  /** Returns the units by SKU. The scarce one is first. */
  static Map<Integer, Integer> listItems(int basket) {
    var random = new Random(basket);
    Map<Integer, Integer> items = new TreeMap<>(Map.of(SCARCE_SKU, 1));
    while (items.size() < SKUS_PER_BASKET) {
      items.put(random.nextInt(1, SKU_COUNT), random.nextInt(1, 4));
    }
    return items;
  }

  List<Transaction> createTransactions(Lodestar client) {
    Table inventory = client.openTable(getInventoryName());
    Table orders = client.openTable(getOrdersName());
    return IntStream.range(0, BASKET_COUNT)
        .mapToObj(basket -> createTransaction(inventory, orders, basket))
        .toList();
  }

  CompletableFuture<TransactionResult> commitBasket(
      Lodestar client, Transaction transaction, int basket) {
    // The key's time selects the coordinator.
    Instant creationTime = Instant.ofEpochMilli(startMillis - basket);
    return client.commitTransactionAsync(
        transaction, IdempotencyKeys.formatKey(creationTime, "basket-" + basket));
  }

  /** The order has no guard, so that nothing but its key keeps a basket from applying twice. */
  private static Transaction createTransaction(Table inventory, Table orders, int basket) {
    var transaction = new Transaction();
    listItems(basket)
        .forEach(
            (sku, units) ->
                transaction.addWrite(
                    inventory,
                    Write.update(Row.of("sku", sku), Assignment.addValue("stock", -units))
                        .withGuard(Guard.parse("stock >= " + units))));
    if (basket % 20 == 0) {
      // This locks a row that other baskets share, so that attempts conflict.
      Row key = Row.of("sku", 1 + basket % (SKU_COUNT - 1));
      transaction.addWrite(inventory, Write.update(key, Assignment.setValue("marker", basket)));
    }
    return transaction.addWrite(orders, Write.upsert(Row.of("basket", basket)));
  }
}
