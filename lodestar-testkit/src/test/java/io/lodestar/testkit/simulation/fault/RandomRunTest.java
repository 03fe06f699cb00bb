package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Fixed seeds of the whole simulator. {@code bin/simulate SEED} shows the log of one. */
class RandomRunTest {
  private static final int FIXED_SEED_COUNT = 40;

  /** Seeds from 100 on have more kinds of fault. No seed guards a fix, since schedules change. */
  private static final long[] LARGE_SEEDS = {
    6011591, 6013058, 768, 1269, 10341, 11471, 13212, 13784, 21340, 100101, 102968, 200016, 403601,
    2102717, 3025924, 3027058, 3032838, 3059585, 3060403, 3078924, 6125273, 6447675, 7035180,
    7040782, 7054259, 7078175, 8008778, 8012881, 9011678, 9027872, 15016946, 15025829, 13038062,
    14014673, 14025275, 8104476, 8212092, 9406381, 9513345, 9523243
  };

  @Test
  void fixedSeedsKeepThePromises() {
    RandomRun.Summary total =
        LongStream.concat(LongStream.range(0, FIXED_SEED_COUNT), LongStream.of(LARGE_SEEDS))
            .parallel()
            .mapToObj(RandomRunTest::runSeed)
            .reduce(RandomRun.Summary::add)
            .orElseThrow();

    assertThat(total.appliedWriteCount()).isGreaterThan(100L * FIXED_SEED_COUNT);
    assertThat(total.unknownWriteCount()).isPositive();
  }

  @Test
  void seedsWithHarderLossesOfMajorityKeepThePromises() {
    LongStream.range(87, 100).parallel().forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithLossDuringMovesOrFullDisksKeepThePromises() {
    LongStream.range(72, 84).parallel().forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithReusedTableNameKeepThePromises() {
    LongStream.range(40, 48).parallel().forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithBurstsOfShortTimeoutsKeepThePromises() {
    LongStream.of(20_000_001, 20_000_013, 20_000_016, 20_000_025)
        .parallel()
        .forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithRackLocalReadersKeepThePromises() {
    LongStream.of(30_000_005, 30_000_040, 30_000_068, 30_000_089)
        .parallel()
        .forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithThreeHopLookupsKeepThePromises() {
    LongStream.range(ThreeHopLookups.FIRST_SEED + 12, ThreeHopLookups.FIRST_SEED + 18)
        .parallel()
        .forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithCutLinksKeepThePromises() {
    LongStream.range(64, 72).parallel().forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithWrongClocksKeepThePromises() {
    LongStream.range(48, 56).parallel().forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithRepeatedIdempotencyKeysKeepThePromises() {
    LongStream.range(56, 64).parallel().forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithUnindexedVotersKeepThePromises() {
    LongStream.range(104, 112).parallel().forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithStalledConnectionsPausedClientsOrSmallDisksKeepThePromises() {
    LongStream.of(118, 119, 120, 126, 127, 129, 130, 184, 185)
        .parallel()
        .forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedsWithTransactionsKeepThePromises() {
    RandomRun.Summary total =
        LongStream.range(TransactionRun.FIRST_SEED, TransactionRun.FIRST_SEED + 20)
            .parallel()
            .mapToObj(RandomRunTest::runSeed)
            .reduce(RandomRun.Summary::add)
            .orElseThrow();

    assertThat(total.appliedWriteCount()).as("applied transactions").isGreaterThan(500);
    assertThat(total.scanCount()).as("cuts").isGreaterThan(50);
  }

  @Test
  void seedsWithErasureKeepThePromises() {
    LongStream.range(ErasureRun.FIRST_SEED, ErasureRun.FIRST_SEED + 4)
        .parallel()
        .forEach(RandomRunTest::runSeed);
  }

  @Test
  void seedDeterminesTheRun() {
    for (long seed : new long[] {0, 1, 2, 3, TransactionRun.FIRST_SEED}) {
      assertThat(runSeed(seed)).isEqualTo(runSeed(seed));
    }
  }

  private static RandomRun.Summary runSeed(long seed) {
    try {
      return RandomRun.run(seed);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("bin/simulate " + seed + " reproduces: " + e.getMessage(), e);
    }
  }
}
