package io.lodestar.flink.random;

import io.lodestar.flink.FlinkCluster;
import io.lodestar.flink.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs generated queries as streaming jobs from Lodestar into Lodestar, with failovers, rescaling,
 * added columns and each {@link Variant}. Each is refused, or equals its batch result. {@code
 * -Dflink.firstSeed} and {@code -Dflink.seedCount} select the seeds.
 */
@Timeout(600)
class RandomQueryIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("flink.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("flink.seedCount", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void sinkTableEqualsBatchResult(long seed, @TempDir Path directory) throws Exception {
    Set<Variant> variants = Variant.drawVariants(seed);
    try (var flink =
            new FlinkCluster(
                directory,
                variants.contains(Variant.ADAPTIVE_SCHEDULER)
                    ? FlinkCluster.ADAPTIVE_SCHEDULER
                    : Map.of());
        var run = new QueryRun(cluster, flink, seed, variants, directory.resolve("checkpoints"))) {
      try {
        System.out.printf("Seed %d passed with %d rows:%n%s%n", seed, run.checkQuery(), run);
      } catch (Exception | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed:\n" + run, e);
      }
    }
  }
}
