package io.lodestar.server.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.parquet.EncodedChanges;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TieringBufferTest {
  private static final Schema SCHEMA = Schema.parse("id BIGINT, note STRING", "id");
  private static final long GROUP_ID = 1L << 32;
  private static final int PAGE_BYTES = 500;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final EventLoop loop = newLoop();
  private long endOffset;
  private long timestampMicros = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void returnsRangesThatStartAtTheRequestedOffsetAndStaysWithinItsCapacity(long seed) {
    var random = new SplittableRandom(seed);
    long capacityBytes = seed % 2 == 0 ? 3000 : 1 << 20;
    var buffer =
        new TieringBuffer(
            loop,
            tasks::add,
            new TieringEncoderPool(1L << 30),
            MemoryAccount.withFixedLimit(capacityBytes),
            PAGE_BYTES);
    var entryEnds = new TreeSet<Long>();
    long offset = 0;
    int encodedCount = 0;
    for (int round = 0; round < 200; round++) {
      for (int count = 1 + random.nextInt(40); count > 0; count--) {
        timestampMicros += random.nextInt(50) == 0 ? TimeUnit.DAYS.toMicros(1) : 1;
        buffer.addBatch(GROUP_ID, 0, SCHEMA, createBatch(1 + random.nextInt(5)));
        entryEnds.add(endOffset);
        if (random.nextBoolean() && !tasks.isEmpty()) {
          tasks.remove().run();
        }
      }
      long limit = round == 199 ? endOffset : entryEnds.ceiling(endOffset - random.nextInt(10));
      while (offset < limit) {
        long nextOffset =
            switch (buffer.takeChanges(GROUP_ID, 0, SCHEMA, offset, limit)) {
              case null -> Math.min(limit, buffer.findStartOffset(GROUP_ID, 0, SCHEMA, offset));
              case ChangeRange.Batches(List<ChangeBatch> batches) -> {
                assertThat(batches.getFirst().baseOffset()).isEqualTo(offset);
                assertThat(batches.getLast().getEndOffset())
                    .isEqualTo(offset + batches.stream().mapToLong(ChangeBatch::changeCount).sum())
                    .isLessThanOrEqualTo(limit);
                yield batches.getLast().getEndOffset();
              }
              case ChangeRange.Encoded(EncodedChanges changes, long _, _) -> {
                encodedCount++;
                assertThat(changes.getStartOffset()).isEqualTo(offset);
                assertThat(ChangelogFile.getDay(changes.getMaxTimestampMicros()))
                    .isEqualTo(ChangelogFile.getDay(changes.getMinTimestampMicros()));
                yield changes.getEndOffset();
              }
              case ChangeRange.Unbuffered _ -> throw new AssertionError("expected null");
            };
        assertThat(nextOffset).isGreaterThan(offset).isIn(entryEnds);
        offset = nextOffset;
      }
      // An encoded page of this size has more metadata than its batches had.
      assertThat(buffer.getRetainedBytes()).isLessThanOrEqualTo(2 * capacityBytes);
    }
    runTasks();
    assertThat(encodedCount).isPositive();
    assertThat(buffer.getRetainedBytes()).isZero();
  }

  @Test
  void forgetsThePagesOfAnEarlierEpoch() {
    TieringBuffer buffer = createFilledBuffer();
    assertThat(buffer.takeChanges(GROUP_ID, 1, SCHEMA, 0, endOffset)).isNull();
    assertThat(buffer.getRetainedBytes()).isZero();
  }

  @Test
  void leavesAnEncodedPageToTheWalIfTheFileHasAnotherSchemaOrStartsWithinIt() {
    TieringBuffer buffer = createFilledBuffer();
    Schema extended = SCHEMA.withColumn(Column.parse("added INT"));
    assertThat(buffer.takeChanges(GROUP_ID, 0, extended, 0, endOffset)).isNull();
    long secondOffset = buffer.findStartOffset(GROUP_ID, 0, SCHEMA, 0);
    assertThat(buffer.takeChanges(GROUP_ID, 0, SCHEMA, secondOffset + 1, endOffset)).isNull();
    long thirdOffset = buffer.findStartOffset(GROUP_ID, 0, SCHEMA, 0);
    assertThat(buffer.takeChanges(GROUP_ID, 0, SCHEMA, thirdOffset, endOffset))
        .isInstanceOf(ChangeRange.Encoded.class);
  }

  @Test
  void refusesBatchesAfterGapUntilPagesAreTaken() {
    TieringBuffer buffer = createFilledBuffer();
    long retainedBytes = buffer.getRetainedBytes();
    createBatch(1);
    buffer.addBatch(GROUP_ID, 0, SCHEMA, createBatch(1));
    assertThat(buffer.getRetainedBytes()).isEqualTo(retainedBytes);

    buffer.discardPages(GROUP_ID, endOffset);
    buffer.addBatch(GROUP_ID, 0, SCHEMA, createBatch(1));
    assertThat(buffer.findStartOffset(GROUP_ID, 0, SCHEMA, 0)).isEqualTo(endOffset - 1);
  }

  private TieringBuffer createFilledBuffer() {
    var buffer =
        new TieringBuffer(
            loop,
            tasks::add,
            new TieringEncoderPool(1L << 30),
            MemoryAccount.withFixedLimit(1 << 20),
            PAGE_BYTES);
    for (int count = 0; count < 100; count++) {
      buffer.addBatch(GROUP_ID, 0, SCHEMA, createBatch(1));
    }
    runTasks();
    return buffer;
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private ChangeBatch createBatch(int changeCount) {
    var output = new ByteWriter();
    for (int index = 0; index < changeCount; index++) {
      RowBuilder row = new RowBuilder(SCHEMA).set("id", endOffset + index).set("note", "unchanged");
      ChangeWriter.writeChange(
          output, SCHEMA, ChangeReader.NO_OFFSET, row.toKey(), null, row.toValue());
    }
    endOffset += changeCount;
    byte[] array = output.toByteArray();
    return new ChangeBatch(
        0, endOffset - changeCount, timestampMicros, changeCount, array, 0, array.length);
  }

  /** The buffer uses only these two methods. */
  private EventLoop newLoop() {
    return (EventLoop)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "execute" -> tasks.add((Runnable) arguments[0]);
                  case "getNanoTime" -> 0L;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
