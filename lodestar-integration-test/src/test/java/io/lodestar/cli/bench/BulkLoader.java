package io.lodestar.cli.bench;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.index.IndexOptions;
import io.lodestar.storage.index.engine.CacheCoverage;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.runs.RunEngine;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;

/** Writes generated rows straight into the index of a stopped node, without a changelog. */
final class BulkLoader extends RowIterator {
  private final Schema schema;
  private final ObjLongConsumer<RowBuilder> generator;
  private final long[] ids;
  private final long[] sortKeys;
  private final RowBuilder builder;
  private final ByteWriter row = new ByteWriter();
  private int next;

  /** {@code generator} fills in the row of an id, which is the key, from 0 to {@code rowCount}. */
  BulkLoader(Schema schema, int rowCount, ObjLongConsumer<RowBuilder> generator) {
    this.schema = schema;
    this.generator = generator;
    builder = new RowBuilder(schema);
    ids = LongStream.range(0, rowCount).toArray();
    ThreadLocal<RowBuilder> builders = ThreadLocal.withInitial(() -> new RowBuilder(schema));
    sortKeys =
        LongStream.range(0, rowCount)
            .parallel()
            .map(id -> computeSortKey(builders.get().clear().setLong(0, id).toKey()))
            .toArray();
    LongArrays.parallelRadixSort(sortKeys, ids);
  }

  /** Makes the rows the content of the only bucket in {@code directory}, and keeps its state. */
  void replaceRows(Path directory, long filterBudgetBytes) throws IOException {
    try (var environment = NettyEnvironment.forServer(TransportConfig.DEFAULT);
        var engine =
            new RunEngine(
                environment,
                new DiskScheduler(environment, new LocalDisk()),
                directory,
                new IndexOptions(8 * filterBudgetBytes).openMemory(),
                EngineOptions.DIRECT)) {
      IndexEngine.StoredBucket bucket = engine.recoverBuckets((_, _) -> {}).getFirst();
      encodeRow(0);
      var update =
          new IndexEngine.Update(
              engine.createPartition(bucket.groupId()),
              () -> this,
              ids.length,
              (long) ids.length * row.getLength(),
              bucket.state(),
              /* generation= */ 1,
              CacheCoverage.PARTIAL,
              /* stagedRanges= */ null);
      engine.beginCommit(List.of(update), List.of(bucket.partition())).runStep(Long.MAX_VALUE);
    }
  }

  @Override
  public boolean advance() {
    if (next == ids.length) {
      return false;
    }
    // Equal sort keys would have to be ordered by key bytes.
    if (next > 0 && sortKeys[next] == sortKeys[next - 1]) {
      throw new IllegalStateException("id " + ids[next] + " shares its sort key; change the count");
    }
    encodeRow(next++);
    setRow(row.getArray(), 0);
    return true;
  }

  private void encodeRow(int index) {
    generator.accept(builder.clear(), ids[index]);
    row.clear();
    row.reserve(RowLayout.HEADER_LENGTH);
    builder.writeKey(row);
    int valueOffset = row.getLength();
    builder.writeValue(row);
    RowLayout.writeHeader(
        row.getArray(),
        0,
        sortKeys[index],
        /* version= */ 0,
        valueOffset - RowLayout.HEADER_LENGTH,
        row.getLength() - valueOffset);
  }

  private long computeSortKey(byte[] key) {
    return RowLayout.computeSortKey(key, 0, key.length, schema.hashBucketKey(key, 0, key.length));
  }
}
