package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.ttl.AgeLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes a leader's records of the {@link AgeLog}. */
final class AgeSampler {
  /** A restart of all replicas loses the age since the last record. */
  private static final long MAX_RECORD_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private final EventLoop loop;
  private final LogState state;
  private final EntryBuilder entry;
  private final Proposer proposer;
  private final AgeLog.AgeClock clock;
  private long nextRecordMillis;

  /** The last age at which every change had a sample. */
  private long sampledMillis;

  private boolean hasUnappliedRecord;

  AgeSampler(EventLoop loop, LogState state, EntryBuilder entry, Proposer proposer) {
    this.loop = loop;
    this.state = state;
    this.entry = entry;
    this.proposer = proposer;
    clock = state.getAges().startClock(loop.getNanoTime());
  }

  long getAgeMillis() {
    return clock.getAgeMillis(loop.getNanoTime());
  }

  /** Proposes a record if one is due. A bucket without unexpired changes needs none. */
  void proposeDueRecord(long ttlMillis) {
    AgeLog ages = state.getAges();
    if (hasUnappliedRecord) {
      return;
    }
    if (ttlMillis == 0) {
      if (ages.findLastSample() != null || ages.hasPendingSamples()) {
        AgeLog.writeResetRecord(entry.getRecords());
        proposeEntry();
      }
      return;
    }
    long ageMillis = getAgeMillis();
    long intervalMillis = getSampleIntervalMillis(ttlMillis);
    AgeLog.Sample sample = takeDueSample(ageMillis, intervalMillis);
    if (sample != null || (ages.hasPendingSamples() && ageMillis >= nextRecordMillis)) {
      AgeLog.writeRecord(entry.getRecords(), ageMillis, ages.getCursorOffset(), sample);
      nextRecordMillis = ageMillis + Math.min(intervalMillis, MAX_RECORD_INTERVAL_MILLIS);
      proposeEntry();
    }
  }

  /** Takes a quarter of the allowed delay of a minute plus 1% of the TTL. */
  private static long getSampleIntervalMillis(long ttlMillis) {
    return Math.min(ttlMillis / 20, 15_000) + ttlMillis / 400;
  }

  private AgeLog.@Nullable Sample takeDueSample(long ageMillis, long intervalMillis) {
    long endOffset = state.getPosition().endOffset();
    AgeLog.Sample last = state.getAges().findLastSample();
    if (last == null) {
      return new AgeLog.Sample(endOffset, ageMillis, 0);
    } else if (endOffset == last.endOffset()) {
      sampledMillis = ageMillis;
      return null;
    } else if (ageMillis - last.ageMillis() < intervalMillis) {
      return null;
    }
    long spanMillis = Math.max(1, ageMillis - Math.max(sampledMillis, last.ageMillis()));
    return new AgeLog.Sample(
        endOffset, ageMillis, Math.ceilDiv((endOffset - last.endOffset()) * 1000, spanMillis));
  }

  private void proposeEntry() {
    hasUnappliedRecord = true;
    proposer.awaitEntry(_ -> hasUnappliedRecord = false);
    proposer.seal(List.of());
  }
}
