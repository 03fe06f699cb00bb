package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The committed sessions of a bucket, least recently active first. It changes only through the log.
 */
final class SessionTable {
  /** The order is exact to about a second, because relinking a session misses the CPU cache. */
  private static final int ORDER_RESOLUTION_BITS = 30;

  private static final int RECENT_SLOT_COUNT = 128;

  /** A direct-mapped cache of {@link #sessions}. It needs no probing, so misses can overlap. */
  private final @Nullable Session[] recentSessions = new Session[RECENT_SLOT_COUNT];

  private final Long2ObjectLinkedOpenHashMap<Session> sessions =
      new Long2ObjectLinkedOpenHashMap<>(4);

  /** The greatest stamp of any expired session. No session with this or a lower stamp can open. */
  private long stampFloor = Long.MIN_VALUE;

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

  /** Opens the session if needed, and applies {@link Session#touch}. */
  Session touch(long id, long stamp, long fingerprint, long confirmedSequence, long nowNanos) {
    Session session = find(id);
    if (session == null) {
      session = new Session(id, stamp, fingerprint);
      sessions.put(id, session);
    } else if (session.getLastActiveNanos() >> ORDER_RESOLUTION_BITS
        != nowNanos >> ORDER_RESOLUTION_BITS) {
      sessions.getAndMoveToLast(id);
    }
    session.touch(confirmedSequence, nowNanos);
    return session;
  }

  /** Must follow {@link #read}, because times of activity are not stored. */
  void restartTimeouts(long nowNanos) {
    sessions.values().forEach(session -> session.touch(0, nowNanos));
  }

  void expire(long id) {
    recentSessions[getRecentSlot(id)] = null;
    Session session = sessions.remove(id);
    checkState(session != null, "the log expires the unknown session %s", id);
    stampFloor = Math.max(stampFloor, session.getStamp());
  }

  /** Expires every session, also the unknown ones with stamps up to {@code stamp}. */
  void expireAll(long stamp) {
    stampFloor = Math.max(stampFloor, stamp);
    while (!sessions.isEmpty()) {
      expire(sessions.firstLongKey());
    }
  }

  void write(ByteWriter output) {
    output.writeLong(stampFloor);
    output.writeVarInt(sessions.size());
    for (Session session : sessions.values()) {
      session.write(output);
    }
  }

  static SessionTable read(ByteReader input) {
    SessionTable table = new SessionTable();
    table.stampFloor = input.readLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      Session session = Session.read(input);
      table.sessions.put(session.getId(), session);
    }
    return table;
  }

  private static int getRecentSlot(long id) {
    return (int) HashCommon.mix(id) & (RECENT_SLOT_COUNT - 1);
  }
}
