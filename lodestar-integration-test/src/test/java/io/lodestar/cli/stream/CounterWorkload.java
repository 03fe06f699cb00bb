package io.lodestar.cli.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Assignment;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.stream.Change;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Random increments and deletes, and a check of streams against their acknowledgments. */
final class CounterWorkload {
  static final Schema SCHEMA =
      Schema.parse("id INT, total BIGINT, write_id BIGINT, padding STRING", "id");
  private static final int KEY_COUNT = 500;

  private record Position(int bucket, long offset) {}

  private final Table table;
  private final SplittableRandom random = new SplittableRandom(1);

  /** The id of the write that was acknowledged at each position, or 0 for a delete. */
  private final Map<Position, Long> writeIds = new ConcurrentHashMap<>();

  private long lastWriteId;

  CounterWorkload(Table table) {
    this.table = table;
  }

  /** Submits writes and waits for their results. */
  void runWrites(int writeCount) {
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int i = 0; i < writeCount; i++) {
      Row key = Row.of("id", random.nextInt(KEY_COUNT));
      long writeId = random.nextInt(10) == 0 ? 0 : ++lastWriteId;
      Write write =
          writeId == 0
              ? Write.delete(key)
              : Write.update(
                  key,
                  Assignment.addValue("total", 1),
                  Assignment.setValue("write_id", writeId),
                  Assignment.setValue("padding", Long.toHexString(random.nextLong()).repeat(30)));
      results.add(table.writeAsync(write).thenAccept(result -> recordResult(result, writeId)));
    }
    results.forEach(CompletableFuture::join);
  }

  long getChangeCount() {
    return writeIds.size();
  }

  private void recordResult(WriteResult result, long writeId) {
    if (result instanceof WriteResult.Applied applied) {
      assertThat(writeIds.put(new Position(applied.bucket(), applied.offset()), writeId)).isNull();
    }
  }

  /** Checks one reader's changes: contiguous offsets, continuous images, acknowledged content. */
  final class Checker {
    private final Map<Integer, Long> positions;
    private final Map<Object, Optional<Row>> rows = new HashMap<>();
    private final Map<Position, Long> seenWriteIds = new HashMap<>();

    Checker(Map<Integer, Long> startOffsets) {
      positions = new TreeMap<>(startOffsets);
    }

    void checkChange(Change change) {
      assertThat(change.offset()).isEqualTo(positions.put(change.bucket(), change.offset() + 1));
      Object key = Objects.requireNonNullElse(change.after(), change.before()).getValue("id");
      Optional<Row> previous = rows.put(key, Optional.ofNullable(change.after()));
      if (previous != null) {
        assertThat(change.before()).isEqualTo(previous.orElse(null));
      }
      seenWriteIds.put(
          new Position(change.bucket(), change.offset()),
          change.after() == null ? 0L : (Long) change.after().getValue("write_id"));
    }

    Map<Integer, Long> getPositions() {
      return positions;
    }

    /** Requires that no write is in progress. Returns the number of changes that were read. */
    long checkAcknowledgments() {
      seenWriteIds.forEach(
          (position, id) -> assertThat(writeIds.get(position)).as("%s", position).isEqualTo(id));
      return seenWriteIds.size();
    }
  }
}
