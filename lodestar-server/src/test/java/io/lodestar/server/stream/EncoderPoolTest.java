package io.lodestar.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.Compression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EncoderPoolTest {
  private static final Schema SCHEMA = Schema.parse("id INT, data BYTES", "id");
  private static final int CHANNEL_COUNT = 100;

  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private int heldBlockCount;
  private int maxHeldBlockCount;

  @Test
  void holdsFewBlocksOfPublicationsWithManyChannelsAndKeepsTheirOrder() {
    Executor executor =
        task -> {
          maxHeldBlockCount = Math.max(maxHeldBlockCount, ++heldBlockCount);
          task.run();
        };
    var pool = new EncoderPool(loop, executor, Compression.LZ4);
    List<ChangeBatch> batches = List.of(createBatchOfOneMegabyte());
    List<Integer> events = new ArrayList<>();
    int eventCount = 0;
    for (int publication = 0; publication < 2; publication++) {
      EncoderPool.Job job = pool.startJob();
      for (int channel = 0; channel < CHANNEL_COUNT; channel++) {
        int event = eventCount++;
        job.encodeBlocks(
            SCHEMA,
            batches,
            BitSet.valueOf(new long[] {0b11}),
            _ -> {
              heldBlockCount--;
              events.add(event);
            });
      }
      int event = eventCount++;
      job.finishSubmission(() -> events.add(event));
    }
    while (loop.hasDueTask()) {
      loop.runNextTask();
    }

    assertThat(events).isEqualTo(IntStream.range(0, eventCount).boxed().toList());
    assertThat(maxHeldBlockCount).isBetween(2, 18);
    assertThat(pool.getPendingByteCount()).isZero();
  }

  private static ChangeBatch createBatchOfOneMegabyte() {
    RowBuilder row = new RowBuilder(SCHEMA).set("id", 1).set("data", new byte[1_000_000]);
    var output = new ByteWriter();
    ChangeWriter.writeChange(output, SCHEMA, -1, row.toKey(), null, row.toValue());
    return new ChangeBatch(0, 0, 1, 1, output.getArray(), 0, output.getLength());
  }
}
