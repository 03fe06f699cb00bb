package io.lodestar.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.bench.check.Violations;
import io.lodestar.bench.load.Metrics;
import io.lodestar.bench.load.Sample;
import io.lodestar.bench.report.RunRecord.InjectedFault;
import io.lodestar.bench.report.RunRecord.Window;
import io.lodestar.bench.workload.Workload;
import io.lodestar.bench.workload.WorkloadFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

/** Evaluates constructed measurements of 12 server cores at 1,200 writes/s. */
class ReportTest {
  private static final int STEPS_PER_SECOND = 10;

  private final List<Measurements> intervals = new ArrayList<>();
  private final List<Window> windows = new ArrayList<>();
  private final long[] maxDeliveryMicros = new long[180 * STEPS_PER_SECOND];
  private final long[] maxRequestMicros = new long[maxDeliveryMicros.length];
  private double readerCoreRatio = 0.5;
  private long uncheckedCount;

  @Test
  void ignoresLatenciesOfIntervalsWithStolenTime() {
    addIntervals(8, 10, 0.019);
    addIntervals(2, 500, 0.021);

    JsonNode report = createReport("memory");

    assertThat(report.path("counted_interval_count").asInt()).isEqualTo(8);
    assertThat(report.path("writes_per_second_per_core").asInt()).isEqualTo(100);
  }

  @Test
  void needsEightOfTenIntervalsToCount() {
    addIntervals(7, 10, 0);
    addIntervals(3, 10, 0.021);

    JsonNode report = createReport("memory");

    assertThat(report.path("host_too_noisy").asBoolean()).isTrue();
    assertNoRatePerCore(report);
  }

  @Test
  void givesNoRatePerCoreAfterOneSlowInterval() {
    addIntervals(9, 10, 0);
    addIntervals(1, 21, 0.019);

    JsonNode report = createReport("memory");

    assertThat(report.path("missed_limits").toString()).contains("interval 10: write p99");
    assertNoRatePerCore(report);
  }

  @Test
  void givesNoRatePerCoreWithUncheckedResult() {
    addIntervals(1, 10, 0);
    uncheckedCount = 1;

    assertNoRatePerCore(createReport("memory"));
  }

  @Test
  void detectsSaturatedCoreSetInProcessWithIdleCores() {
    readerCoreRatio = 0.98;
    addIntervals(1, 10, 0);

    JsonNode report = createReport("memory");

    assertThat(report.path("saturation_signs").toString()).contains("cores of the readers");
    assertNoRatePerCore(report);
  }

  @Test
  void requiresEachKindOfMaintenanceInCountedIntervals() {
    addIntervals(1, 10, 0);
    addIntervals(1, 10, 0.5);
    intervals
        .get(0)
        .addServerCounts(Map.of(ServerCounter.BASES, 1L, ServerCounter.COMPACTED_FILES, 1L));
    intervals.get(1).addServerCounts(Map.of(ServerCounter.INDEX_MERGED_BYTES, 1L));
    assertThat(createReport("memory").path("includes_maintenance").asBoolean()).isFalse();

    intervals.get(0).addServerCounts(Map.of(ServerCounter.INDEX_MERGED_BYTES, 1L));
    assertThat(createReport("memory").path("includes_maintenance").asBoolean()).isTrue();
  }

  @Test
  void evaluatesWindowsInsteadOfIntervalsWithRecoveryTime() {
    addIntervals(1, 250, 0);
    windows.add(new Window(15, 20, createPeriod(10, 0)));
    assertThat(createReport("node-loss").path("limits_met").asBoolean()).isTrue();

    windows.add(new Window(20, 25, createPeriod(21, 0)));
    assertThat(createReport("node-loss").path("missed_limits").toString())
        .contains("seconds 20 to 25: write p99");
  }

  @Test
  void countsReadersInStall() {
    addIntervals(1, 10, 0);
    maxDeliveryMicros[11 * STEPS_PER_SECOND] = 7_000_000;

    JsonNode report = createReport("node-loss");

    assertThat(report.path("faults").path(0).path("stall_ms").asInt()).isEqualTo(7000);
    assertThat(report.path("missed_limits").toString()).contains("stall of 7000");
  }

  @Test
  void limitsStallOfAnyRequest() {
    addIntervals(1, 10, 0);
    maxRequestMicros[3 * STEPS_PER_SECOND + 5] = 101_000;

    JsonNode report = createReport("rate-step");

    assertThat(report.path("request_stall_ms_by_second").path(3).asInt()).isEqualTo(101);
    assertThat(report.path("missed_limits").toString()).contains("request stall of 101");
  }

  @Test
  void measuresCatchUpUntilFirstTimelyDelivery() {
    addIntervals(1, 10, 0);
    maxDeliveryMicros[80 * STEPS_PER_SECOND] = 101_000;
    maxDeliveryMicros[86 * STEPS_PER_SECOND] = 60_000;

    JsonNode report = createReport("reader-lag");

    assertThat(report.path("faults").path(0).path("reader_catch_up_ms").asInt()).isEqualTo(16_000);
    assertThat(report.path("missed_limits").toString()).contains("catch-up of 16000");
  }

  private static void assertNoRatePerCore(JsonNode report) {
    assertThat(report.path("limits_met").asBoolean()).isFalse();
    assertThat(report.path("writes_per_second_per_core").isNull()).isTrue();
  }

  private void addIntervals(int count, long writeLatencyMillis, double stolenRatio) {
    for (int i = 0; i < count; i++) {
      intervals.add(createPeriod(writeLatencyMillis, stolenRatio));
    }
  }

  private Measurements createPeriod(long writeLatencyMillis, double stolenRatio) {
    var histogram = new Histogram(Metrics.SIGNIFICANT_DIGITS);
    histogram.recordValue(1000 * writeLatencyMillis);
    ByteBuffer encoded = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    histogram.encodeIntoByteBuffer(encoded);
    var sample =
        new Sample(
            /* busy= */ true,
            null,
            Map.of(Metrics.WRITE_LATENCY, encoded.array()),
            Map.of(),
            Map.of(Metrics.APPLIED_WRITES, 1200L),
            List.of(),
            0.79,
            0.5,
            Map.of("readers", readerCoreRatio),
            0);
    var period = new Measurements();
    period.addSamples(List.of(sample), 1);
    period.setStolenRatio(stolenRatio);
    return period;
  }

  private JsonNode createReport(String profile) {
    WorkloadFile file = WorkloadFile.readFile(Path.of("../workloads", profile + ".yaml"));
    file.setField("readers", "[]");
    file.setField("warmup", "0");
    Workload workload = file.toWorkload();
    return new Report(
            new RunRecord(
                workload,
                file.toTree(),
                0,
                1,
                12,
                /* checked= */ true,
                0,
                0,
                intervals,
                windows,
                List.of(),
                workload.faults().stream()
                    .map(fault -> new InjectedFault(fault, 1, 10, 70, null))
                    .toList(),
                List.of(),
                List.of(),
                maxRequestMicros,
                maxDeliveryMicros,
                new Violations.Summary(Map.of(), List.of(), uncheckedCount),
                List.of(),
                null))
        .toJson();
  }
}
