package io.lodestar.server.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryGapsTest {
  private final EntryGaps gaps = new EntryGaps();

  @ParameterizedTest
  @CsvSource({"104, false", "105, true", "95, true"})
  void gapDependsOnEntryTimesAndOutlastsLaterEntries(long entrySeconds, boolean expectsGap) {
    recordEntry(100, 0);
    recordEntry(entrySeconds, 50);
    recordEntry(entrySeconds + 1, 51);

    assertThat(gaps.hasGapSince(SECONDS.toNanos(50))).isEqualTo(expectsGap);
    assertThat(gaps.hasGapSince(SECONDS.toNanos(51))).isFalse();
  }

  @Test
  void unknownTimeCountsAsGap() {
    assertThat(gaps.hasGapSince(SECONDS.toNanos(1))).isTrue();
    recordEntry(100, 1);
    assertThat(gaps.hasGapSince(SECONDS.toNanos(1))).isTrue();
    gaps.recordEntry(OptionalLong.empty(), SECONDS.toNanos(2));
    recordEntry(101, 3);
    assertThat(gaps.hasGapSince(SECONDS.toNanos(3))).isTrue();
  }

  private void recordEntry(long entrySeconds, long nowSeconds) {
    gaps.recordEntry(OptionalLong.of(SECONDS.toMicros(entrySeconds)), SECONDS.toNanos(nowSeconds));
  }
}
