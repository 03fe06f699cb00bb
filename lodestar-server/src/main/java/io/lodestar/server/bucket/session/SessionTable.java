package io.lodestar.server.bucket.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.bucket.idempotency.IdempotencyTable;
import io.lodestar.server.bucket.idempotency.KeyAges;
import io.lodestar.server.bucket.idempotency.KeyResult;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.log.ResultRecords;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The committed sessions and idempotency keys of a bucket. It changes only through the log. */
public final class SessionTable implements BucketStateModule {
  private static final int MAX_PREFETCH_COUNT = 32;

  /** Up to 65 ms, which clocks soon pass. */
  private static final long FLOOR_JITTER_MASK = 0xFFFF;

  private static final int RECENT_SLOT_COUNT = 128;

  /** A direct-mapped cache of {@link #sessions}. It needs no probing, so misses can overlap. */
  private final @Nullable Session[] recentSessions = new Session[RECENT_SLOT_COUNT];

  private final Long2ObjectOpenHashMap<Session> sessions = new Long2ObjectOpenHashMap<>(4, 0.5f);

  /** The session that the next result record belongs to. */
  private @Nullable Session currentSession;

  private final IdempotencyTable keys;
  private KeyAges keyAges = new KeyAges(Long.MIN_VALUE);
  private boolean keysChanged = true;

  /** The sum of {@link Session#getResultBytes}. */
  private long resultBytes;

  /**
   * The greatest stamp of any expired session or key. Nothing with this or a lower stamp can open.
   */
  private long stampFloor = Long.MIN_VALUE;

  /** The last entry of this epoch that holds the original write of an idempotency key. */
  private long lastKeyIndex;

  /** The last entry of this epoch that the log itself shows to be committed. */
  private long committedIndex;

  /** True while sessions that only lost entries held may not have timed out. */
  private boolean mayLackSessions;

  /** When the timeout of those sessions started, by this process's monotonic clock. */
  private long lossNanos;

  /** Keeps the compiler from removing the reads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long prefetchSum;

  public SessionTable(IdempotencyTable keys) {
    this.keys = keys;
  }

  public @Nullable Session find(long id) {
    Session session = recentSessions[getRecentSlot(id)];
    if (session == null || session.getId() != id) {
      session = sessions.get(id);
      recentSessions[getRecentSlot(id)] = session;
    }
    return session;
  }

  /** Loads sessions into the CPU cache. Misses overlap only within a short loop like this one. */
  private void prefetch(long[] ids, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      Session session = recentSessions[getRecentSlot(ids[index])];
      sum += session == null ? 0 : session.readCacheLines();
    }
    prefetchSum += sum;
  }

  public Collection<Session> getSessions() {
    return sessions.values();
  }

  public long getResultBytes() {
    return resultBytes;
  }

  public IdempotencyTable getKeys() {
    return keys;
  }

  public KeyAges getKeyAges() {
    return keyAges;
  }

  /** Returns whether the keys have changed since the last call. */
  public boolean takeKeyChange() {
    boolean changed = keysChanged;
    keysChanged = false;
    return changed;
  }

  public long getStampFloor() {
    return stampFloor;
  }

  public boolean mayLackSessions() {
    return mayLackSessions;
  }

  public long getLossNanos() {
    return lossNanos;
  }

  /** Returns whether the entry of some key follows both {@code index} and the committed index. */
  boolean hasKeyAfter(long index) {
    return lastKeyIndex > Math.max(index, committedIndex);
  }

  void setCommittedIndex(long index) {
    checkState(
        index >= committedIndex, "index=%s is below committedIndex=%s", index, committedIndex);
    committedIndex = index;
  }

  /** Returns the session {@code id}, and opens it if needed. */
  Session open(long id, long stamp) {
    Session session = sessions.computeIfAbsent(id, _ -> new Session(id, stamp));
    session.raiseStamp(stamp);
    return session;
  }

  /** See {@link Session#touch}. */
  public void touchSession(Session session, long confirmedSequence, long nowNanos) {
    resultBytes -= session.getResultBytes();
    session.touch(confirmedSequence, nowNanos);
    resultBytes += session.getResultBytes();
  }

  public void addResult(Session session, WriteStatus status, long offset, String error) {
    resultBytes -= session.getResultBytes();
    session.addResult(status, offset, error);
    resultBytes += session.getResultBytes();
  }

  /** Records a repetition without taking space for it, unless the key has expired meanwhile. */
  public void renewKey(long index, KeyResult result, long stamp) {
    if (keys.find(result.id()) == null) {
      putKey(index, result, stamp);
    } else {
      keyAges.getRenewedIds().add(result.id());
      keyAges.recordStamp(stamp);
      keysChanged = true;
    }
  }

  public void putKey(long index, KeyResult result, long stamp) {
    keys.put(index, result);
    keyAges.recordUse(index, stamp);
    keyAges.getRenewedIds().remove(result.id());
    keysChanged = true;
    if (!result.isCommitted()) {
      lastKeyIndex = index;
    }
  }

  /** Makes all keys count as used, including those that a declared loss may have taken. */
  void restartKeyAges(long nowNanos) {
    keyAges.restart(keys);
    lossNanos = nowNanos;
  }

  /** Must follow {@link #readSnapshot}, because times of activity are not stored. */
  public void restartTimeouts(long nowNanos) {
    lossNanos = nowNanos;
    sessions.values().forEach(session -> touchSession(session, 0, nowNanos));
    keyAges.resumeClock(nowNanos);
  }

  public void expire(long id) {
    recentSessions[getRecentSlot(id)] = null;
    Session session = sessions.remove(id);
    checkState(session != null, "the log expires the unknown session %s", id);
    resultBytes -= session.getResultBytes();
    stampFloor = Math.max(stampFloor, session.getStamp());
  }

  /** Expires the keys that no entry after {@code lastIndex} has used. */
  public void expireKeys(long lastIndex, long maxStamp) {
    keys.expire(lastIndex);
    keyAges.removeExpired(lastIndex);
    keysChanged = true;
    stampFloor = Math.max(stampFloor, maxStamp);
  }

  public void expireLostSessions() {
    mayLackSessions = false;
  }

  /** Starts an epoch of entry format version 1, which keeps no session and no key. */
  void expireAll(int epoch, LogPosition start, long nowNanos) {
    expireSessions(Math.max(start.timestampMicros(), keyAges.getMaxStamp()));
    restartKeys(epoch, start, _ -> null, nowNanos);
  }

  /**
   * Starts an epoch that may lack committed entries. Keeps every idempotency key, with its result
   * if that still holds at {@code start}. The sessions expire, because their later writes may be
   * lost.
   *
   * @param keepsLog false if history replaces the log, whose tail may then never have committed
   */
  void recordLoss(int epoch, LogPosition start, boolean keepsLog, long nowNanos) {
    expireSessions(start.timestampMicros());
    // The stamp just above the floor must differ from those that lost leaders gave out.
    stampFloor += 1 + (start.checksum() & FLOOR_JITTER_MASK);
    restartKeys(
        epoch,
        start,
        result ->
            (keepsLog || result.isCommitted()) && !result.hasChangeFrom(start.endOffset())
                ? result
                : KeyResult.ofUnknownOutcome(result.id(), result.fingerprint()),
        nowNanos);
    mayLackSessions = true;
  }

  /** Writes everything but the {@link IdempotencyTable}. */
  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeLong(stampFloor);
    output.writeVarLong(committedIndex);
    output.writeBoolean(mayLackSessions);
    keyAges.write(output);
    output.writeVarLong(lastKeyIndex);
    output.writeVarInt(sessions.size());
    for (Session session : sessions.values()) {
      session.write(output);
    }
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    stampFloor = input.readLong();
    if (stateVersion > 2) {
      committedIndex = input.readVarLong();
      mayLackSessions = input.readBoolean();
    }
    if (stateVersion < 4) {
      readSessionsWithKeys(input, stateVersion);
      return;
    }
    if (stateVersion == 4) {
      keyAges = new KeyAges(input.readLong());
      keyAges.restart(keys);
    } else {
      keyAges = KeyAges.read(input);
    }
    lastKeyIndex = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      addSession(Session.read(input.readLong(), input.readLong(), input));
    }
  }

  private void addSession(Session session) {
    sessions.put(session.getId(), session);
    resultBytes += session.getResultBytes();
  }

  /** Up to state format version 3, a key was a session with a fingerprint. */
  private void readSessionsWithKeys(ByteReader input, int stateVersion) {
    record StoredKey(long index, long stamp, KeyResult result) {}
    List<StoredKey> storedKeys = new ArrayList<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      long id = input.readLong();
      long stamp = input.readLong();
      long fingerprint = input.readVarLong();
      if (fingerprint == WriteFingerprints.NONE) {
        addSession(Session.read(id, stamp, input));
        continue;
      }
      // Version 2 has no index. Any commit record follows the entry, and so covers index 1 too.
      long index = stateVersion > 2 ? input.readVarLong() : 1;
      Session session = Session.read(id, stamp, input);
      KeyResult result =
          session.getConfirmedSequence() > 0 || session.getNextSequence() == 0
              ? KeyResult.ofUnknownOutcome(id, fingerprint)
              : new KeyResult(
                  id,
                  fingerprint,
                  session.getStatus(0),
                  session.getOffset(0),
                  session.getError(0),
                  false);
      storedKeys.add(new StoredKey(index, stamp, result));
    }
    storedKeys.sort(Comparator.comparingLong(StoredKey::index));
    storedKeys.forEach(key -> putKey(key.index(), key.result(), key.stamp()));
  }

  /** Expires all sessions, and the unknown ones with stamps up to {@code stamp}. */
  private void expireSessions(long stamp) {
    stampFloor = Math.max(stampFloor, stamp);
    sessions.values().forEach(session -> stampFloor = Math.max(stampFloor, session.getStamp()));
    sessions.clear();
    resultBytes = 0;
    Arrays.fill(recentSessions, null);
  }

  private void restartKeys(
      int epoch, LogPosition start, UnaryOperator<@Nullable KeyResult> mapper, long nowNanos) {
    keys.startEpoch(epoch, start.index(), committedIndex, mapper);
    keysChanged = true;
    lastKeyIndex = 0;
    committedIndex = 0;
    // Lost entries may also have used the known keys.
    keyAges.restart(keys);
    restartTimeouts(nowNanos);
  }

  private static int getRecentSlot(long id) {
    return (int) HashCommon.mix(id) & (RECENT_SLOT_COUNT - 1);
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {
      Entries.OPEN_SESSION,
      Entries.RESULT,
      Entries.SESSION,
      Entries.EXPIRY,
      Entries.LOST_SESSION_EXPIRY,
      Entries.KEY_RESULT,
      Entries.KEY_RENEWAL,
      Entries.KEY_CLOCK,
      Entries.KEY_HORIZON,
      Entries.KEY_AGE_RESTART,
      Entries.KEY_EXPIRY,
      Entries.COMMIT
    };
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    switch (kind) {
      case Entries.OPEN_SESSION, Entries.RESULT -> applyResults(kind, input, entry);
      case Entries.SESSION -> {
        long id = input.readLong();
        long stamp = input.readLong();
        long fingerprint = input.readVarLong();
        if (fingerprint == WriteFingerprints.NONE) {
          currentSession =
              continueSession(open(id, stamp), input.readVarLong(), input.readVarLong(), entry);
        } else {
          applyKey(id, stamp, fingerprint, input, entry);
        }
      }
      case Entries.KEY_RESULT -> {
        long stamp = input.readLong();
        putKey(entry.getIndex(), KeyResult.read(input), stamp);
      }
      case Entries.KEY_RENEWAL -> {
        long stamp = input.readLong();
        renewKey(entry.getIndex(), KeyResult.read(input), stamp);
      }
      case Entries.KEY_CLOCK -> keyAges.recordClock(input.readVarLong(), entry.nowNanos());
      case Entries.KEY_HORIZON -> keyAges.raiseHorizon(input.readVarLong());
      case Entries.KEY_AGE_RESTART -> restartKeyAges(entry.nowNanos());
      case Entries.KEY_EXPIRY -> expireKeys(input.readVarLong(), input.readLong());
      case Entries.EXPIRY -> {
        long id = input.readLong();
        // Up to version 2 it can name a key, which now stays until the next key expiry.
        if (entry.formatVersion() > 2 || find(id) != null) {
          expire(id);
        }
      }
      case Entries.COMMIT -> setCommittedIndex(input.readVarLong());
      case Entries.LOST_SESSION_EXPIRY -> expireLostSessions();
      default -> throw new AssertionError("sessions have no record of kind " + kind);
    }
  }

  @Override
  public void startEpoch(EpochStart start, AppliedEntry entry) {
    if (entry.formatVersion() == 1) {
      // The entries that follow it may open the session of an idempotency key again.
      expireAll(start.number(), entry.position(), entry.nowNanos());
    } else if (start.mayLackEntries()) {
      recordLoss(start.number(), entry.position(), start.keepsLog(), entry.nowNanos());
    } else if (entry.formatVersion() >= 5) {
      // This entry hides from the next leader how long the bucket has not served.
      restartKeyAges(entry.nowNanos());
    }
  }

  /** Applies all consecutive records of the two kinds that most entries consist of. */
  private void applyResults(int firstKind, ByteReader input, AppliedEntry entry) {
    Session session = currentSession;
    int kind = firstKind;
    while (true) {
      if (kind == Entries.OPEN_SESSION) {
        session = find(input.readLong());
        long firstSequence = input.readVarLong();
        session =
            continueSession(session, firstSequence - input.readVarLong(), firstSequence, entry);
      } else {
        int code = input.readByte();
        WriteStatus status = ResultRecords.decodeStatus(code);
        addResult(
            requireNonNull(session),
            status,
            ResultRecords.readOffset(code, input, entry.baseOffset()),
            ResultRecords.readError(status, input));
      }
      if (!input.hasRemaining()) {
        return;
      }
      kind = input.getArray()[input.getPosition()];
      if (kind != Entries.OPEN_SESSION && kind != Entries.RESULT) {
        currentSession = session;
        return;
      }
      input.skip(1);
    }
  }

  /**
   * Loads the sessions of an entry's records into the CPU cache. Stops at the first record of a
   * rare kind.
   */
  public void prefetchSessions(ByteReader input) {
    long[] ids = new long[MAX_PREFETCH_COUNT];
    int count = 0;
    while (input.hasRemaining() && count < ids.length) {
      int kind = input.readByte();
      if (kind == Entries.OPEN_SESSION) {
        ids[count++] = input.readLong();
        input.readVarLong();
        input.readVarLong();
      } else if (kind != Entries.RESULT) {
        break;
      } else {
        int code = input.readByte();
        WriteStatus status = ResultRecords.decodeStatus(code);
        if (status == WriteStatus.APPLIED || ResultRecords.namesOperation(code)) {
          input.readVarLong();
        } else if (status == WriteStatus.REJECTED) {
          break;
        }
      }
    }
    prefetch(ids, count);
  }

  private Session continueSession(
      @Nullable Session session, long confirmedSequence, long firstSequence, AppliedEntry entry) {
    checkState(session != null, "entry %s continues an unknown session", entry.getIndex());
    touchSession(session, confirmedSequence, entry.nowNanos());
    checkState(
        firstSequence == session.getNextSequence(),
        "firstSequence=%s differs from nextSequence=%s",
        firstSequence,
        session.getNextSequence());
    return session;
  }

  /**
   * Applies a session record with a fingerprint, and its result. Only entries up to format version
   * 2 lack the result: for a repetition, or with a confirmed sequence for an unknown outcome.
   */
  private void applyKey(
      long id, long stamp, long fingerprint, ByteReader input, AppliedEntry entry) {
    boolean isConfirmed = input.readVarLong() > 0;
    boolean isOriginal = input.readVarLong() == 0;
    KeyResult result;
    if (isOriginal) {
      checkState(
          input.readByte() == Entries.RESULT, "entry %s lacks a key's result", entry.getIndex());
      int code = input.readByte();
      WriteStatus status = ResultRecords.decodeStatus(code);
      result =
          new KeyResult(
              id,
              fingerprint,
              status,
              ResultRecords.readOffset(code, input, entry.baseOffset()),
              ResultRecords.readError(status, input),
              false);
    } else {
      result = isConfirmed ? null : getKeys().find(id);
    }
    putKey(
        entry.getIndex(),
        result == null ? KeyResult.ofUnknownOutcome(id, fingerprint) : result,
        stamp);
  }
}
