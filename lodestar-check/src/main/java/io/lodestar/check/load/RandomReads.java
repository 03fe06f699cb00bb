package io.lodestar.check.load;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.lodestar.check.endpoint.CommandEndpoint;
import io.lodestar.check.endpoint.Endpoint;
import io.lodestar.check.endpoint.JavaEndpoint;
import io.lodestar.check.endpoint.TextFormats;
import io.lodestar.testkit.event.ScanParameters;
import io.lodestar.testkit.event.StreamQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Scans and short streams at random positions. Each method makes one request. */
final class RandomReads {
  private final RecordingClient client;
  private final RequestGenerator generator;
  private final SelectionGenerator selections;
  private final long startMicros = getWallClockMicros();

  RandomReads(RecordingClient client, RequestGenerator generator, SelectionGenerator selections) {
    this.client = client;
    this.generator = generator;
    this.selections = selections;
  }

  void scanOwner(JavaEndpoint endpoint) {
    client.scanRows(
        endpoint.getName(),
        new ScanParameters(null, null, null, List.of(), generator.drawKey().owner()),
        endpoint::scanRows);
  }

  void scanTable(Endpoint endpoint) {
    Map<Integer, Long> offsets = drawOffsets();
    boolean usesOffsets = !offsets.isEmpty() && ThreadLocalRandom.current().nextInt(3) == 0;
    client.scanRows(
        endpoint.getName(),
        usesOffsets
            ? new ScanParameters(
                null, offsets, selections.drawColumns(List.of()), selections.drawFilter(), null)
            : drawScanWithoutOffsets(),
        endpoint::scanRows);
  }

  /** Waits before it scans, because a cluster whose clocks are slightly behind refuses the time. */
  void scanAsOfNow(Endpoint endpoint) {
    long timeMicros = getWallClockMicros();
    sleepUninterruptibly(Duration.ofSeconds(1));
    client.scanRows(
        endpoint.getName(),
        new ScanParameters(timeMicros, null, null, List.of(), null),
        endpoint::scanRows);
  }

  /** Reads a few thousand changes, and sometimes stalls so that its position leaves the hot log. */
  void replayChanges(Endpoint endpoint) {
    Random random = ThreadLocalRandom.current();
    Map<Integer, Long> offsets = drawOffsets();
    var start =
        offsets.isEmpty() || random.nextInt(3) == 0
            ? StreamQuery.Start.TIME
            : StreamQuery.Start.OFFSETS;
    var query =
        new StreamQuery(
            start,
            offsets,
            drawTimeMicros(),
            false,
            selections.drawColumns(List.of()),
            random.nextInt(4) == 0);
    readWithStalls(endpoint.getName(), query, endpoint::openStream);
  }

  /** For an interface that has neither projections nor exact times. */
  void replayFromOffsets(String name, Function<StreamQuery, Endpoint.ChangeSource> opener) {
    Map<Integer, Long> offsets = drawOffsets();
    if (!offsets.isEmpty()) {
      readWithStalls(name, StreamQuery.ofOffsets(offsets, false), opener);
    }
  }

  private void readWithStalls(
      String name, StreamQuery query, Function<StreamQuery, Endpoint.ChangeSource> opener) {
    var pollCount = new AtomicInteger();
    client.readStream(
        name,
        query,
        opener,
        _ -> {
          if (ThreadLocalRandom.current().nextInt(4000) == 0) {
            sleepUninterruptibly(Duration.ofSeconds(2));
          }
          return pollCount.incrementAndGet() < 3000;
        });
  }

  /** Follows from the end, and looks up the key of each change as soon as it arrives. */
  void lookUpLatestChanges(
      JavaEndpoint streamEndpoint, Endpoint lookupEndpoint, BooleanSupplier isRunning) {
    var pollCount = new AtomicInteger();
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    try {
      client.readStream(
          streamEndpoint.getName(),
          StreamQuery.of(StreamQuery.Start.LATEST, true),
          streamEndpoint::openStream,
          change -> {
            if (change != null) {
              lookups.add(
                  client.submitLookup(
                      lookupEndpoint, change.toChange(client.getSchema()).findKey()));
            }
            return isRunning.getAsBoolean() && pollCount.incrementAndGet() < 200;
          });
    } finally {
      lookups.forEach(CompletableFuture::join);
    }
  }

  /** Returns the reads that start a process. */
  List<Runnable> listCommandReads(CommandEndpoint endpoint) {
    return List.of(
        () -> client.scanRows("sql", drawScanWithoutOffsets(), endpoint::queryRows),
        () -> scanTable(endpoint),
        () ->
            client.readStream(
                "sql",
                new StreamQuery(
                    StreamQuery.Start.TIME,
                    Map.of(),
                    getWallClockMicros() - 4_000_000,
                    false,
                    null,
                    false),
                endpoint::queryChanges,
                _ -> true),
        () ->
            client.scanRows(
                "cli",
                new ScanParameters(
                    null, null, selections.drawColumns(List.of("owner")), List.of(), null),
                endpoint::replaySnapshot),
        () -> replayChanges(endpoint));
  }

  private ScanParameters drawScanWithoutOffsets() {
    Long timeMicros = ThreadLocalRandom.current().nextBoolean() ? drawTimeMicros() : null;
    // The offsets of a current scan are searched per bucket, so each row must identify its bucket.
    List<String> requiredColumns = timeMicros == null ? List.of("owner") : List.of();
    return new ScanParameters(
        timeMicros, null, selections.drawColumns(requiredColumns), selections.drawFilter(), null);
  }

  private long drawTimeMicros() {
    long nowMicros = getWallClockMicros();
    return nowMicros - drawDistance(nowMicros - startMicros);
  }

  /** Returns positive offsets of some buckets, or of none. */
  private Map<Integer, Long> drawOffsets() {
    Map<Integer, Long> offsets = new TreeMap<>();
    client
        .getDeliveredEndOffsets()
        .forEach(
            (bucket, endOffset) -> {
              if (ThreadLocalRandom.current().nextInt(3) == 0) {
                offsets.put(bucket, endOffset - drawDistance(endOffset));
              }
            });
    return offsets;
  }

  /** Returns a value below {@code limit}. Most are small, and so near the hot/cold boundary. */
  private static long drawDistance(long limit) {
    return (long) (limit * Math.pow(ThreadLocalRandom.current().nextDouble(), 4));
  }

  private static long getWallClockMicros() {
    return TextFormats.toMicros(Instant.now());
  }
}
