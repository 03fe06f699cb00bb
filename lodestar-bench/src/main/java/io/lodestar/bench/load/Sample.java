package io.lodestar.bench.load;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of one process since its previous sample.
 *
 * @param failure why the process cannot continue, if so
 * @param histograms compressed HdrHistograms of microseconds, by name
 * @param stages of the traced requests, by the name of their histogram
 * @param processCpuRatio the share of the process's cores that it used
 * @param busiestThreadCpuRatio the share of one core that the busiest sender or live reader used
 * @param coreSetCpuRatios how busy each set of cores was, by name, if the process has divided its
 *     cores
 * @param violationCount the total so far
 */
public record Sample(
    boolean busy,
    @Nullable String failure,
    Map<String, byte[]> histograms,
    Map<String, StageHistogram> stages,
    Map<String, Long> counters,
    List<String> errors,
    double processCpuRatio,
    double busiestThreadCpuRatio,
    Map<String, Double> coreSetCpuRatios,
    long violationCount) {}
