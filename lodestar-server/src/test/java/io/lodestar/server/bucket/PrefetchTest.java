package io.lodestar.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.runtime.ManualEventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.server.bucket.idempotency.KeyBudget;
import io.lodestar.server.bucket.idempotency.KeyPages;
import io.lodestar.server.bucket.idempotency.KeyStore;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.session.SessionLimits;
import io.lodestar.server.bucket.transaction.TransactionContext;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.BucketIndex.ProbeResult;
import io.lodestar.storage.index.BucketIndex.ReadCallback;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.storage.wal.Wal;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a leader overlaps the index reads of its queued writes. */
class PrefetchTest {
  private static final Schema SCHEMA = Schema.parse("id BIGINT", "id");
  private static final TableInfo TABLE =
      new TableInfo(1, new UUID(1, 1), "items", SCHEMA, 1, 3, Map.of());
  private static final int RUN_LENGTH = 20;

  private final ArrayDeque<ReadCallback> pendingReads = new ArrayDeque<>();
  private final ManualEventLoop loop = new ManualEventLoop(new SplittableRandom(1));
  private final MemoryBudget memory = new MemoryBudget(1 << 30);
  private final EvaluationMemory evaluationMemory = new EvaluationMemory(loop, memory, 1);
  private final RequestMetrics writeMetrics = new RequestMetrics();
  private BucketLeader leader = createLeader();
  private long deadlineNanos = Long.MAX_VALUE;

  /** Before the flush only the key 0 needs a read; afterwards every key does. */
  private boolean isFlushed;

  /** Read one at a time, such keys starved a bucket during a bulk load. */
  @Test
  void keysThatNeedReadOnlyAfterTheirPrefetchAreReadTogether() {
    submitBatch(0);
    submitBatch(RUN_LENGTH);
    assertThat(pendingReads).hasSize(1);

    isFlushed = true;
    pendingReads.remove().onRow(null);
    assertThat(leader.sealEntry()).isFalse();

    assertThat(pendingReads).hasSize(2 * RUN_LENGTH - 1);
  }

  @Test
  void expiredWritesReadNothing() {
    isFlushed = true;
    deadlineNanos = loop.getNanoTime();
    submitBatch(0);
    assertThat(leader.sealEntry()).isFalse();

    assertThat(pendingReads).isEmpty();
    assertThat(writeMetrics.getExpiredCount()).isEqualTo(RUN_LENGTH);
  }

  @ParameterizedTest
  @CsvSource({"150, 0", "250, 20"})
  void writesWhoseRowsWereReadExpireLater(int delayMillis, int expiredCount) {
    isFlushed = true;
    deadlineNanos = loop.getNanoTime() + 1;
    submitBatch(0);
    loop.advanceTime(Duration.ofMillis(delayMillis));
    pendingReads.forEach(read -> read.onRow(null));
    assertThat(leader.sealEntry()).isFalse();

    assertThat(writeMetrics.getExpiredCount()).isEqualTo(expiredCount);
  }

  @Test
  void bucketsShareALimitOnPendingReads() {
    isFlushed = true;
    for (int bucketIndex = 0; bucketIndex < 4; bucketIndex++) {
      leader = createLeader();
      for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
        submitBatch(batchIndex * RUN_LENGTH);
      }
    }
    assertThat(pendingReads)
        .hasSize(EvaluationMemory.MAX_PENDING_READ_COUNT + 2 * RowLoader.MIN_PREFETCH_COUNT);
  }

  private BucketLeader createLeader() {
    var context =
        new BucketContext(
            loop,
            new ClusterClock(loop),
            createStub(Wal.class),
            createStub(ShardIndex.class),
            createStub(ChangelogListener.class),
            createStub(IndexRecovery.class),
            createStub(HistoryFence.class),
            evaluationMemory,
            () -> SessionLimits.MAX,
            new EvaluationWorkspace(),
            new KeyBudget(memory.openAccount(MemoryPool.IDEMPOTENCY_KEYS, 1), Long.MAX_VALUE),
            new TransactionContext(loop, new ClusterClock(loop), () -> false),
            writeMetrics,
            new RequestMetrics(),
            Long.MAX_VALUE);
    BucketIndex index =
        Reflection.newProxy(
            BucketIndex.class, (_, method, arguments) -> callIndex(method, arguments));
    var rows =
        new BucketRows(
            context, index, StoredState.ofEmptyBucket(), createStub(Changelog.class), () -> {});
    rows.updateReadiness();
    var state = new LogState();
    var keyStore =
        new KeyStore(
            loop,
            new KeyPages(loop, context.wal(), 0),
            context.keyBudget(),
            Long.MAX_VALUE,
            state.getKeys());
    return new BucketLeader(context, createStub(Replica.class), state, keyStore, rows, TABLE, 0);
  }

  private Object callIndex(Method method, Object[] arguments) {
    if (method.getName().equals("probe")) {
      long id = Bytes.getLong((byte[]) arguments[0], (int) arguments[1]);
      return id == 0 || isFlushed ? ProbeResult.NEEDS_IO : ProbeResult.ABSENT;
    }
    if (method.getName().equals("read")) {
      pendingReads.add((ReadCallback) arguments[arguments.length - 1]);
    }
    return Defaults.defaultValue(method.getReturnType());
  }

  /** Submits a request batch of upserts whose ids equal their sequence numbers. */
  private void submitBatch(int firstId) {
    var frame = new ByteWriter();
    for (int id = firstId; id < firstId + RUN_LENGTH; id++) {
      var row = new RowBuilder(SCHEMA);
      row.setLong(0, id);
      var operation = new ByteWriter();
      OperationWriter.writeUpsert(operation, row, List.of());
      frame.writeSizedBytes(operation.toByteArray());
    }
    byte[] array = frame.toByteArray();
    leader.submit(
        createStub(Responder.class),
        new WriteRequestBatch(
            0,
            TABLE.getGroupId(0),
            1,
            1,
            1,
            0,
            0,
            firstId,
            RUN_LENGTH,
            array,
            0,
            array.length,
            /* arrivalNanos= */ 0,
            deadlineNanos,
            Caller.UNRESTRICTED));
  }

  private static <T> T createStub(Class<T> type) {
    return Reflection.newProxy(
        type, (_, method, _) -> Defaults.defaultValue(method.getReturnType()));
  }
}
