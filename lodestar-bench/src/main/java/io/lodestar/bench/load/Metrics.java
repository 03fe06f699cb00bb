package io.lodestar.bench.load;

import io.lodestar.core.trace.RequestTrace;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The latencies, counters and errors of one process. Thread-safe. */
public final class Metrics {
  // Histograms. Delivery has one per reader, with the reader's name appended.
  public static final String WRITE_LATENCY = "write";
  public static final String LOOKUP_LATENCY = "lookup";
  public static final String DELIVERY_LATENCY_PREFIX = "delivery/";
  public static final String HISTORY_QUERY_LATENCY = "history_query";
  public static final String DISPATCH_LAG = "dispatch_lag";

  // Counters. History changes have one per reader, with the reader's name appended.
  public static final String APPLIED_WRITES = "applied_writes";
  public static final String CONDITION_FAILED_WRITES = "condition_failed_writes";
  public static final String NOT_FOUND_WRITES = "not_found_writes";
  public static final String REJECTED_WRITES = "rejected_writes";
  public static final String UNKNOWN_WRITES = "unknown_writes";
  public static final String FOUND_LOOKUPS = "found_lookups";
  public static final String ABSENT_LOOKUPS = "absent_lookups";
  public static final String FAILED_LOOKUPS = "failed_lookups";
  public static final String UNSENT_REQUESTS = "unsent_requests";
  public static final String FAILED_READS = "failed_reads";
  public static final String LIVE_CHANGES = "live_changes";
  public static final String HISTORY_CHANGES_PREFIX = "history_changes/";

  public static final int SIGNIFICANT_DIGITS = 2;

  private static final int MAX_ERRORS_PER_SAMPLE = 5;

  private record NamedRecorder(String name, Recorder recorder) {}

  private final Queue<NamedRecorder> recorders = new ConcurrentLinkedQueue<>();
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final BlockingQueue<String> errors = new ArrayBlockingQueue<>(MAX_ERRORS_PER_SAMPLE);
  private final LatencyTimeline requestTimeline;
  private final LatencyTimeline deliveryTimeline;

  private Map<String, StageHistogram> stages = new HashMap<>();

  Metrics(Duration loadDuration) {
    requestTimeline = new LatencyTimeline(loadDuration);
    deliveryTimeline = new LatencyTimeline(loadDuration);
  }

  /** Returns a recorder that no other thread contends for. Those of one name are merged. */
  Recorder createRecorder(String name) {
    Recorder recorder = new Recorder(SIGNIFICANT_DIGITS);
    recorders.add(new NamedRecorder(name, recorder));
    return recorder;
  }

  LongAdder getCounter(String name) {
    return counters.computeIfAbsent(name, _ -> new LongAdder());
  }

  void recordError(String counterName, String reason) {
    getCounter(counterName).increment();
    if (errors.remainingCapacity() > 0) {
      errors.offer(counterName + ": " + reason);
    }
  }

  void startTimelines(long startNanos) {
    requestTimeline.start(startNanos);
    deliveryTimeline.start(startNanos);
  }

  /** Returns the timeline of completed and failed writes and lookups. */
  LatencyTimeline getRequestTimeline() {
    return requestTimeline;
  }

  /** Returns the timeline of the changes that live readers have received. */
  LatencyTimeline getDeliveryTimeline() {
    return deliveryTimeline;
  }

  Map<String, byte[]> takeHistograms() {
    Map<String, Histogram> merged = new HashMap<>();
    for (NamedRecorder named : recorders) {
      merged
          .computeIfAbsent(named.name(), _ -> new Histogram(SIGNIFICANT_DIGITS))
          .add(named.recorder().getIntervalHistogram());
    }
    Map<String, byte[]> encoded = new HashMap<>();
    merged.forEach(
        (name, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.encodeIntoByteBuffer(buffer);
          encoded.put(name, Arrays.copyOf(buffer.array(), length));
        });
    return encoded;
  }

  synchronized void recordTrace(String name, RequestTrace trace, long latencyNanos) {
    stages.computeIfAbsent(name, _ -> StageHistogram.createEmpty()).addTrace(trace, latencyNanos);
  }

  synchronized Map<String, StageHistogram> takeStages() {
    Map<String, StageHistogram> taken = stages;
    stages = new HashMap<>();
    return taken;
  }

  Map<String, Long> takeCounters() {
    Map<String, Long> deltas = new HashMap<>();
    counters.forEach((name, counter) -> deltas.put(name, counter.sumThenReset()));
    return deltas;
  }

  List<String> takeErrors() {
    List<String> taken = new ArrayList<>();
    errors.drainTo(taken);
    return taken;
  }
}
