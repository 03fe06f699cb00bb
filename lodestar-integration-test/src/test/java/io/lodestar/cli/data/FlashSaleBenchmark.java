package io.lodestar.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.Field;
import io.lodestar.client.IdempotencyKeys;
import io.lodestar.client.Lodestar;
import io.lodestar.client.NumericField;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sells one item with idempotency keys, on one bucket of three local nodes. Some writes repeat a
 * recent key and must get its result, and the stock must show each key once. It is not part of the
 * test suite; docs/reference/performance.md has its command.
 */
class FlashSaleBenchmark {
  private static final int WRITES_PER_SECOND = Integer.getInteger("rate", 25_000);

  /** Above the default {@code session.timeout}, so that keys expire during the last minutes. */
  private static final int MINUTE_COUNT = Integer.getInteger("minutes", 15);

  /** Makes the keys of each minute share one time, so that no search can skip their segments. */
  private static final boolean SHARES_TIMES = Boolean.getBoolean("sharesTimes");

  /** With {@code kill} or {@code wipe}, one node after another suffers that fault. */
  private static final String FAULT = System.getProperty("fault", "none");

  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(30);
  private static final String HEAP_SIZE = System.getProperty("heap", "1536m");
  private static final int WRITES_PER_MINUTE = 60 * WRITES_PER_SECOND;
  private static final int WRITES_PER_REPETITION = 100;
  private static final int MAX_REPEATED_AGE_MINUTES = SHARES_TIMES ? 8 : 9;
  private static final long INITIAL_STOCK = 1L << 40;
  private static final NumericField<Long> ID = Field.ofLong("id");
  private static final NumericField<Long> STOCK = Field.ofLong("stock");
  private static final Row ITEM = Row.of(ID, 1L);
  private static final Write SALE =
      Write.update(ITEM, STOCK.subtractValue(1L)).withGuard(STOCK.isAtLeast(1L));

  /** By write, the offset of its first result, or 0 until that arrives. */
  private final AtomicIntegerArray offsets =
      new AtomicIntegerArray(MINUTE_COUNT * WRITES_PER_MINUTE);

  private final Recorder newKeyMicros = new Recorder(2);
  private final Recorder repetitionMicros = new Recorder(2);
  private final AtomicInteger incompleteCount = new AtomicInteger();
  private final AtomicInteger omittedKeyCount = new AtomicInteger();
  private final Multiset<String> failures = ConcurrentHashMultiset.create();
  private final SplittableRandom random = new SplittableRandom();
  private Instant startTime;
  private long startNanos;

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void measureFlashSale(@TempDir Path directory) throws InterruptedException {
    ClusterSpec spec =
        ClusterSpec.ofNodes(3)
            .withJvmOptions(List.of("-Xms" + HEAP_SIZE, "-Xmx" + HEAP_SIZE))
            .withSetting("shards.pinned", "false")
            .withSetting("shards", "2")
            .withSetting("wal.retained-size", "256MiB");
    try (ProcessCluster cluster = ProcessCluster.start(directory, spec);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Table table =
          client.createTable(TableSpec.of("sale", ID, STOCK).withPrimaryKey(ID).withBucketCount(1));
      table.upsertRow(ITEM.withValue(STOCK, INITIAL_STOCK));
      startTime = Instant.now();
      startNanos = System.nanoTime();
      var faults =
          CompletableFuture.runAsync(() -> injectFaults(cluster), Thread::startVirtualThread);
      for (int minute = 0; minute < MINUTE_COUNT; minute++) {
        submitMinute(table, minute);
        System.out.printf(
            "minute %2d: new keys %s; repetitions %s; %d omitted; %d failures%n",
            minute + 1,
            formatLatencies(newKeyMicros),
            formatLatencies(repetitionMicros),
            omittedKeyCount.get(),
            failures.size());
      }
      faults.join();
      while (incompleteCount.get() > 0) {
        Thread.sleep(10);
      }

      assertThat(failures.entrySet()).isEmpty();
      assertThat(table.lookupRow(ITEM).orElseThrow().row().getValue(STOCK))
          .isEqualTo(INITIAL_STOCK - offsets.length());
      if (MINUTE_COUNT >= 13) {
        assertThatThrownBy(() -> table.write(SALE, formatKey(0)))
            .isInstanceOf(OutcomeUnknownException.class);
      }
    }
  }

  private static void injectFaults(ProcessCluster cluster) {
    long faultCount =
        FAULT.equals("none") ? 0 : Duration.ofMinutes(MINUTE_COUNT).dividedBy(FAULT_INTERVAL) - 2;
    for (int index = 0; index < faultCount; index++) {
      Uninterruptibles.sleepUninterruptibly(FAULT_INTERVAL);
      int nodeId = index % 3 + 1;
      cluster.killNode(nodeId);
      if (FAULT.equals("wipe")) {
        cluster.wipeDisk(nodeId);
      }
      cluster.startNode(nodeId);
    }
  }

  private void submitMinute(Table table, int minute) {
    for (int index = minute * WRITES_PER_MINUTE;
        index < (minute + 1) * WRITES_PER_MINUTE;
        index++) {
      long dueNanos = startNanos + getDelayNanos(index);
      while (System.nanoTime() - dueNanos < 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      submitSale(table, index, dueNanos, newKeyMicros);
      if (index % WRITES_PER_REPETITION == 0) {
        int minIndex = Math.max(0, index - MAX_REPEATED_AGE_MINUTES * WRITES_PER_MINUTE);
        submitSale(table, random.nextInt(minIndex, index + 1), dueNanos, repetitionMicros);
      }
    }
  }

  /** Latency counts from the write's scheduled time. */
  private void submitSale(Table table, int index, long dueNanos, Recorder latencyMicros) {
    incompleteCount.incrementAndGet();
    var unused =
        table
            .writeAsync(SALE, formatKey(index))
            .whenComplete(
                (result, failure) -> {
                  latencyMicros.recordValue(
                      TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNanos));
                  if (result instanceof WriteResult.Applied(int _, long offset)) {
                    int firstOffset = offsets.compareAndExchange(index, 0, (int) offset);
                    if (firstOffset != 0 && firstOffset != offset) {
                      failures.add("a repetition got another offset");
                    }
                  } else if (FAULT.equals("wipe")
                      && offsets.get(index) != 0
                      && String.valueOf(failure).contains("horizon")) {
                    // The leader was rebuilt from a snapshot, which omits the older keys.
                    omittedKeyCount.incrementAndGet();
                  } else {
                    failures.add(
                        String.valueOf(failure == null ? result : failure).replaceAll("\\d+", "N"));
                  }
                  incompleteCount.decrementAndGet();
                });
  }

  private String formatKey(int index) {
    int timeIndex = SHARES_TIMES ? index - index % WRITES_PER_MINUTE : index;
    return IdempotencyKeys.formatKey(
        startTime.plusNanos(getDelayNanos(timeIndex)), "order-" + index);
  }

  private static long getDelayNanos(int index) {
    return TimeUnit.SECONDS.toNanos(index) / WRITES_PER_SECOND;
  }

  private static String formatLatencies(Recorder recorder) {
    Histogram micros = recorder.getIntervalHistogram();
    return "%d, p50 %.1f ms, p99 %.1f ms, max %.0f ms"
        .formatted(
            micros.getTotalCount(),
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getMaxValue() / 1e3);
  }
}
