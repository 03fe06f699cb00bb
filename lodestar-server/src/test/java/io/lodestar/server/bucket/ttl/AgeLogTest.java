package io.lodestar.server.bucket.ttl;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.LogPosition;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgeLogTest {
  private final AgeLog ages = new AgeLog();

  @ParameterizedTest
  @CsvSource({"true,false,20", "true,true,0", "false,true,0"})
  void epochDiscardsTheSamplesOfOffsetsThatItMayReuse(
      boolean keepsLog, boolean replacesChanges, long expectedEndOffset) {
    applySample(10, 1000, 0);
    applySample(20, 2000, 10);
    applySample(30, 3000, 10);

    ages.startEpoch(
        new EpochStart(
            1,
            25,
            keepsLog,
            true,
            UnreliableTimes.NONE,
            replacesChanges,
            TermLog.EMPTY,
            OptionalLong.empty()),
        createEntry(25, 0));

    assertThat(ages.findEndOffsetBefore(Long.MAX_VALUE)).isEqualTo(expectedEndOffset);
    assertThat(ages.getCursorOffset()).isZero();
  }

  @Test
  void mergedSamplesSurviveASnapshotAndOnlyDelayAnExpiry() {
    int sampleCount = 4 * AgeLog.MAX_SAMPLE_COUNT;
    for (int offset = 1; offset <= sampleCount; offset++) {
      applySample(offset, 1000L * offset, 0);
    }
    var snapshot = new ByteWriter();
    ages.writeSnapshot(snapshot);
    var copy = new AgeLog();
    copy.readSnapshot(new ByteReader(snapshot.toByteArray()), BucketStateModule.STATE_VERSION);

    assertThat(snapshot.getLength()).isLessThan(8 * AgeLog.MAX_SAMPLE_COUNT);
    for (long offset = 1; offset <= sampleCount; offset++) {
      assertThat(copy.findEndOffsetBefore(1000 * offset + 1)).isBetween(offset - 8, offset);
    }
  }

  @Test
  void newLeaderCountsItsTimeAsAFollowerLessTheClockError() {
    applySample(10, 1000, 0);
    long nowNanos = TimeUnit.SECONDS.toNanos(1002);

    assertThat(ages.startClock(nowNanos).getAgeMillis(nowNanos)).isEqualTo(1_001_000);
  }

  private void applySample(long endOffset, long ageMillis, long cursorOffset) {
    var record = new ByteWriter();
    AgeLog.writeRecord(record, ageMillis, cursorOffset, new AgeLog.Sample(endOffset, ageMillis, 1));
    var input = new ByteReader(record.toByteArray());
    ages.applyRecord(
        input.readByte(), input, createEntry(endOffset, TimeUnit.MILLISECONDS.toNanos(ageMillis)));
  }

  private static AppliedEntry createEntry(long endOffset, long nowNanos) {
    return new AppliedEntry(new LogPosition(1, endOffset, 0, 0, 0), 6, endOffset, nowNanos);
  }
}
