package io.lodestar.server.bucket.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.bucket.idempotency.LegacyKeyReader;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.ResultRecords;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The committed sessions of a bucket. It changes only through the log. */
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

  /** Up to format version 5, keys shared records and the snapshot with sessions. */
  private final LegacyKeyReader legacyKeys;

  /** The sum of {@link Session#getResultBytes}. */
  private long resultBytes;

  /** The greatest stamp of any expired session. Nothing with this or a lower stamp can open. */
  private long stampFloor = Long.MIN_VALUE;

  /** True while sessions that only lost entries held may not have timed out. */
  private boolean mayLackSessions;

  /** Keeps the compiler from removing the reads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long prefetchSum;

  public SessionTable(LegacyKeyReader legacyKeys) {
    this.legacyKeys = legacyKeys;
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

  public long getStampFloor() {
    return stampFloor;
  }

  public boolean mayLackSessions() {
    return mayLackSessions;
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

  /** Must follow {@link #readSnapshot}, because times of activity are not stored. */
  public void restartTimeouts(long nowNanos) {
    sessions.values().forEach(session -> touchSession(session, 0, nowNanos));
  }

  public void expire(long id) {
    recentSessions[getRecentSlot(id)] = null;
    Session session = sessions.remove(id);
    checkState(session != null, "the log expires the unknown session %s", id);
    resultBytes -= session.getResultBytes();
    stampFloor = Math.max(stampFloor, session.getStamp());
  }

  public void expireLostSessions() {
    mayLackSessions = false;
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeLong(stampFloor);
    output.writeBoolean(mayLackSessions);
    output.writeVarInt(sessions.size());
    for (Session session : sessions.values()) {
      session.write(output);
    }
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    stampFloor = input.readLong();
    long committedIndex = stateVersion > 2 && stateVersion < 6 ? input.readVarLong() : 0;
    mayLackSessions = stateVersion > 2 && input.readBoolean();
    if (stateVersion == 4 || stateVersion == 5) {
      legacyKeys.readKeyAges(input, stateVersion);
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      long id = input.readLong();
      long stamp = input.readLong();
      long fingerprint = stateVersion < 4 ? input.readVarLong() : WriteFingerprints.NONE;
      if (fingerprint == WriteFingerprints.NONE) {
        addSession(Session.read(id, stamp, input));
      } else {
        readKeySession(id, stamp, input, stateVersion);
      }
    }
    if (stateVersion < 6) {
      legacyKeys.finishState(stampFloor, committedIndex, mayLackSessions);
    }
  }

  private void addSession(Session session) {
    sessions.put(session.getId(), session);
    resultBytes += session.getResultBytes();
  }

  /** Up to state format version 3, a key was a session. Only its stamp still matters. */
  private void readKeySession(long id, long stamp, ByteReader input, int stateVersion) {
    if (stateVersion > 2) {
      input.readVarLong();
    }
    Session unused = Session.read(id, stamp, input);
    legacyKeys.forgetKey(stamp);
  }

  /** Expires all sessions, and the unknown ones with stamps up to {@code stamp}. */
  private void expireSessions(long stamp) {
    stampFloor = Math.max(stampFloor, stamp);
    sessions.values().forEach(session -> stampFloor = Math.max(stampFloor, session.getStamp()));
    sessions.clear();
    resultBytes = 0;
    Arrays.fill(recentSessions, null);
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
      Entries.LOST_SESSION_EXPIRY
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
          legacyKeys.applySessionRecord(id, stamp, fingerprint, input, entry);
        }
      }
      case Entries.EXPIRY -> {
        long id = input.readLong();
        // Up to version 2 it can name a key.
        if (entry.formatVersion() > 2 || find(id) != null) {
          expire(id);
        }
      }
      case Entries.LOST_SESSION_EXPIRY -> expireLostSessions();
      default -> throw new AssertionError("sessions have no record of kind " + kind);
    }
  }

  /** After a loss all sessions expire, because their later writes may be lost. */
  @Override
  public void startEpoch(EpochStart start, AppliedEntry entry) {
    if (start.mayLackEntries()) {
      expireSessions(entry.position().timestampMicros());
      if (entry.formatVersion() > 1) {
        // The stamp just above the floor must differ from those that lost leaders gave out.
        stampFloor += 1 + (entry.position().checksum() & FLOOR_JITTER_MASK);
        mayLackSessions = true;
      }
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
}
