import io.lodestar.client.Field;
import io.lodestar.client.Guard;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * A checkout that can neither oversell nor leak stock. One transaction records the order and its
 * lines, and takes the units of every product. docs/guides/orders-and-inventory.md explains it.
 *
 * <p>Arguments: the servers, and a prefix for the names of the tables that it creates.
 */
public final class CheckoutService {
  private static final Field<String> SKU = Field.ofString("sku");
  private static final NumericField<Long> STOCK = Field.ofLong("stock").asNotNull();
  private static final Field<String> ORDER_ID = Field.ofString("order_id");
  private static final Field<String> STATE = Field.ofString("state").asNotNull();
  private static final NumericField<Long> UNITS = Field.ofLong("units").asNotNull();
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final Lodestar client;
  private final Table inventory;
  private final Table orders;
  private final Table orderLines;

  CheckoutService(Lodestar client, String prefix) {
    this.client = client;
    inventory =
        client.createTable(TableSpec.of(prefix + "_inventory", SKU, STOCK).withPrimaryKey(SKU));
    orders =
        client.createTable(
            TableSpec.of(prefix + "_orders", ORDER_ID, STATE).withPrimaryKey(ORDER_ID));
    orderLines =
        client.createTable(
            TableSpec.of(prefix + "_order_lines", ORDER_ID, SKU, UNITS)
                .withPrimaryKey(ORDER_ID, SKU)
                .withBucketKey(ORDER_ID));
  }

  /** Repeating a call with the same {@code deliveryKey}, an idempotency key, adds nothing more. */
  void addStock(String deliveryKey, String sku, long units) {
    inventory.write(Write.update(Row.of(SKU, sku), STOCK.addValue(units)), deliveryKey);
  }

  long getStock(String sku) {
    return inventory.lookupRow(Row.of(SKU, sku)).map(row -> row.row().getValue(STOCK)).orElse(0L);
  }

  /**
   * Places an order of up to 49 products. Returns one that has too little stock, or nothing if the
   * order is placed.
   *
   * @param orderId a UUIDv7, and so an idempotency key: a repeated call gets the first one's result
   */
  Optional<String> placeOrder(String orderId, Map<String, Long> basket) {
    Row order = Row.of(ORDER_ID, orderId);
    // A repetition must have the same operations in the same order.
    List<String> skus = basket.keySet().stream().sorted().toList();
    var transaction = new Transaction();
    for (String sku : skus) {
      long units = basket.get(sku);
      if (units <= 0) {
        throw new IllegalArgumentException("the basket has " + units + " units of " + sku);
      }
      // An update that only adds lets concurrent checkouts share the row.
      transaction.addWrite(
          inventory,
          Write.update(Row.of(SKU, sku), STOCK.subtractValue(units))
              .withGuard(STOCK.isAtLeast(units)));
    }
    for (String sku : skus) {
      Row line = order.withValue(SKU, sku).withValue(UNITS, basket.get(sku));
      transaction.addWrite(orderLines, Write.upsert(line));
    }
    transaction.addWrite(
        orders, Write.upsert(order.withValue(STATE, "placed")).withGuard(Guard.rowIsAbsent()));

    if (!(commitWithRetries(transaction, orderId) instanceof TransactionResult.GuardFailed failed)) {
      return Optional.empty();
    } else if (failed.operationIndex() < skus.size()) {
      return Optional.of(skus.get(failed.operationIndex()));
    }
    throw new IllegalArgumentException("orderId=" + orderId + " belongs to another basket");
  }

  /** Returns the order's units to the stock, once, however often it is called. */
  boolean cancelOrder(String orderId) {
    Row order = Row.of(ORDER_ID, orderId);
    // The lines share a bucket, so they appear together, and they never change.
    List<Row> lines = orderLines.scanBucketKey(order).map(StoredRow::row).toList();
    if (lines.isEmpty()) {
      return false;
    }
    var transaction = new Transaction();
    transaction.addWrite(
        orders,
        Write.update(order, STATE.setValue("cancelled")).withGuard(STATE.isEqualTo("placed")));
    for (Row line : lines) {
      transaction.addWrite(
          inventory,
          Write.update(Row.of(SKU, line.getValue(SKU)), STOCK.addValue(line.getValue(UNITS))));
    }
    return commitWithRetries(transaction, IdempotencyKeys.generateKey()).isApplied();
  }

  private TransactionResult commitWithRetries(Transaction transaction, String key) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return client.commitTransaction(transaction, key);
      } catch (OutcomeUnknownException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT || Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  /** Races 1,000 baskets for 100 units of milk, and then cancels each order twice. */
  public static void main(String[] args) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(64);
    try (Lodestar client = Lodestar.connectToCluster(args[0])) {
      var service = new CheckoutService(client, args[1]);
      service.addStock(IdempotencyKeys.generateKey(), "milk", 100);
      service.addStock(IdempotencyKeys.generateKey(), "eggs", 5000);
      List<Callable<Boolean>> checkouts = new ArrayList<>();
      List<Callable<Boolean>> cancellations = new ArrayList<>();
      for (int index = 0; index < 1000; index++) {
        String orderId = IdempotencyKeys.generateKey();
        checkouts.add(() -> service.placeOrder(orderId, Map.of("milk", 1L, "eggs", 6L)).isEmpty());
        cancellations.add(() -> service.cancelOrder(orderId));
        cancellations.add(() -> service.cancelOrder(orderId));
      }
      service.printOutcome("placed", threads.invokeAll(checkouts));
      service.printOutcome("cancelled", threads.invokeAll(cancellations));
    } finally {
      threads.shutdown();
    }
  }

  private void printOutcome(String name, List<Future<Boolean>> results) throws Exception {
    int count = 0;
    for (Future<Boolean> result : results) {
      count += result.get() ? 1 : 0;
    }
    System.out.printf("%s=%d milk=%d eggs=%d%n", name, count, getStock("milk"), getStock("eggs"));
  }
}
