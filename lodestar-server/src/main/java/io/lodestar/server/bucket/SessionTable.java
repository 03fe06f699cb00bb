package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed sessions of a bucket, least recently active first. It changes only through the log.
 */
final class SessionTable {
  /** The order is exact to about a second, because relinking a session misses the CPU cache. */
  private static final int ORDER_RESOLUTION_BITS = 30;

  private static final int RECENT_SLOT_COUNT = 128;

  /** Up to 65 ms, which clocks soon pass. */
  private static final long FLOOR_JITTER_MASK = 0xFFFF;

  /** A direct-mapped cache of {@link #sessions}. It needs no probing, so misses can overlap. */
  private final @Nullable Session[] recentSessions = new Session[RECENT_SLOT_COUNT];

  private final Long2ObjectLinkedOpenHashMap<Session> sessions =
      new Long2ObjectLinkedOpenHashMap<>(4);

  /** The greatest stamp of any expired session. No session with this or a lower stamp can open. */
  private long stampFloor = Long.MIN_VALUE;

  /** The last entry of this epoch that opened the session of an idempotency key. */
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

  @Nullable Session find(long id) {
    Session session = recentSessions[getRecentSlot(id)];
    if (session == null || session.getId() != id) {
      session = sessions.get(id);
      recentSessions[getRecentSlot(id)] = session;
    }
    return session;
  }

  /** Starts to load a session into the CPU cache. */
  void prefetch(long id) {
    Session session = recentSessions[getRecentSlot(id)];
    if (session != null) {
      prefetchSum += session.readCacheLines();
    }
  }

  /** Cache misses overlap only within a short loop like this one. */
  void prefetchAll(LongList ids) {
    for (int index = 0; index < ids.size(); index++) {
      prefetch(ids.getLong(index));
    }
  }

  Collection<Session> getSessions() {
    return sessions.values();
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

  /** Opens the session if needed, and applies {@link Session#touch}. */
  Session touch(
      long id, long stamp, long fingerprint, long confirmedSequence, long index, long nowNanos) {
    Session session = find(id);
    if (session == null) {
      session = new Session(id, stamp, fingerprint);
      sessions.put(id, session);
      if (session.hasIdempotencyKey()) {
        session.setKeyIndex(index);
        lastKeyIndex = index;
      }
    } else if (session.getLastActiveNanos() >> ORDER_RESOLUTION_BITS
        != nowNanos >> ORDER_RESOLUTION_BITS) {
      sessions.getAndMoveToLast(id);
    }
    checkState(
        fingerprint == session.getFingerprint(),
        "fingerprint=%s continues a session of fingerprint=%s",
        fingerprint,
        session.getFingerprint());
    session.touch(confirmedSequence, nowNanos);
    return session;
  }

  /** Must follow {@link #read}, because times of activity are not stored. */
  void restartTimeouts(long nowNanos) {
    lossNanos = nowNanos;
    sessions.values().forEach(session -> session.touch(0, nowNanos));
  }

  void expire(long id) {
    recentSessions[getRecentSlot(id)] = null;
    Session session = sessions.remove(id);
    checkState(session != null, "the log expires the unknown session %s", id);
    stampFloor = Math.max(stampFloor, session.getStamp());
  }

  void expireLostSessions() {
    mayLackSessions = false;
  }

  /** Expires the sessions that match, and the unknown ones with stamps up to {@code stamp}. */
  void expireAll(long stamp, Predicate<Session> filter) {
    stampFloor = Math.max(stampFloor, stamp);
    sessions.values().stream().filter(filter).toList().forEach(session -> expire(session.getId()));
  }

  /**
   * Starts an epoch that may lack committed entries. Keeps every idempotency key, with its result
   * if that still holds at {@code start}. The other sessions expire, because their later writes may
   * be lost.
   *
   * @param keepsLog false if history replaces the log, whose tail may then never have committed
   */
  void recordLoss(LogPosition start, boolean keepsLog, long nowNanos) {
    expireAll(start.timestampMicros(), session -> !session.hasIdempotencyKey());
    // The stamp just above the floor must differ from those that lost leaders gave out.
    stampFloor += 1 + (start.checksum() & FLOOR_JITTER_MASK);
    for (Session session : sessions.values()) {
      if ((!keepsLog && session.getKeyIndex() > committedIndex)
          || session.hasChangeFrom(start.endOffset())) {
        session.touch(session.getNextSequence(), nowNanos);
      }
      session.setKeyIndex(0);
    }
    lastKeyIndex = 0;
    committedIndex = 0;
    mayLackSessions = true;
    // Lost entries may also have used the known keys.
    restartTimeouts(nowNanos);
  }

  void write(ByteWriter output) {
    output.writeLong(stampFloor);
    output.writeVarLong(committedIndex);
    output.writeBoolean(mayLackSessions);
    output.writeVarInt(sessions.size());
    for (Session session : sessions.values()) {
      session.write(output);
    }
  }

  static SessionTable read(ByteReader input, int stateVersion) {
    SessionTable table = new SessionTable();
    table.stampFloor = input.readLong();
    if (stateVersion > 2) {
      table.committedIndex = input.readVarLong();
      table.mayLackSessions = input.readBoolean();
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      Session session = Session.read(input, stateVersion);
      table.lastKeyIndex = Math.max(table.lastKeyIndex, session.getKeyIndex());
      table.sessions.put(session.getId(), session);
    }
    return table;
  }

  private static int getRecentSlot(long id) {
    return (int) HashCommon.mix(id) & (RECENT_SLOT_COUNT - 1);
  }
}
