package io.lodestar.testkit.process;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.client.internal.ClientInternals.getContext;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Tables {@code k TYPE, v INT} for every key type, in which only the buckets of the selected keys
 * are readable: the files of the other buckets are corrupt. A query that succeeds has read no
 * other.
 */
public final class PruningTables {
  /**
   * The rows of the {@code selected} keys have {@code v} = 1, 2 and so on. Keys are in text form.
   */
  public record KeyCase(String table, String type, List<String> selected, List<String> others) {}

  public static final List<KeyCase> CASES =
      List.of(
          new KeyCase("k_boolean", "BOOLEAN", List.of("true"), List.of("false")),
          new KeyCase("k_int", "INT", List.of("-7", "2147483647"), List.of("1", "2")),
          new KeyCase("k_bigint", "BIGINT", List.of("5", "9007199254740993"), List.of("1", "2")),
          new KeyCase("k_float", "FLOAT", List.of("0.1", "-0.0"), List.of("1", "2")),
          new KeyCase("k_double", "DOUBLE", List.of("0.1", "-0.0"), List.of("1", "2")),
          new KeyCase("k_decimal", "DECIMAL(9,2)", List.of("1.5", "-3.25"), List.of("1", "2")),
          new KeyCase(
              "k_wide",
              "DECIMAL(30,2)",
              List.of("-1.5", "1234567890123456789012345678.25"),
              List.of("1", "2")),
          new KeyCase("k_string", "STRING", List.of("it's né ", ""), List.of("a", "b")),
          new KeyCase("k_bytes", "BYTES", List.of("AP9cJ0E=", "XHg0MQ=="), List.of("AA==", "AQ==")),
          new KeyCase(
              "k_date",
              "DATE",
              List.of("1969-12-31", "2027-01-01"),
              List.of("2000-01-01", "2000-01-02")),
          new KeyCase(
              "k_timestamp",
              "TIMESTAMP",
              List.of("1969-12-31T23:59:59.000001Z", "2027-01-01T00:00:00Z"),
              List.of("2000-01-01T00:00:00Z")),
          new KeyCase(
              "k_uuid",
              "UUID",
              List.of(
                  "00112233-4455-6677-8899-aabbccddeeff", "ffffffff-0000-0000-0000-000000000002"),
              List.of("00000000-0000-0000-0000-000000000001")));

  private static final int BUCKET_COUNT = 23;

  private PruningTables() {}

  public static void createTables(ProcessCluster cluster, Lodestar client) throws IOException {
    for (KeyCase keyCase : CASES) {
      client.createTable(
          TableSpec.of(keyCase.table(), Schema.parse("k " + keyCase.type() + ", v INT", "k"))
              .withBucketCount(BUCKET_COUNT)
              .withReplicaCount(1));
    }
    writeAndTier(client, KeyCase::selected);
    Set<Path> selectedFiles = listFiles(cluster, client);
    writeAndTier(
        client, keyCase -> listKeysOfOtherBuckets(client.openTable(keyCase.table()), keyCase));
    for (Path file : Sets.difference(listFiles(cluster, client), selectedFiles)) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
  }

  private static List<String> listKeysOfOtherBuckets(Table table, KeyCase keyCase) {
    Map<Integer, Long> endOffsets = table.newScan().plan().getEndOffsets().getOffsets();
    List<String> keys = new ArrayList<>();
    for (String key : keyCase.others()) {
      var builder = new RowBuilder(table.getSchema());
      builder.set(0, Values.parse(table.getSchema().getColumn(0), key));
      byte[] encoded = builder.toKey();
      if (endOffsets.getOrDefault(
              Schema.getBucket(Schema.hashKey(encoded, 0, encoded.length), BUCKET_COUNT), 0L)
          == 0) {
        keys.add(key);
      }
    }
    checkState(!keys.isEmpty(), "all keys of %s are in the selected buckets", keyCase);
    return keys;
  }

  private static void writeAndTier(Lodestar client, Function<KeyCase, List<String>> getKeys) {
    for (KeyCase keyCase : CASES) {
      Table table = client.openTable(keyCase.table());
      int value = 0;
      for (String key : getKeys.apply(keyCase)) {
        table.upsertRow(
            Row.of("k", Values.parse(table.getSchema().getColumn(0), key)).withValue("v", ++value));
      }
    }
    ClientContext context = getContext(client);
    for (KeyCase keyCase : CASES) {
      Table table = client.openTable(keyCase.table());
      long[] endOffsets =
          Longs.toArray(table.newScan().plan().getEndOffsets().getOffsets().values());
      var reference = HistoryRpcs.TableReference.of(table.getInfo());
      Polling.waitUntil(
          keyCase.table() + " is tiered",
          Duration.ofMinutes(1),
          () ->
              Arrays.equals(
                  endOffsets,
                  context
                      .await(() -> context.call(HistoryRpcs.GET_OFFSETS, reference))
                      .tieredOffsets()));
    }
  }

  private static Set<Path> listFiles(ProcessCluster cluster, Lodestar client) throws IOException {
    Set<Path> files = new HashSet<>();
    for (KeyCase keyCase : CASES) {
      UUID uuid = client.openTable(keyCase.table()).getInfo().uuid();
      try (Stream<Path> listing =
          Files.list(cluster.getDirectory().resolve("blob/tables/" + uuid + "/changelog"))) {
        listing.forEach(files::add);
      }
    }
    return files;
  }
}
