package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteStatus;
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
final class SessionTable {
  /** Up to 65 ms, which clocks soon pass. */
  private static final long FLOOR_JITTER_MASK = 0xFFFF;

  private static final int RECENT_SLOT_COUNT = 128;

  /** A direct-mapped cache of {@link #sessions}. It needs no probing, so misses can overlap. */
  private final @Nullable Session[] recentSessions = new Session[RECENT_SLOT_COUNT];

  private final Long2ObjectOpenHashMap<Session> sessions = new Long2ObjectOpenHashMap<>(4, 0.5f);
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

  SessionTable(IdempotencyTable keys) {
    this.keys = keys;
  }

  @Nullable Session find(long id) {
    Session session = recentSessions[getRecentSlot(id)];
    if (session == null || session.getId() != id) {
      session = sessions.get(id);
      recentSessions[getRecentSlot(id)] = session;
    }
    return session;
  }

  /** Loads sessions into the CPU cache. Misses overlap only within a short loop like this one. */
  void prefetch(long[] ids, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      Session session = recentSessions[getRecentSlot(ids[index])];
      sum += session == null ? 0 : session.readCacheLines();
    }
    prefetchSum += sum;
  }

  Collection<Session> getSessions() {
    return sessions.values();
  }

  long getResultBytes() {
    return resultBytes;
  }

  IdempotencyTable getKeys() {
    return keys;
  }

  KeyAges getKeyAges() {
    return keyAges;
  }

  /** Returns whether the keys have changed since the last call. */
  boolean takeKeyChange() {
    boolean changed = keysChanged;
    keysChanged = false;
    return changed;
  }

  long getStampFloor() {
    return stampFloor;
  }

  boolean mayLackSessions() {
    return mayLackSessions;
  }

  long getLossNanos() {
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
  void touchSession(Session session, long confirmedSequence, long nowNanos) {
    resultBytes -= session.getResultBytes();
    session.touch(confirmedSequence, nowNanos);
    resultBytes += session.getResultBytes();
  }

  void addResult(Session session, WriteStatus status, long offset, String error) {
    resultBytes -= session.getResultBytes();
    session.addResult(status, offset, error);
    resultBytes += session.getResultBytes();
  }

  /** Records a repetition without taking space for it, unless the key has expired meanwhile. */
  void renewKey(long index, KeyResult result, long stamp) {
    if (keys.find(result.id()) == null) {
      putKey(index, result, stamp);
    } else {
      keyAges.getRenewedIds().add(result.id());
      keyAges.recordStamp(stamp);
      keysChanged = true;
    }
  }

  void putKey(long index, KeyResult result, long stamp) {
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

  /** Must follow {@link #read}, because times of activity are not stored. */
  void restartTimeouts(long nowNanos) {
    lossNanos = nowNanos;
    sessions.values().forEach(session -> touchSession(session, 0, nowNanos));
    keyAges.resumeClock(nowNanos);
  }

  void expire(long id) {
    recentSessions[getRecentSlot(id)] = null;
    Session session = sessions.remove(id);
    checkState(session != null, "the log expires the unknown session %s", id);
    resultBytes -= session.getResultBytes();
    stampFloor = Math.max(stampFloor, session.getStamp());
  }

  /** Expires the keys that no entry after {@code lastIndex} has used. */
  void expireKeys(long lastIndex, long maxStamp) {
    keys.expire(lastIndex);
    keyAges.removeExpired(lastIndex);
    keysChanged = true;
    stampFloor = Math.max(stampFloor, maxStamp);
  }

  void expireLostSessions() {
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
  void write(ByteWriter output) {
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

  static SessionTable read(ByteReader input, int stateVersion, IdempotencyTable keys) {
    var table = new SessionTable(keys);
    table.stampFloor = input.readLong();
    if (stateVersion > 2) {
      table.committedIndex = input.readVarLong();
      table.mayLackSessions = input.readBoolean();
    }
    if (stateVersion < 4) {
      table.readSessionsWithKeys(input, stateVersion);
      return table;
    }
    if (stateVersion == 4) {
      table.keyAges = new KeyAges(input.readLong());
      table.keyAges.restart(keys);
    } else {
      table.keyAges = KeyAges.read(input);
    }
    table.lastKeyIndex = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      table.addSession(Session.read(input.readLong(), input.readLong(), input));
    }
    return table;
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
}
