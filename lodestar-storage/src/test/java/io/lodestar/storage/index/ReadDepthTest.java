package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the rule against a model of a device, with shards that always have 512 reads. */
final class ReadDepthTest {
  private static final int MIN_DEPTH = 32;
  private static final int PENDING_COUNT = 512;

  /** A device of {@code latencyNanos} until its rate or its {@code queueLength} is exhausted. */
  private record Device(double latencyNanos, double readsPerSecond, int queueLength) {}

  /** The means over the time of a run. */
  private record Result(double readsPerSecond, double latencyNanos, double depth) {}

  private final ReadDepth depth = new ReadDepth(MIN_DEPTH, 256);
  private final SplittableRandom random = new SplittableRandom(1);
  private int pendingCount = PENDING_COUNT;
  private long nowNanos;

  /** The latency varies by up to this factor either way, every 50 ms. */
  private double noiseFactor = 1;

  @Test
  void deviceOfHighLatencyGetsMoreReads() {
    Result result = runShards(2, new Device(4e6, 200_000, 1024));
    // The minimum depth gives 16,000.
    assertThat(result.readsPerSecond()).isGreaterThan(100_000);
    assertThat(result.latencyNanos()).isEqualTo(4e6);
  }

  @Test
  void noisyDeviceOfHighLatencyGetsMoreReads() {
    noiseFactor = 2;
    assertThat(runShards(2, new Device(4e6, 200_000, 1024)).depth()).isGreaterThan(3 * MIN_DEPTH);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6, 16})
  void saturatedDeviceKeepsItsLatency(int shardCount) {
    Result result = runShards(shardCount, new Device(1e5, 100_000, 4096));
    assertThat(result.latencyNanos()).isLessThan(1.05 * shardCount * MIN_DEPTH * 1e4);
  }

  @Test
  void noisySaturatedDeviceKeepsShortQueue() {
    noiseFactor = 2;
    assertThat(runShards(2, new Device(1e5, 100_000, 4096)).depth()).isLessThan(1.25 * MIN_DEPTH);
  }

  @Test
  void depthStopsWhereDeviceSaturates() {
    Result result = runShards(2, new Device(4e6, 40_000, 1024));
    assertThat(result.readsPerSecond()).isGreaterThan(36_000);
    assertThat(result.latencyNanos()).isLessThan(1.5 * 4e6);
  }

  @Test
  void depthStopsWhereKernelRefusesReads() {
    assertThat(2 * runShards(2, new Device(4e6, 200_000, 256)).depth()).isBetween(192.0, 280.0);
  }

  @Test
  void depthFallsWhenDeviceGetsFastAndSaturated() {
    var _ = runShards(2, new Device(8e6, 200_000, 1024));
    assertThat(runShards(2, new Device(1e5, 100_000, 1024)).depth()).isLessThan(1.25 * MIN_DEPTH);
  }

  @Test
  void depthStaysAtMinimumWhileNoReadWaits() {
    pendingCount = MIN_DEPTH;
    assertThat(runShards(2, new Device(4e6, 200_000, 1024)).depth()).isEqualTo(MIN_DEPTH);
  }

  /** Runs for two minutes. */
  private Result runShards(int shardCount, Device device) {
    int stepCount = 24_000;
    long stepNanos = ReadDepth.SAMPLE_NANOS;
    double readCount = 0;
    double latencySum = 0;
    double depthSum = 0;
    double noise = 1;
    for (int step = 0; step < stepCount; step++) {
      nowNanos += stepNanos;
      noise = step % 10 == 0 ? Math.pow(noiseFactor, random.nextDouble(-1, 1)) : noise;
      int inFlightCount = Math.min(pendingCount, depth.getDepth());
      double latencyNanos =
          noise
              * Math.max(
                  device.latencyNanos(),
                  1e9 * shardCount * inFlightCount / device.readsPerSecond());
      long completedCount = Math.round((double) inFlightCount * (double) stepNanos / latencyNanos);
      var sample =
          new ReadDepth.Sample(
              inFlightCount * stepNanos,
              (pendingCount - inFlightCount) * stepNanos,
              completedCount,
              Math.max(0, inFlightCount - device.queueLength() / shardCount));
      for (int shard = 0; shard < shardCount; shard++) {
        depth.addSample(sample, nowNanos);
      }
      readCount += (double) (completedCount * shardCount);
      latencySum += latencyNanos;
      depthSum += inFlightCount;
    }
    return new Result(
        readCount * 1e9 / (double) (stepCount * stepNanos),
        latencySum / stepCount,
        depthSum / stepCount);
  }
}
