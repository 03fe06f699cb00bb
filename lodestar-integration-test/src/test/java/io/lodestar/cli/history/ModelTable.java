package io.lodestar.cli.history;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A table on a cluster of processes, and the acknowledged writes that it must reflect. */
final class ModelTable implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final int BUCKET_COUNT = 4;

  /** Makes every kind of maintenance happen within seconds. */
  static final Map<String, String> FAST_HISTORY =
      Map.of(
          "tiering.interval", "200ms",
          "wal.retained-size", "0",
          "history.plan-lifetime", "1s",
          "history.compaction-interval", "1s",
          "history.base-interval", "1s");

  private static final int KEY_COUNT = 500;

  /** {@code after} is null for a delete. */
  private record AppliedWrite(long key, Row after) {}

  private final Lodestar client;
  private final RandomGenerator random = new SplittableRandom(1);
  private final Map<Integer, SortedMap<Long, AppliedWrite>> logs = new ConcurrentHashMap<>();
  private final Table table;

  private ModelTable(ProcessCluster cluster, Function<Lodestar, Table> opener) {
    client =
        Lodestar.connectToCluster(
            ClientConfig.of(cluster.getServers()).withRequestTimeout(TIMEOUT));
    table = opener.apply(client);
    listBuckets().forEach(bucket -> logs.put(bucket, new ConcurrentSkipListMap<>()));
  }

  static ModelTable create(ProcessCluster cluster, String name, Map<String, String> options) {
    TableSpec spec =
        TableSpec.of(name, Schema.parse("id BIGINT, note STRING", "id"))
            .withBucketCount(BUCKET_COUNT)
            .withOptions(options);
    return new ModelTable(cluster, client -> client.createTable(spec));
  }

  /** Opens a restored table, which must have this one's writes below {@code endOffsets}. */
  ModelTable openCopy(ProcessCluster cluster, String name, Map<Integer, Long> endOffsets) {
    var copy = new ModelTable(cluster, copyClient -> copyClient.openTable(name));
    endOffsets.forEach(
        (bucket, end) -> copy.logs.get(bucket).putAll(logs.get(bucket).headMap(end)));
    return copy;
  }

  Lodestar getClient() {
    return client;
  }

  Table getTable() {
    return table;
  }

  void writeRandomRows(int count) {
    submitRandomRows(count, 10).join();
  }

  /** Upserts and deletes, so that keys are also inserted again. */
  CompletableFuture<Void> submitRandomRows(int count, int noteBytes) {
    var results = new CompletableFuture<?>[count];
    for (int index = 0; index < count; index++) {
      long key = random.nextLong(KEY_COUNT);
      byte[] note = new byte[noteBytes / 2];
      random.nextBytes(note);
      Row keyRow = Row.of("id", key);
      Row after =
          random.nextInt(5) == 0 ? null : keyRow.withValue("note", HexFormat.of().formatHex(note));
      results[index] =
          table
              .writeAsync(after == null ? Write.delete(keyRow) : Write.upsert(after))
              .thenAccept(
                  result -> {
                    if (result instanceof WriteResult.Applied(int bucket, long offset)) {
                      assertThat(logs.get(bucket).put(offset, new AppliedWrite(key, after)))
                          .isNull();
                    }
                  });
    }
    return CompletableFuture.allOf(results);
  }

  Map<Integer, Long> getEndOffsets() {
    Map<Integer, Long> offsets = new TreeMap<>();
    logs.forEach((bucket, log) -> offsets.put(bucket, (long) log.size()));
    return offsets;
  }

  HistoryRpcs.HistoryOffsets fetchHistoryOffsets() {
    var reference = HistoryRpcs.TableReference.of(table.getInfo());
    return getContext(client).call(HistoryRpcs.GET_OFFSETS, reference).join();
  }

  /** Waits until every acknowledged write is in history and has left the leaders' hot logs. */
  void awaitColdOnly() {
    var finder = new OffsetFinder(getContext(table));
    Polling.waitUntil(
        "the hot log is empty",
        TIMEOUT,
        () ->
            finder.findStatuses(listBuckets(), TIMEOUT).join().values().stream()
                .allMatch(status -> status.hotStartOffset() == logs.get(status.bucket()).size()));
  }

  /** Checks the stream from the earliest offsets, the current rows and lookups. */
  void verifyViews() {
    try (ChangeStream stream = table.openStream(StreamOptions.DEFAULT.withEnd(StreamEnd.CURRENT))) {
      Map<Integer, Long> positions = new TreeMap<>(stream.getStartOffsets().getOffsets());
      stream.forEachChange(
          change -> {
            assertThat(change.offset())
                .isEqualTo(positions.put(change.bucket(), change.offset() + 1));
            verifyChange(change);
          });
      assertThat(positions).isEqualTo(getEndOffsets());
    }
    verifyScan(getEndOffsets());
    Map<Long, Row> expected = replayWrites(getEndOffsets());
    List<Row> keys =
        IntStream.range(0, KEY_COUNT).mapToObj(key -> Row.of("id", (long) key)).toList();
    assertThat(table.lookupRows(keys).stream().flatMap(Optional::stream).map(StoredRow::row))
        .containsExactlyElementsOf(expected.values());
  }

  void verifyScan(Map<Integer, Long> endOffsets) {
    List<Row> rows = new ArrayList<>();
    table.newScan().asOfEndOffsets(endOffsets).forEachRow(rows::add);
    rows.sort(Comparator.comparing(row -> (Long) row.getValue("id")));
    assertThat(rows).containsExactlyElementsOf(replayWrites(endOffsets).values());
  }

  @Override
  public void close() {
    client.close();
  }

  private void verifyChange(Change change) {
    assertThat(change.after()).isEqualTo(logs.get(change.bucket()).get(change.offset()).after());
  }

  private Map<Long, Row> replayWrites(Map<Integer, Long> endOffsets) {
    Map<Long, Row> rows = new TreeMap<>();
    endOffsets.forEach(
        (bucket, end) ->
            logs.get(bucket)
                .headMap(end)
                .values()
                .forEach(write -> rows.compute(write.key(), (_, _) -> write.after())));
    return rows;
  }

  private static List<Integer> listBuckets() {
    return IntStream.range(0, BUCKET_COUNT).boxed().toList();
  }
}
