package io.lodestar.flink.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.core.history.TermLog;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TestCluster;
import io.lodestar.flink.source.FetchedBatch.Element;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.connector.base.source.reader.splitreader.SplitsAddition;
import org.apache.flink.table.data.RowData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class BucketFetcherIT {
  private static final int ROW_COUNT = 3000;

  @Test
  void resumesInsideSnapshotAndContinuesWithLaterChanges(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory)) {
      Table table = cluster.createTable("t", "id INT, stock BIGINT", "id");
      addToAllRows(table);
      addToAllRows(table);
      TableBinding binding = cluster.getAddress().bindTable("t");
      Map<Integer, BucketSplit> splits = new TreeMap<>();
      LodestarSource.forChanges(binding, StartupMode.SNAPSHOT)
          .planSplits()
          .forEach(split -> splits.put(split.bucket(), split));
      addToAllRows(table);
      Map<Integer, List<String>> histories = new HashMap<>();

      // Each round is a restart from a checkpoint, which falls inside a batch.
      for (int round = 0; round < 6; round++) {
        fetchElements(binding, splits, ROW_COUNT / 3, histories);
      }

      assertThat(histories).hasSize(ROW_COUNT);
      assertThat(Set.copyOf(histories.values())).containsExactly(List.of("+I2", "+U3"));
      assertThat(LodestarSource.forChanges(binding, StartupMode.LATEST).planSplits())
          .extracting(split -> List.of(split.position(), (long) split.term()))
          .containsExactlyElementsOf(
              splits.values().stream()
                  .map(split -> List.of(split.position(), (long) split.term()))
                  .toList());

      Map<Integer, BucketSplit> diverged = new TreeMap<>(splits);
      diverged.replaceAll(
          (bucket, split) -> split.withPosition(split.epoch(), split.term() ^ 1, split.position()));
      assertThatThrownBy(() -> fetchElements(binding, diverged, 1, histories))
          .hasMessageContaining("has another change at offset");

      cluster.client.getAdmin().dropTable("t");
      cluster.createTable("t", "id INT, stock BIGINT", "id");
      assertThatThrownBy(() -> fetchElements(binding, splits, 1, histories))
          .hasMessageContaining("was created again");
    }
  }

  @Test
  void splitOfRelease030HasNoTerm() throws IOException {
    var uuid = new UUID(0, 0);
    byte[] version4 = HexFormat.of().parseHex("00".repeat(16) + "0301090705");

    assertThat(CheckpointSerializers.SPLIT.deserialize(4, version4))
        .isEqualTo(new BucketSplit(uuid, 3, 1, TermLog.UNKNOWN, 9, 7, 5));
  }

  private static void fetchElements(
      TableBinding binding,
      Map<Integer, BucketSplit> splits,
      int count,
      Map<Integer, List<String>> histories)
      throws IOException {
    List<BucketSplit> restored = new ArrayList<>();
    for (BucketSplit split : splits.values()) {
      var serializer = CheckpointSerializers.SPLIT;
      restored.add(serializer.deserialize(serializer.getVersion(), serializer.serialize(split)));
    }
    List<Element> elements = new ArrayList<>();
    try (var fetcher = new BucketFetcher(binding, true, List.of(), null)) {
      fetcher.handleSplitsChanges(new SplitsAddition<>(restored));
      while (elements.size() < count) {
        FetchedBatch batch = fetcher.fetch();
        while (batch.nextSplit() != null) {
          Stream.generate(batch::nextRecordFromSplit)
              .takeWhile(Objects::nonNull)
              .forEach(elements::add);
        }
      }
    }
    for (Element element : elements.subList(0, count)) {
      RowData row = element.row();
      histories
          .computeIfAbsent(row.getInt(0), id -> new ArrayList<>())
          .add(row.getRowKind().shortString() + row.getLong(1));
      splits.compute(
          element.bucket(),
          (bucket, split) ->
              split.withPosition(element.epoch(), element.term(), element.offset() + 1));
    }
  }

  private static void addToAllRows(Table table) {
    IntStream.range(0, ROW_COUNT)
        .mapToObj(
            id -> table.writeAsync(Write.update(Row.of("id", id), Assignment.addValue("stock", 1))))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
