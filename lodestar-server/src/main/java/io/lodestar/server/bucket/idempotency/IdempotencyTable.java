package io.lodestar.server.bucket.idempotency;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The committed idempotency keys of a bucket, and its <em>horizon</em>: every key that the bucket
 * has evaluated is either in this table, or was created by that time. An unknown key above the
 * horizon is therefore new.
 *
 * <p>The log raises the horizon of all replicas. One that lacks keys, for want of disk space or
 * because a snapshot omitted them, raises its own further.
 */
public final class IdempotencyTable implements BucketStateModule {
  /** Segments grow with the table, so that a state repeats only a small part of any table. */
  private static final int SEGMENT_LENGTH_DIVISOR = 16;

  private static final int MIN_SEGMENT_BYTES = 512;

  /** About 16,000 keys, which take a replica under a millisecond to seal. */
  static final int MAX_SEGMENT_BYTES = 384 << 10;

  private static final int BYTES_PER_SEGMENT = 96;

  private final LegacyKeyReader legacyReader;

  /** The sealed segments, oldest first. Those that are stored precede the others. */
  private final List<KeySegment> segments = new ArrayList<>(0);

  private @Nullable OpenKeySegment openSegment;

  /** The ordinal of the first segment. It counts those that were removed. */
  private long firstOrdinal;

  private long sealedBytes;
  private long horizonMillis;

  /** The keys up to this time may be removed. A loss puts the horizon above it. */
  private long expiredMillis;

  /** The last entry of this epoch that holds a key. */
  private long lastKeyIndex;

  /** The last entry of this epoch that the log itself shows to be committed. */
  private long committedIndex;

  private boolean isChanged = true;

  /** {@code legacyBlocks} resolves the blocks that a state of format 4 or 5 names. */
  public IdempotencyTable(LegacyKeyReader.BlockSource legacyBlocks) {
    legacyReader = new LegacyKeyReader(this, legacyBlocks);
  }

  public LegacyKeyReader getLegacyReader() {
    return legacyReader;
  }

  /** Returns the horizon, which is 0 while no key is forgotten. */
  public long getHorizonMillis() {
    return horizonMillis;
  }

  @Override
  public int[] getRecordKinds() {
    return IntStream.concat(
            IntStream.of(Entries.KEY, Entries.TRANSACTION_KEY, Entries.KEY_HORIZON, Entries.COMMIT),
            LegacyKeyReader.listRecordKinds())
        .toArray();
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    switch (kind) {
      case Entries.KEY -> {
        long id = input.readLong();
        long fingerprint = input.readLong();
        long millis = input.readVarLong();
        addKey(
            entry.getIndex(), KeyResult.readLogged(id, fingerprint, input, entry), millis, millis);
      }
      case Entries.TRANSACTION_KEY -> {
        long millis = input.readVarLong();
        addKey(entry.getIndex(), KeyResult.read(input), millis, millis);
      }
      case Entries.KEY_HORIZON -> {
        long millis = input.readVarLong();
        if (input.readBoolean()) {
          resetHorizon(millis);
        } else {
          expiredMillis = Math.max(expiredMillis, millis);
          raiseHorizon(millis);
        }
        isChanged = true;
      }
      case Entries.COMMIT -> setCommittedIndex(input.readVarLong());
      default -> legacyReader.applyRecord(kind, input, entry);
    }
  }

  /**
   * After a loss or a restore, history can hold the changes of keys that this table lacks. None was
   * created more than the greatest lead after its entry's timestamp, which this entry's is not
   * below.
   */
  @Override
  public void startEpoch(EpochStart start, AppliedEntry entry) {
    if (start.keepsLog() && !start.mayLackEntries()) {
      return;
    }
    sealSegment();
    long lastCommittedIndex = start.keepsLog() ? lastKeyIndex : committedIndex;
    segments.forEach(
        segment -> segment.recordLoss(lastCommittedIndex, entry.position().endOffset()));
    lastKeyIndex = 0;
    committedIndex = 0;
    raiseHorizon(
        TimeUnit.MICROSECONDS.toMillis(entry.position().timestampMicros())
            + KeyIdentity.MAX_LEAD_MILLIS);
    isChanged = true;
  }

  /** Starts with the {@link KeyManifest} of the segments that the store has synced. */
  @Override
  public void writeSnapshot(ByteWriter output) {
    new KeyManifest(
            LongArrayList.toList(
                segments.stream()
                    .takeWhile(segment -> segment.pages == null)
                    .mapToLong(segment -> segment.lastNumber)))
        .write(output);
    output.writeVarInt(segments.size());
    segments.forEach(segment -> segment.write(output));
    output.writeBoolean(openSegment != null);
    if (openSegment != null) {
      openSegment.write(output);
    }
    output.writeVarLong(horizonMillis);
    output.writeVarLong(expiredMillis);
    output.writeVarLong(lastKeyIndex);
    output.writeVarLong(committedIndex);
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    if (stateVersion < 6) {
      legacyReader.readTable(input, stateVersion);
      return;
    }
    LongList numbers = KeyManifest.read(input).numbers();
    for (int index = 0, count = input.readCount(); index < count; index++) {
      addSegment(
          KeySegment.read(
              input, index < numbers.size() ? numbers.getLong(index) : KeySegment.NOT_STORED));
    }
    openSegment = input.readBoolean() ? OpenKeySegment.read(input) : null;
    horizonMillis = input.readVarLong();
    expiredMillis = input.readVarLong();
    lastKeyIndex = input.readVarLong();
    committedIndex = input.readVarLong();
  }

  List<KeySegment> getSegments() {
    return segments;
  }

  public boolean isEmpty() {
    return segments.isEmpty() && openSegment == null;
  }

  long getExpiredMillis() {
    return expiredMillis;
  }

  /** Returns the greatest creation time of a key, or 0. */
  long getMaxMillis() {
    return Math.max(
        segments.isEmpty() ? 0 : segments.getLast().runningMaxMillis,
        openSegment == null ? 0 : openSegment.getMaxMillis());
  }

  /** Omits the pages that are not yet synced, which the WAL holds too. */
  long getMemoryBytes() {
    return (long) BYTES_PER_SEGMENT * segments.size()
        + (openSegment == null ? 0 : openSegment.getMemoryBytes());
  }

  /** Returns whether the entry of some key follows both {@code index} and the committed index. */
  boolean hasKeyAfter(long index) {
    return lastKeyIndex > Math.max(index, committedIndex);
  }

  /** Returns whether the keys or their expiry have changed since the last call. */
  boolean takeChange() {
    boolean wasChanged = isChanged;
    isChanged = false;
    return wasChanged;
  }

  /** Searches only the open segment, which has all keys of the entry that is being applied. */
  @Nullable KeyResult findRecentResult(long id) {
    return openSegment == null ? null : openSegment.findResult(id);
  }

  /** Returns the first segment from {@code minOrdinal} on that covers {@code millis}, or -1. */
  long findOrdinal(long millis, long minOrdinal) {
    int index = (int) Math.max(0, minOrdinal - firstOrdinal);
    // The first segments can hold keys of release 0.3.0, whose text may state any time.
    if (index < segments.size() && segments.get(index).coversTime(KeyIdentity.UNTIMED)) {
      return firstOrdinal + index;
    }
    if (index >= segments.size() || segments.getLast().runningMaxMillis < millis) {
      return -1;
    }
    for (int end = segments.size(); segments.get(index).runningMaxMillis < millis; ) {
      int middle = (index + end) >>> 1;
      if (segments.get(middle - 1).runningMaxMillis < millis) {
        index = middle;
      } else {
        end = middle;
      }
    }
    while (index < segments.size() && !segments.get(index).coversTime(millis)) {
      index++;
    }
    return index < segments.size() ? firstOrdinal + index : -1;
  }

  KeySegment getSegment(long ordinal) {
    return segments.get((int) (ordinal - firstOrdinal));
  }

  void addKey(long index, KeyResult result, long fromMillis, long toMillis) {
    if (openSegment == null) {
      openSegment = new OpenKeySegment(index);
    }
    openSegment.addKey(index, result, fromMillis, toMillis);
    lastKeyIndex = index;
    isChanged = true;
  }

  void setCommittedIndex(long index) {
    checkState(
        index >= committedIndex, "index=%s is below committedIndex=%s", index, committedIndex);
    committedIndex = index;
  }

  void raiseHorizon(long millis) {
    horizonMillis = Math.max(horizonMillis, millis);
  }

  void sealFullSegment(int maxSegmentBytes) {
    if (openSegment != null
        && openSegment.getLength()
            >= Math.clamp(
                sealedBytes / SEGMENT_LENGTH_DIVISOR, MIN_SEGMENT_BYTES, maxSegmentBytes)) {
      sealSegment();
    }
  }

  /** Returns how many of the first segments have only expired keys. */
  int countExpiredSegments() {
    int count = 0;
    while (count < segments.size() && segments.get(count).getMaxMillis() <= expiredMillis) {
      count++;
    }
    return count;
  }

  /** Removes the open segment if it has only expired keys, and returns whether it did. */
  boolean removeExpiredOpenSegment() {
    boolean isExpired = openSegment != null && openSegment.getMaxMillis() <= expiredMillis;
    if (isExpired) {
      openSegment = null;
    }
    return isExpired;
  }

  /** Forgets the first {@code count} segments, and raises the horizon to their newest key. */
  void removeSegments(int count) {
    List<KeySegment> removed = segments.subList(0, count);
    for (KeySegment segment : removed) {
      raiseHorizon(segment.getMaxMillis());
      sealedBytes -= segment.getByteCount();
    }
    removed.clear();
    firstOrdinal += count;
  }

  private void sealSegment() {
    if (openSegment != null) {
      addSegment(openSegment.seal());
      openSegment = null;
    }
  }

  private void addSegment(KeySegment segment) {
    segment.runningMaxMillis =
        Math.max(
            segment.getMaxMillis(), segments.isEmpty() ? 0 : segments.getLast().runningMaxMillis);
    segments.add(segment);
    sealedBytes += segment.getByteCount();
  }

  /**
   * Also gives up the keys that only a wrong clock admitted, which would raise the horizon again.
   */
  private void resetHorizon(long nowMillis) {
    horizonMillis = Math.min(horizonMillis, nowMillis);
    expiredMillis = Math.min(expiredMillis, nowMillis);
    long maxMillis = nowMillis + KeyIdentity.MAX_LEAD_MILLIS;
    for (KeySegment segment : segments) {
      segment.limitMaxMillis(maxMillis);
      segment.runningMaxMillis = Math.min(segment.runningMaxMillis, maxMillis);
    }
    if (openSegment != null) {
      openSegment.limitMaxMillis(maxMillis);
    }
  }
}
