package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Column;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Everything besides the rows that follows from the applied entries: position, columns and
 * sessions.
 */
final class LogState {
  private static final int FORMAT_VERSION = 3;
  private static final int MIN_FORMAT_VERSION = 2;
  private static final int TYPICAL_RUN_COUNT = 24;

  private final SessionTable sessions;
  private LogPosition position;
  private List<Column> columns;
  private Epoch epoch;
  private boolean fenced;
  private UnreliableTimes unreliableTimes = UnreliableTimes.NONE;

  /**
   * The last entry that {@link #sessions} reflects. After a log reset it is ahead of {@link
   * #position}, because a leader has its sessions only as of its own applied index.
   */
  private long sessionIndex;

  LogState() {
    this(LogPosition.EMPTY_LOG, List.of(), Epoch.FIRST, 0, new SessionTable());
  }

  private LogState(
      LogPosition position,
      List<Column> columns,
      Epoch epoch,
      long sessionIndex,
      SessionTable sessions) {
    this.position = position;
    this.columns = columns;
    this.epoch = epoch;
    this.sessionIndex = sessionIndex;
    this.sessions = sessions;
  }

  LogPosition getPosition() {
    return position;
  }

  /** Returns the columns of the newest schema in the log, or none if it has no schema yet. */
  List<Column> getColumns() {
    return columns;
  }

  Epoch getEpoch() {
    return epoch;
  }

  /** Returns whether the log holds the fence of a dropped table. No epoch removes it. */
  boolean isFenced() {
    return fenced;
  }

  UnreliableTimes getUnreliableTimes() {
    return unreliableTimes;
  }

  SessionTable getSessions() {
    return sessions;
  }

  /**
   * Applies an entry for which {@link Entries#isSuccessor} holds.
   *
   * @return false if it starts an epoch that discards the changes that history does not have
   */
  boolean apply(long index, byte[] payload, long nowNanos) {
    position = position.advance(index, payload);
    ByteReader records = Entries.getRecords(payload);
    if (records.hasRemaining() && payload[records.getPosition()] == Entries.EPOCH) {
      records.skip(1);
      return applyEpoch(records, Entries.getFormatVersion(payload), nowNanos);
    }
    if (index > sessionIndex) {
      sessions.prefetchAll(listSessionIds(Entries.getRecords(payload)));
      applyRecords(records, Entries.getBaseOffset(payload), nowNanos);
      sessionIndex = index;
    }
    return true;
  }

  /**
   * Encodes the state for a replica whose log continues after {@code start}, which is at or before
   * the position.
   */
  void write(LogPosition start, ByteWriter output) {
    output.writeByte(FORMAT_VERSION);
    start.write(output);
    output.writeString(formatColumns(columns));
    epoch.write(output);
    output.writeVarLong(sessionIndex);
    sessions.write(output);
    output.writeBoolean(fenced);
    unreliableTimes.write(output);
  }

  static LogState read(ByteReader input) {
    int version = readVersion(input);
    var state =
        new LogState(
            LogPosition.read(input),
            parseColumns(input.readString()),
            Epoch.read(input),
            input.readVarLong(),
            SessionTable.read(input, version));
    state.fenced = version >= 3 && input.readBoolean();
    state.unreliableTimes = version >= 3 ? UnreliableTimes.read(input) : UnreliableTimes.NONE;
    return state;
  }

  /** Decodes only the position at the start of an encoded state. */
  static LogPosition readPosition(ByteReader input) {
    readVersion(input);
    return LogPosition.read(input);
  }

  @CanIgnoreReturnValue
  private static int readVersion(ByteReader input) {
    int version = input.readByte();
    if (version < MIN_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new MalformedDataException(
          "bucket state format version "
              + version
              + " is not supported; expected "
              + MIN_FORMAT_VERSION
              + " to "
              + FORMAT_VERSION);
    }
    return version;
  }

  static String formatColumns(List<Column> columns) {
    return columns.stream().map(Column::toString).collect(Collectors.joining(", "));
  }

  private static List<Column> parseColumns(String text) {
    return text.isEmpty() ? List.of() : Column.parseList(text);
  }

  private boolean applyEpoch(ByteReader record, int entryVersion, long nowNanos) {
    Epoch newEpoch = Epoch.read(record);
    boolean keepsLog = record.readBoolean();
    if (!keepsLog) {
      position =
          new LogPosition(
              position.index(),
              newEpoch.historyEndOffset(),
              position.timestampMicros(),
              position.checksum(),
              position.byteCount());
    }
    if (newEpoch.number() > epoch.number()) {
      epoch = newEpoch;
      if (entryVersion == 1) {
        // The entries that follow it may open the session of an idempotency key again.
        sessions.expireAll(position.timestampMicros(), _ -> true);
      } else {
        if (record.readBoolean()) {
          sessions.recordLoss(position, keepsLog, nowNanos);
        }
        unreliableTimes = unreliableTimes.addAll(UnreliableTimes.read(record));
      }
      sessionIndex = position.index();
    }
    return keepsLog;
  }

  /** Stops at the first record of a rare kind. */
  private static LongList listSessionIds(ByteReader input) {
    LongList ids = new LongArrayList(TYPICAL_RUN_COUNT);
    while (input.hasRemaining()) {
      int kind = input.readByte();
      if (kind == Entries.SESSION) {
        ids.add(input.readLong());
        input.skip(Long.BYTES);
        input.readVarLong();
        input.readVarLong();
        input.readVarLong();
      } else if (kind != Entries.RESULT) {
        break;
      } else {
        WriteStatus status = WriteStatus.fromCode(input.readByte());
        if (status == WriteStatus.APPLIED) {
          input.readVarLong();
        } else if (status == WriteStatus.REJECTED) {
          break;
        }
      }
    }
    return ids;
  }

  private void applyRecords(ByteReader input, long baseOffset, long nowNanos) {
    Session session = null;
    while (input.hasRemaining()) {
      int kind = input.readByte();
      switch (kind) {
        case Entries.SESSION -> {
          checkState(!fenced, "entry %s has a write after the fence", position.index());
          session =
              sessions.touch(
                  input.readLong(),
                  input.readLong(),
                  input.readVarLong(),
                  input.readVarLong(),
                  position.index(),
                  nowNanos);
          long firstSequence = input.readVarLong();
          checkState(
              firstSequence == session.getNextSequence(),
              "firstSequence=%s differs from nextSequence=%s",
              firstSequence,
              session.getNextSequence());
        }
        case Entries.RESULT -> {
          WriteStatus status = WriteStatus.fromCode(input.readByte());
          long offset = status == WriteStatus.APPLIED ? baseOffset + input.readVarLong() : 0;
          requireNonNull(session)
              .addResult(status, offset, status == WriteStatus.REJECTED ? input.readString() : "");
        }
        case Entries.FENCE -> fenced = true;
        case Entries.UNRELIABLE_TIMES -> unreliableTimes = UnreliableTimes.read(input);
        case Entries.EXPIRY -> sessions.expire(input.readLong());
        case Entries.COMMIT -> sessions.setCommittedIndex(input.readVarLong());
        case Entries.LOST_SESSION_EXPIRY -> sessions.expireLostSessions();
        case Entries.SCHEMA -> columns = parseColumns(input.readString());
        default -> throw new MalformedDataException("unknown entry record kind " + kind);
      }
    }
  }
}
