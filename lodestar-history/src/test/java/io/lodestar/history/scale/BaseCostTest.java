package io.lodestar.history.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.Base;
import java.util.DoubleSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the real base policy writes, and what reads cost, on 4 of the 4,000 buckets of a simulated
 * table. A row takes 110 B in a base, so 900 billion are 200 TB uncompressed.
 */
class BaseCostTest {
  private static final int BUCKET_COUNT = 4000;
  private static final int SAMPLE_COUNT = 4;
  private static final int BYTES_PER_ROW = 110;
  private static final int WARM_UP_DAY_COUNT = 120;
  private static final int DAY_COUNT = 480;

  @ParameterizedTest
  @CsvSource({"4000, 900", "400, 100"})
  void basesWriteLessThanTiering(long gigabytesPerDay, long billionsOfRows) {
    long bytesPerDay = gigabytesPerDay * 1_000_000_000 / BUCKET_COUNT * SAMPLE_COUNT;
    long rowsPerBucket = billionsOfRows * 1_000_000_000 / BUCKET_COUNT;
    var table =
        new CommittedTable(
            new Traffic(SAMPLE_COUNT, 60, bytesPerDay), new MemoryFileIO().openStore());
    assertThat(table.runBasePolicy(WARM_UP_DAY_COUNT, rowsPerBucket, BYTES_PER_ROW)).isPositive();

    long baseBytes = 0;
    var currentScans = new DoubleSummaryStatistics();
    for (int day = WARM_UP_DAY_COUNT + 1; day <= DAY_COUNT; day++) {
      baseBytes += table.runBasePolicy(day, rowsPerBucket, BYTES_PER_ROW);
      for (int bucket = 0; bucket < SAMPLE_COUNT; bucket++) {
        long endOffset = table.getHead().tiered().offsets()[bucket];
        currentScans.accept(computeScanCost(table, bucket, endOffset, rowsPerBucket));
      }
    }
    var pastScans = new DoubleSummaryStatistics();
    for (int bucket = 0; bucket < SAMPLE_COUNT; bucket++) {
      for (int percent = 25; percent < 100; percent++) {
        long endOffset = table.getHead().tiered().offsets()[bucket] / 100 * percent;
        pastScans.accept(computeScanCost(table, bucket, endOffset, rowsPerBucket));
      }
    }
    double ratio = (double) baseBytes / bytesPerDay / (DAY_COUNT - WARM_UP_DAY_COUNT);
    System.out.printf(
        "%d GB/day, %d billion rows: bases write %.2f of the tiered bytes; in bases, a current scan reads %.2f (at most %.2f), an as-of scan %.2f (at most %.2f)%n",
        gigabytesPerDay,
        billionsOfRows,
        ratio,
        currentScans.getAverage(),
        currentScans.getMax(),
        pastScans.getAverage(),
        pastScans.getMax());

    assertThat(ratio).isBetween(0.5, 1.0);
    assertThat(currentScans.getMax()).isLessThan(2.6);
  }

  /** Returns the bytes that a scan up to {@code endOffset} reads, relative to those of a base. */
  private static double computeScanCost(
      CommittedTable table, int bucket, long endOffset, long rowCount) {
    Base base =
        table.store.readBasePage(table.getHead(), 0).getBases(bucket).stream()
            .filter(candidate -> candidate.endOffset() <= endOffset)
            .reduce((_, newer) -> newer)
            .orElse(null);
    long changeCount = endOffset - (base == null ? 0 : base.endOffset());
    long byteCount =
        (base == null ? 0 : base.countRows() * BYTES_PER_ROW)
            + changeCount * Traffic.BYTES_PER_CHANGE;
    return (double) byteCount / (rowCount * BYTES_PER_ROW);
  }
}
