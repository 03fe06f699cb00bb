package io.lodestar.check.load;

import io.lodestar.check.endpoint.Endpoint;
import io.lodestar.check.endpoint.UnavailableException;
import io.lodestar.testkit.event.StreamQuery;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A reader of all changes that resumes at its own offsets after a failure. */
final class ResumingReader {
  private final RecordingClient client;
  private final String name;
  private final Function<StreamQuery, Endpoint.ChangeSource> opener;
  private final Map<Integer, Long> positions = new ConcurrentHashMap<>();

  ResumingReader(
      RecordingClient client,
      String name,
      Function<StreamQuery, Endpoint.ChangeSource> opener,
      int bucketCount) {
    this.client = client;
    this.name = name;
    this.opener = opener;
    IntStream.range(0, bucketCount).forEach(bucket -> positions.put(bucket, 0L));
  }

  /** Reads one stream until it fails, or {@code isRunning} is false. */
  void followChanges(BooleanSupplier isRunning) {
    client.readStream(
        name,
        StreamQuery.ofOffsets(positions, true),
        opener,
        change -> {
          if (change != null) {
            positions.put(change.bucket(), change.offset() + 1);
          }
          return isRunning.getAsBoolean();
        });
  }

  void checkPositions(Map<Integer, Long> endOffsets) {
    if (endOffsets.entrySet().stream()
        .anyMatch(end -> positions.getOrDefault(end.getKey(), 0L) < end.getValue())) {
      throw new UnavailableException("the follower is at " + positions + ", below " + endOffsets);
    }
  }
}
