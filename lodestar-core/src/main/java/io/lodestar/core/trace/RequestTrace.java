package io.lodestar.core.trace;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The latency of one write or lookup, divided into stages. It holds only durations, so the clocks
 * of client and server need not agree. Not thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // A map of boxed values would be slower, and is never stored.
public final class RequestTrace {
  private static final List<RequestStage> STAGES = List.of(RequestStage.values());

  private final long[] stageNanos = new long[STAGES.size()];
  private long stageStartNanos;

  public RequestTrace(long startNanos) {
    stageStartNanos = startNanos;
  }

  /** Adds the time since the end of the previous stage to {@code stage}. */
  public void endStage(RequestStage stage, long nowNanos) {
    if (nowNanos - stageStartNanos > 0) {
      stageNanos[stage.ordinal()] += nowNanos - stageStartNanos;
      stageStartNanos = nowNanos;
    }
  }

  /** Ends a stage of known length. */
  public void addStage(RequestStage stage, long nanos) {
    endStage(stage, stageStartNanos + nanos);
  }

  /** Ends a round trip. What the server's trace does not account for is the network's. */
  public void endRoundTrip(RequestTrace serverTrace, long nowNanos) {
    Arrays.setAll(stageNanos, index -> stageNanos[index] + serverTrace.stageNanos[index]);
    stageStartNanos += serverTrace.getTotalNanos();
    endStage(RequestStage.NETWORK, nowNanos);
  }

  public long getNanos(RequestStage stage) {
    return stageNanos[stage.ordinal()];
  }

  public long getTotalNanos() {
    long totalNanos = 0;
    for (long nanos : stageNanos) {
      totalNanos += nanos;
    }
    return totalNanos;
  }

  /** Writes the nanoseconds of each {@link RequestStage} as a varlong. */
  public void write(ByteWriter output) {
    for (long nanos : stageNanos) {
      output.writeVarLong(nanos);
    }
  }

  public static RequestTrace read(ByteReader input) {
    var trace = new RequestTrace(0);
    Arrays.setAll(trace.stageNanos, index -> input.readVarLong());
    return trace;
  }

  /** Returns the milliseconds of each stage that occurred, as a {@code Server-Timing} header. */
  @Override
  public String toString() {
    return STAGES.stream()
        .filter(stage -> getNanos(stage) > 0)
        .map(
            stage -> {
              double millis = Math.round((double) getNanos(stage) / 1e4) / 100.0;
              return stage.getLabel() + ";dur=" + millis;
            })
        .collect(Collectors.joining(", "));
  }
}
