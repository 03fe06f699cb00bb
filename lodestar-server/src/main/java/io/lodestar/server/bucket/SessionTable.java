package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The committed sessions of a bucket, least recently active first. It changes only through the log.
 */
final class SessionTable {
  private final Long2ObjectLinkedOpenHashMap<Session> sessions =
      new Long2ObjectLinkedOpenHashMap<>(4);

  /** The greatest stamp of any expired session. No session with this or a lower stamp can open. */
  private long stampFloor = Long.MIN_VALUE;

  @Nullable Session find(long id) {
    return sessions.get(id);
  }

  Collection<Session> getSessions() {
    return sessions.values();
  }

  long getStampFloor() {
    return stampFloor;
  }

  /** Opens the session if needed, and applies {@link Session#touch}. */
  Session touch(long id, long stamp, long fingerprint, long confirmedSequence, long nowNanos) {
    Session session = sessions.getAndMoveToLast(id);
    if (session == null) {
      session = new Session(id, stamp, fingerprint);
      sessions.put(id, session);
    }
    session.touch(confirmedSequence, nowNanos);
    return session;
  }

  /** Must follow {@link #read}, because times of activity are not stored. */
  void restartTimeouts(long nowNanos) {
    sessions.values().forEach(session -> session.touch(0, nowNanos));
  }

  void expire(long id) {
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
}
