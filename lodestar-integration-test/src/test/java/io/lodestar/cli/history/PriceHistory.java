package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.iceberg.TableKind;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The table {@code prices}, for point-in-time joins. Its first changes have expired, several
 * changes of a key share each timestamp, and some are deletes. Each event expects the price that a
 * scan as of its time returns.
 */
final class PriceHistory {
  static final int BUCKET_COUNT = 4;

  /** Only expired changes wrote the keys of the last shop. */
  private static final int SHOP_COUNT = 10;

  private static final int SKU_COUNT = 2;
  private static final int BATCH_COUNT = 60;
  private static final String NO_PRICE = "null";

  record Event(int shop, String sku, Instant time, String expectedPrice) {}

  private final RandomGenerator random = new SplittableRandom(1);
  private final Table table;
  private final BlobInspector inspector;
  private final List<Event> events = new ArrayList<>();
  private final Instant expiredTime;

  /** The cluster must write bases often. */
  PriceHistory(Lodestar client, BlobStore blobs) {
    Schema schema =
        Schema.parse("shop INT, sku STRING, price BIGINT", "shop", "sku").withBucketKey("shop");
    table =
        client.createTable(
            TableSpec.of("prices", schema).withBucketCount(BUCKET_COUNT).withReplicaCount(1));
    inspector = new BlobInspector(blobs, table.getInfo());
    expiredTime = Instant.now();
    for (int shop = 0; shop < SHOP_COUNT; shop++) {
      table.upsertRow(createKey(shop, "sku0").withValue("price", (long) shop));
    }
    awaitTiering();
    client.getAdmin().setTableOptionsAndExpireHistory("prices", Map.of("retention", "1s"));
    inspector.awaitHead("all changes have expired", head -> head.segments().isEmpty());
    client.getAdmin().setTableOptions("prices", Map.of("retention", "forever"));

    Instant start = Instant.now();
    writeBatches();
    inspector.awaitHead(
        "a bucket has a base between the events",
        head -> !Arrays.equals(TableKind.SNAPSHOT.getEndOffsets(head), head.earliestOffsets()));
    writeBatches();
    awaitTiering();
    addEvents(start);
  }

  Table getTable() {
    return table;
  }

  BlobInspector getInspector() {
    return inspector;
  }

  Instant getExpiredTime() {
    return expiredTime;
  }

  Instant getStart() {
    return events.stream().map(Event::time).min(Comparator.naturalOrder()).orElseThrow();
  }

  Instant getEnd() {
    return events.stream().map(Event::time).max(Comparator.naturalOrder()).orElseThrow();
  }

  /** Returns the relation {@code events(id, shop, sku, event_time)} in SQL. */
  String formatEvents(String timestampType) {
    return IntStream.range(0, events.size())
        .mapToObj(
            id ->
                "(%d, %d, '%s', %s '%s')"
                    .formatted(
                        id,
                        events.get(id).shop(),
                        events.get(id).sku(),
                        timestampType,
                        events.get(id).time()))
        .collect(Collectors.joining(", ", "(VALUES ", ") AS events(id, shop, sku, event_time)"));
  }

  /** Returns the documented join of {@code events} and {@code versions}. */
  static String formatJoin(String events, String versions) {
    return """
        SELECT events.id, versions.price FROM %s LEFT JOIN %s versions \
        ON versions.shop = events.shop AND versions.sku = events.sku \
        AND events.event_time >= versions._valid_from AND events.event_time < versions._valid_to\
        """
        .formatted(events, versions);
  }

  /** Expects exactly one of {@code rows} for each event, with its id and price. */
  void verifyJoin(List<JsonNode> rows) {
    assertThat(rows)
        .extracting(row -> row.get("id") + "=" + row.get("price"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, events.size())
                .mapToObj(id -> id + "=" + events.get(id).expectedPrice())
                .toList());
  }

  private void writeBatches() {
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      Row key = createKey(random.nextInt(SHOP_COUNT - 1), "sku" + random.nextInt(SKU_COUNT));
      List<Write> writes = new ArrayList<>();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        writes.add(
            random.nextInt(4) == 0
                ? Write.delete(key)
                : Write.upsert(key.withValue("price", random.nextLong(100, 1_000_000))));
      }
      WriteResult unused = table.write(Write.batch(writes));
    }
  }

  /** Adds events just before and at the times of the changes. */
  private void addEvents(Instant start) {
    Map<Event, List<ChangeType>> typesByInstant = new HashMap<>();
    try (ChangeStream stream =
        table.openStream(
            StreamOptions.DEFAULT
                .withStart(new StreamStart.AtTime(start))
                .withEnd(StreamEnd.CURRENT))) {
      stream.forEachChange(
          change -> {
            Row row = change.after() == null ? change.before() : change.after();
            var instant =
                new Event(
                    (int) row.getValue("shop"),
                    (String) row.getValue("sku"),
                    change.timestamp(),
                    NO_PRICE);
            typesByInstant.computeIfAbsent(instant, _ -> new ArrayList<>()).add(change.type());
          });
    }
    assertThat(typesByInstant.values())
        .anyMatch(types -> types.size() > 1 && types.getLast() == ChangeType.UPDATE)
        .anyMatch(types -> types.size() > 1 && types.getLast() == ChangeType.DELETE)
        .anyMatch(types -> types.size() > 1 && types.getFirst() == ChangeType.DELETE);
    for (Event instant : typesByInstant.keySet()) {
      addEvent(instant.shop(), instant.sku(), instant.time());
      addEvent(instant.shop(), instant.sku(), instant.time().minus(1, ChronoUnit.MICROS));
    }
    addEvent(SHOP_COUNT, "sku0", getEnd());
    addEvent(SHOP_COUNT - 1, "sku0", getEnd());
    assertThat(events.getLast().expectedPrice()).isNotEqualTo(NO_PRICE);
  }

  private void addEvent(int shop, String sku, Instant time) {
    List<String> prices = new ArrayList<>(List.of(NO_PRICE));
    table
        .newScan()
        .asOfTime(time)
        .filter("shop = %d AND sku = '%s'".formatted(shop, sku))
        .forEachRow(row -> prices.add(String.valueOf(row.getValue("price"))));
    events.add(new Event(shop, sku, time, prices.getLast()));
  }

  private void awaitTiering() {
    long changeCount =
        table.newScan().plan().getEndOffsets().getOffsets().values().stream()
            .mapToLong(Long::longValue)
            .sum();
    inspector.awaitHead(
        "all changes are tiered",
        head -> Arrays.stream(head.tiered().offsets()).sum() == changeCount);
  }

  private static Row createKey(int shop, String sku) {
    return Row.of("shop", shop).withValue("sku", sku);
  }
}
