package io.lodestar.bench.load;

import io.lodestar.bench.check.CheckState;
import io.lodestar.bench.check.Violations;
import java.util.List;

/**
 * A process of a run, as its coordinator sees it. A {@code start} method begins a phase and returns
 * at once; the phase has ended when a {@link Sample} is no longer busy. {@code endOffsets} is
 * indexed by table and bucket.
 */
public interface Worker extends AutoCloseable {
  /**
   * What a process recorded.
   *
   * @param maxRequestMicros the slowest write or lookup per {@link LatencyTimeline#STEP_NANOS} of
   *     scheduled send time, from the start of the warm-up
   * @param maxDeliveryMicros the same for the delivery of writes to live readers
   */
  record Results(
      List<CheckState> tables,
      Violations.Summary violations,
      long[] maxRequestMicros,
      long[] maxDeliveryMicros) {}

  long getNanoTime();

  /** Opens the process's clients. The tables exist. */
  void prepareRun(ProcessAssignment assignment);

  void startPreload();

  /** Waits until the process's live readers have reached {@code endOffsets}. */
  void startCatchUp(long[][] endOffsets);

  /** Sets where the live readers start. The verifiers have reached {@code endOffsets}. */
  void markPreloadEnd(long[][] endOffsets);

  /** Runs warm-up and measurement from {@code startNanos}, and waits for every outcome. */
  void startLoad(long startNanos);

  /** Runs one of the workload's steps from {@code startNanos}, and waits for every outcome. */
  void startStep(long startNanos, long writeRate);

  /**
   * Compares the state through lookups, streams and history. If {@code isLast}, it also stops the
   * readers.
   */
  void startComparison(long[][] endOffsets, boolean isLast);

  /** Returns the measurements since the previous call. */
  Sample takeSample();

  Results getResults();

  @Override
  void close();
}
