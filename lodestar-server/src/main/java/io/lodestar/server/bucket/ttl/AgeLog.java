package io.lodestar.server.bucket.ttl;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Proves how long ago a bucket's changes were committed. The bucket's <em>age</em> is a sum of
 * intervals of its replicas' monotonic clocks, so it never advances faster than real time.
 */
public final class AgeLog implements BucketStateModule {
  /** Beyond this, samples are merged, which can only delay an expiry. */
  static final int MAX_SAMPLE_COUNT = 512;

  /** Allows for a monotonic clock that runs 0.1% fast. */
  private static final long NANOS_PER_AGE_MILLI = 1_001_000;

  /**
   * The changes below {@code endOffset} were committed at {@code ageMillis}.
   *
   * @param writeRate changes per second since the previous sample, or 0 if there is none
   */
  public record Sample(long endOffset, long ageMillis, long writeRate) {
    private void write(ByteWriter output) {
      output.writeVarLong(endOffset);
      output.writeVarLong(ageMillis);
      output.writeVarLong(writeRate);
    }

    private static Sample read(ByteReader input) {
      return new Sample(input.readVarLong(), input.readVarLong(), input.readVarLong());
    }
  }

  /** Continues the age from {@code startMillis}, which it had reached at {@code startNanos}. */
  public record AgeClock(long startMillis, long startNanos) {
    public long getAgeMillis(long nowNanos) {
      return startMillis + (nowNanos - startNanos) / NANOS_PER_AGE_MILLI;
    }
  }

  /** Those above {@link #cursorOffset}, in the order of their offsets. */
  private final List<Sample> samples = new ArrayList<>();

  private @Nullable Sample lastSample;
  private long cursorOffset;
  private long ageMillis;

  /** When this process applied {@link #ageMillis}. It is not part of the replicated state. */
  private OptionalLong appliedNanos = OptionalLong.empty();

  /** Logs an age, that no row has a version below {@code cursorOffset}, and a new sample. */
  public static void writeRecord(
      ByteWriter records, long ageMillis, long cursorOffset, @Nullable Sample sample) {
    records.writeByte(Entries.AGE);
    writeFields(records, ageMillis, cursorOffset, sample);
  }

  /** Logs that the table has no TTL any more, which discards the samples. */
  public static void writeResetRecord(ByteWriter records) {
    records.writeByte(Entries.AGE_RESET);
  }

  /** Returns the clock of a new leader, which includes its time as a follower. */
  public AgeClock startClock(long nowNanos) {
    return new AgeClock(ageMillis, appliedNanos.orElse(nowNanos));
  }

  /** Returns the offset below which no row has its version. */
  public long getCursorOffset() {
    return cursorOffset;
  }

  /** Returns null unless a sample has been logged since the TTL was set or the epoch began. */
  public @Nullable Sample findLastSample() {
    return lastSample;
  }

  public boolean hasPendingSamples() {
    return !samples.isEmpty();
  }

  /** Returns the sample that covers the change at {@code offset}, or null. */
  public @Nullable Sample findSample(long offset) {
    for (Sample sample : samples) {
      if (sample.endOffset() > offset) {
        return sample;
      }
    }
    return null;
  }

  /** Returns the end of the changes that were committed before {@code limitMillis}. */
  public long findEndOffsetBefore(long limitMillis) {
    long endOffset = cursorOffset;
    for (Sample sample : samples) {
      if (sample.ageMillis() >= limitMillis) {
        break;
      }
      endOffset = sample.endOffset();
    }
    return endOffset;
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.AGE, Entries.AGE_RESET};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    if (kind == Entries.AGE_RESET) {
      samples.clear();
      lastSample = null;
      return;
    }
    ageMillis = input.readVarLong();
    appliedNanos = OptionalLong.of(entry.nowNanos());
    cursorOffset = Math.max(cursorOffset, input.readVarLong());
    if (input.readBoolean()) {
      lastSample = Sample.read(input);
      addSample(lastSample);
    }
    samples.removeIf(sample -> sample.endOffset() <= cursorOffset);
  }

  /** The deletes behind the cursor may be lost, and offsets may name later changes from now on. */
  @Override
  public void startEpoch(EpochStart start, AppliedEntry entry) {
    boolean keepsChanges = start.keepsLog() && !start.replacesChanges();
    samples.removeIf(sample -> !keepsChanges || sample.endOffset() > entry.position().endOffset());
    lastSample = null;
    cursorOffset = 0;
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    writeFields(output, ageMillis, cursorOffset, lastSample);
    output.writeVarInt(samples.size());
    samples.forEach(sample -> sample.write(output));
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    if (stateVersion >= 6) {
      ageMillis = input.readVarLong();
      cursorOffset = input.readVarLong();
      lastSample = input.readBoolean() ? Sample.read(input) : null;
      for (int count = input.readVarInt(); count > 0; count--) {
        samples.add(Sample.read(input));
      }
    }
  }

  private static void writeFields(
      ByteWriter output, long ageMillis, long cursorOffset, @Nullable Sample sample) {
    output.writeVarLong(ageMillis);
    output.writeVarLong(cursorOffset);
    output.writeBoolean(sample != null);
    if (sample != null) {
      sample.write(output);
    }
  }

  private void addSample(Sample sample) {
    if (samples.isEmpty() || sample.endOffset() > samples.getLast().endOffset()) {
      samples.add(sample);
    }
    if (samples.size() > MAX_SAMPLE_COUNT) {
      int closestIndex = 1;
      for (int index = 2; index < samples.size() - 1; index++) {
        if (getMergedSpanMillis(index) < getMergedSpanMillis(closestIndex)) {
          closestIndex = index;
        }
      }
      samples.remove(closestIndex);
    }
  }

  /** Returns the time that the next sample would cover without the one at {@code index}. */
  private long getMergedSpanMillis(int index) {
    return samples.get(index + 1).ageMillis() - samples.get(index - 1).ageMillis();
  }
}
