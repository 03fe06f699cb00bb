import io.lodestar.client.Field;
import io.lodestar.client.Guard;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * A checkout that cannot oversell. A product's stock and its reservations share a bucket key, so one
 * atomic batch takes the units and records the order.
 *
 * <p>Arguments: the servers, and the name of a table to create.
 */
public final class CheckoutService {
  private static final Field<String> SKU = Field.ofString("sku");
  private static final Field<String> ORDER_ID = Field.ofString("order_id");
  private static final NumericField<Long> UNITS = Field.ofLong("units").asNotNull();

  /** The order id of the row that holds a product's unreserved units. */
  private static final String STOCK_ROW = "";

  private final Table table;

  CheckoutService(Table table) {
    this.table = table;
  }

  /** Repeating a call with the same {@code deliveryKey}, an idempotency key, adds nothing more. */
  void addStock(String deliveryKey, String sku, long units) {
    table.write(Write.update(createKey(sku, STOCK_ROW), UNITS.addValue(units)), deliveryKey);
  }

  long getStock(String sku) {
    return table
        .lookupRow(createKey(sku, STOCK_ROW))
        .map(stored -> stored.row().getValue(UNITS))
        .orElse(0L);
  }

  /** Returns whether the order holds a reservation. Repeating a call reserves nothing more. */
  boolean reserve(String orderId, String sku, long units) {
    if (orderId.equals(STOCK_ROW) || units <= 0) {
      throw new IllegalArgumentException("orderId is empty, or units=" + units + " is below 1");
    }
    Row reservation = createKey(sku, orderId);
    Write checkout =
        Write.batch(
            Write.upsert(reservation.withValue(UNITS, units)).withGuard(Guard.rowIsAbsent()),
            Write.update(createKey(sku, STOCK_ROW), UNITS.subtractValue(units))
                .withGuard(UNITS.isAtLeast(units)));
    while (true) {
      try {
        // A failed guard means either too little stock or an earlier reservation of this order.
        return table.write(checkout).isApplied() || table.lookupRow(reservation).isPresent();
      } catch (OutcomeUnknownException e) {
        // The guard on the reservation makes another attempt safe.
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
  }

  private static Row createKey(String sku, String orderId) {
    return Row.of(SKU, sku).withValue(ORDER_ID, orderId);
  }

  /** Races 1,000 orders, each submitted twice, for 100 units. */
  public static void main(String[] args) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(64);
    try (Lodestar client = Lodestar.connectToCluster(args[0])) {
      var spec =
          TableSpec.of(args[1], SKU, ORDER_ID, UNITS).withPrimaryKey(SKU, ORDER_ID).withBucketKey(SKU);
      var checkout = new CheckoutService(client.createTable(spec));
      String deliveryKey = IdempotencyKeys.generateKey();
      checkout.addStock(deliveryKey, "milk", 100);
      checkout.addStock(deliveryKey, "milk", 100);
      List<Callable<Boolean>> attempts = new ArrayList<>();
      for (int attempt = 0; attempt < 2000; attempt++) {
        String orderId = "order-" + attempt / 2;
        attempts.add(() -> checkout.reserve(orderId, "milk", 1));
      }
      int confirmationCount = 0;
      for (Future<Boolean> confirmed : threads.invokeAll(attempts)) {
        confirmationCount += confirmed.get() ? 1 : 0;
      }
      System.out.printf(
          "confirmations=%d reservations=%d stock=%d%n",
          confirmationCount,
          checkout.table.scanBucketKey(Row.of(SKU, "milk")).count() - 1,
          checkout.getStock("milk"));
    } finally {
      threads.shutdown();
    }
  }
}
