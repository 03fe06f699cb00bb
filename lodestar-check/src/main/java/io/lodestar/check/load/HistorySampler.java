package io.lodestar.check.load;

import static io.lodestar.client.internal.ClientInternals.getContext;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import io.lodestar.check.endpoint.CommandEndpoint;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.client.Table;
import io.lodestar.client.internal.stream.BucketStatus;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.testkit.event.Event.TieredOffset;
import io.lodestar.testkit.event.EventLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Records the tiered offsets of a table. Thread-safe. */
final class HistorySampler {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final EventLog log;
  private final Table table;
  private final CommandEndpoint command;
  private final OffsetFinder finder;
  private final List<Integer> buckets;

  HistorySampler(EventLog log, Table table, CommandEndpoint command) {
    this.log = log;
    this.table = table;
    this.command = command;
    finder = new OffsetFinder(getContext(table));
    buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
  }

  void sampleWithCommand() {
    long startNanos = log.getNanos();
    for (JsonNode line : command.runCommand("table", "buckets", table.getInfo().name())) {
      long tieredOffset = line.required("tiered_offset").asLong(-1);
      if (tieredOffset >= 0) {
        log.addEvent(new TieredOffset(startNanos, line.required("bucket").asInt(), tieredOffset));
      }
    }
  }

  /** Returns a request that fails until history reaches the end offsets that it first found. */
  Runnable createCatchUpCheck() {
    Supplier<TablePosition> endOffsets =
        Suppliers.memoize(() -> finder.findEndOffsets(buckets).join());
    return () -> checkTieredOffsets(endOffsets.get().getOffsets());
  }

  private void checkTieredOffsets(Map<Integer, Long> endOffsets) {
    long startNanos = log.getNanos();
    Map<Integer, Long> tieredOffsets =
        Maps.transformValues(
            finder.findStatuses(buckets, STATUS_TIMEOUT).join(), BucketStatus::tieredOffset);
    tieredOffsets.forEach(
        (bucket, offset) -> log.addEvent(new TieredOffset(startNanos, bucket, offset)));
    if (endOffsets.entrySet().stream()
        .anyMatch(end -> tieredOffsets.getOrDefault(end.getKey(), -1L) < end.getValue())) {
      throw new UnavailableException("a tiered offset is below its end offset");
    }
  }
}
