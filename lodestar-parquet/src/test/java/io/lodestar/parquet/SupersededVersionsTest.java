package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SupersededVersionsTest {
  private static final long START_VERSION = 5_000_000_123L;
  private static final int VERSION_COUNT = 3_000_000;

  @ParameterizedTest
  @CsvSource({
    "500, 1000000",
    "100000, 1000000",
    "2000000, 1000000",
    "100000, 50000",
    "2000000, 50000",
    "2000000, 1"
  })
  void matchesABitSetWithinItsWindowAndLimit(int additionCount, long maxBytes) {
    var versions = new SupersededVersions(START_VERSION, START_VERSION + VERSION_COUNT, maxBytes);
    var expected = new BitSet();
    var random = new SplittableRandom(additionCount);
    for (int count = 0; count < additionCount; count++) {
      int index = random.nextInt(-1000, VERSION_COUNT + 1000);
      versions.add(START_VERSION + index);
      if (index >= 0) {
        expected.set(index);
      }
    }

    long upperBound = SupersededVersions.computeMaxBytes(VERSION_COUNT, additionCount);
    assertThat(versions.getByteCount())
        .isLessThanOrEqualTo(Math.min(upperBound, Math.max(maxBytes, 8300)));
    int windowLength = (int) (versions.getEndVersion() - START_VERSION);
    assertThat(windowLength).isBetween(upperBound <= maxBytes ? VERSION_COUNT : 1, VERSION_COUNT);
    var actual = new BitSet();
    IntStream.range(0, windowLength)
        .forEach(index -> actual.set(index, versions.contains(START_VERSION + index)));
    assertThat(actual).isEqualTo(expected.get(0, windowLength));
    for (int index = Math.min(windowLength, 70_000) - 1; index >= 0; index--) {
      assertThat(versions.contains(START_VERSION + index)).isEqualTo(expected.get(index));
    }
  }
}
