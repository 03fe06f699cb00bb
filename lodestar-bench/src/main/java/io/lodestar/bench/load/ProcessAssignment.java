package io.lodestar.bench.load;

/**
 * What a coordinator tells a process about its part of a run.
 *
 * @param workloadText the complete workload, as JSON
 * @param originNanos the zero of the {@link RunClock}, as a {@code nanoTime} of that process
 * @param hasExclusiveCores whether no server runs on the cores of that process
 */
public record ProcessAssignment(
    String workloadText,
    String servers,
    String tableNameSuffix,
    long seed,
    int processIndex,
    int processCount,
    long originNanos,
    boolean hasExclusiveCores) {}
