package io.lodestar.kafka.log;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.stream.ChangeStream;
import io.lodestar.core.stream.ChangeCursor;
import io.lodestar.kafka.table.EpochOffset;
import io.lodestar.kafka.table.TableSource;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Finds records by time. */
public final class TimeIndex {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** A record's offset and timestamp. */
  public record TimedOffset(long offset, long timestampMillis) {}

  private TimeIndex() {}

  /** Returns the first record at or after a time, for each partition of {@code ends} with one. */
  public static Map<Integer, TimedOffset> findRecords(
      TopicLog log, Map<Integer, EpochOffset> ends, long timestampMillis) {
    try {
      // The search reads history, so it needs a cursor's memory.
      return CompletableFuture.supplyAsync(
              () -> searchTable(log.getSource(), ends, timestampMillis),
              log.resources::submitCursor)
          .join();
    } catch (CompletionException e) {
      throw TopicDirectory.convertFailure(requireNonNull(e.getCause()));
    }
  }

  private static Map<Integer, TimedOffset> searchTable(
      TableSource source, Map<Integer, EpochOffset> ends, long timestampMillis) {
    Map<Integer, Long> earliestOffsets = source.findEarliestOffsets(ends.keySet());
    Map<Integer, EpochOffset> rangeStarts = new HashMap<>();
    Map<Integer, EpochOffset> rangeEnds = new HashMap<>();
    source
        .findOffsetsAt(ends.keySet(), TimeUnit.MILLISECONDS.toMicros(timestampMillis))
        .forEach(
            (bucket, foundOffset) -> {
              EpochOffset end = requireNonNull(ends.get(bucket));
              long offset = Math.max(foundOffset, requireNonNull(earliestOffsets.get(bucket)));
              if (offset < end.offset()) {
                rangeStarts.put(bucket, new EpochOffset(offset, end.epoch()));
                rangeEnds.put(bucket, new EpochOffset(offset + 1, end.epoch()));
              }
            });
    Map<Integer, TimedOffset> records = new HashMap<>();
    if (!rangeStarts.isEmpty()) {
      try (ChangeStream stream = source.openRange(rangeStarts, rangeEnds)) {
        while (!stream.isFinished()) {
          for (ChangeCursor cursor = stream.poll(POLL_TIMEOUT); cursor.next(); ) {
            records.put(
                cursor.getBucket(),
                new TimedOffset(cursor.getOffset(), cursor.getTimestampMicros() / 1000));
          }
        }
      }
    }
    return records;
  }
}
