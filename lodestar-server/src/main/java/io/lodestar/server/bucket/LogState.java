package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Column;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything besides the rows that follows from the applied entries: position, columns and
 * sessions.
 */
final class LogState {
  private static final int FORMAT_VERSION = 5;
  private static final int MIN_FORMAT_VERSION = 2;
  private static final int MAX_PREFETCH_COUNT = 32;

  /** By their definitions. All replicas of a table share one list, which can take 250 KiB. */
  private static final LoadingCache<String, List<Column>> COLUMN_LISTS =
      CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(Column::parseList));

  private final SessionTable sessions;
  private LogPosition position;
  private List<Column> columns;
  private Epoch epoch;
  private boolean dropCommitted;
  private WriterTable writers = new WriterTable();
  private UnreliableTimes unreliableTimes = UnreliableTimes.NONE;

  /** The last entry's {@link Entries#CLUSTER_TIME}. It is not stored. */
  private OptionalLong clusterTimeMicros = OptionalLong.empty();

  private final EntryGaps entryGaps = new EntryGaps();

  /**
   * The last entry that {@link #sessions} reflects. After a log reset it is ahead of {@link
   * #position}, because a leader has its sessions only as of its own applied index.
   */
  private long sessionIndex;

  /** The result of {@link #capture}, until it is encoded. */
  private @Nullable Supplier<byte[]> pendingCapture;

  LogState() {
    this(
        LogPosition.EMPTY_LOG, List.of(), Epoch.FIRST, 0, new SessionTable(new IdempotencyTable()));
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

  /** Returns the columns that the log has added to the table's initial ones. */
  List<Column> getColumns() {
    return columns;
  }

  Epoch getEpoch() {
    return epoch;
  }

  /** Returns whether the log holds the TABLE_DROPPED record. No epoch removes it. */
  boolean isDropCommitted() {
    return dropCommitted;
  }

  UnreliableTimes getUnreliableTimes() {
    return unreliableTimes;
  }

  /** Returns the cluster time of the last entry, or a lower bound, if either is known. */
  OptionalLong findEntryTimeMicros() {
    return unreliableTimes.hasOpenRange()
        ? clusterTimeMicros
        : OptionalLong.of(position.timestampMicros());
  }

  EntryGaps getEntryGaps() {
    return entryGaps;
  }

  WriterTable getWriters() {
    return writers;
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
    encodePendingCapture();
    position = position.advance(index, payload);
    clusterTimeMicros = OptionalLong.empty();
    ByteReader records = Entries.getRecords(payload);
    if (records.hasRemaining() && payload[records.getPosition()] == Entries.EPOCH) {
      records.skip(1);
      return applyEpoch(records, Entries.getFormatVersion(payload), nowNanos);
    }
    if (index > sessionIndex) {
      prefetchSessions(Entries.getRecords(payload));
      applyRecords(
          records, Entries.getFormatVersion(payload), Entries.getBaseOffset(payload), nowNanos);
      sessionIndex = index;
    }
    entryGaps.recordEntry(findEntryTimeMicros(), nowNanos);
    return true;
  }

  /**
   * Encodes the state for a replica whose log continues after {@code start}, which is at or before
   * the position.
   *
   * @param durableKeyBlock the number up to which key blocks are named instead of included
   */
  void write(LogPosition start, long durableKeyBlock, ByteWriter output) {
    output.writeByte(FORMAT_VERSION);
    start.write(output);
    sessions.getKeys().write(durableKeyBlock, output);
    output.writeString(Column.formatList(columns));
    epoch.write(output);
    output.writeVarLong(sessionIndex);
    sessions.write(output);
    output.writeBoolean(dropCommitted);
    unreliableTimes.write(output);
    writers.write(output);
    output.writeVarLong(epoch.commonEndOffset());
  }

  /**
   * Returns what {@link #write} would encode now. The encoding, whose cost grows with the sessions,
   * is deferred until the result is read or the next entry is applied.
   */
  Supplier<byte[]> capture(long durableKeyBlock) {
    encodePendingCapture();
    pendingCapture =
        Suppliers.memoize(
            () -> {
              pendingCapture = null;
              var output = new ByteWriter(1024);
              write(position, durableKeyBlock, output);
              return output.toByteArray();
            });
    return pendingCapture;
  }

  private void encodePendingCapture() {
    if (pendingCapture != null) {
      byte[] unused = pendingCapture.get();
    }
  }

  static LogState read(ByteReader input, KeyStore.BlockSource keyBlocks) {
    int version = readVersion(input);
    LogPosition position = LogPosition.read(input);
    IdempotencyTable keys =
        version >= 4 ? IdempotencyTable.read(input, keyBlocks) : new IdempotencyTable();
    var state =
        new LogState(
            position,
            parseColumns(input.readString()),
            Epoch.read(input),
            input.readVarLong(),
            SessionTable.read(input, version, keys));
    state.dropCommitted = version >= 3 && input.readBoolean();
    state.unreliableTimes = version >= 3 ? UnreliableTimes.read(input) : UnreliableTimes.NONE;
    state.writers = version >= 5 ? WriterTable.read(input) : new WriterTable();
    if (version >= 5) {
      state.epoch = state.epoch.withCommonEndOffset(input.readVarLong());
    }
    return state;
  }

  /** Decodes only the position at the start of an encoded state. */
  static LogPosition readPosition(ByteReader input) {
    readVersion(input);
    return LogPosition.read(input);
  }

  static KeyManifest readManifest(ByteReader input) {
    int version = readVersion(input);
    LogPosition unused = LogPosition.read(input);
    return version >= 4 ? KeyManifest.read(input) : KeyManifest.EMPTY;
  }

  /** Returns {@code encoded}, which may be empty, with the key blocks that it names included. */
  static byte[] includeKeyBlocks(byte[] encoded, KeyStore.BlockSource keyBlocks) {
    if (encoded.length == 0 || readManifest(new ByteReader(encoded)).numbers().isEmpty()) {
      return encoded;
    }
    var input = new ByteReader(encoded);
    LogPosition unused = readPosition(input);
    var output = new ByteWriter();
    output.writeBytes(encoded, 0, input.getPosition());
    IdempotencyTable.includeBlocks(input, keyBlocks, output);
    output.writeBytes(encoded, input.getPosition(), input.getRemaining());
    return output.toByteArray();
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

  private static List<Column> parseColumns(String text) {
    return text.isEmpty() ? List.of() : COLUMN_LISTS.getUnchecked(text);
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
        sessions.expireAll(epoch.number(), position, nowNanos);
      } else {
        if (record.readBoolean()) {
          sessions.recordLoss(epoch.number(), position, keepsLog, nowNanos);
        } else if (entryVersion >= 5) {
          epoch = epoch.withCommonEndOffset(position.endOffset());
          // This entry hides from the next leader how long the bucket has not served.
          sessions.restartKeyAges(nowNanos);
        }
        unreliableTimes = unreliableTimes.addAll(UnreliableTimes.read(record));
        if (record.hasRemaining()) {
          epoch = epoch.withCommonEndOffset(record.readVarLong());
        }
      }
      sessionIndex = position.index();
    }
    return keepsLog;
  }

  /** Stops at the first record of a rare kind. */
  private void prefetchSessions(ByteReader input) {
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
        WriteStatus status = decodeStatus(code);
        if (status == WriteStatus.APPLIED || (code & Entries.OPERATION_FLAG) != 0) {
          input.readVarLong();
        } else if (status == WriteStatus.REJECTED) {
          break;
        }
      }
    }
    sessions.prefetch(ids, count);
  }

  private Session continueSession(
      @Nullable Session session, long confirmedSequence, long firstSequence, long nowNanos) {
    checkState(
        !dropCommitted, "entry %s has a write after the TABLE_DROPPED record", position.index());
    checkState(session != null, "entry %s continues an unknown session", position.index());
    sessions.touchSession(session, confirmedSequence, nowNanos);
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
  private void applyKey(long id, long stamp, long fingerprint, ByteReader input, long baseOffset) {
    checkState(
        !dropCommitted, "entry %s has a write after the TABLE_DROPPED record", position.index());
    boolean isConfirmed = input.readVarLong() > 0;
    boolean isOriginal = input.readVarLong() == 0;
    KeyResult result;
    if (isOriginal) {
      checkState(
          input.readByte() == Entries.RESULT, "entry %s lacks a key's result", position.index());
      int code = input.readByte();
      WriteStatus status = decodeStatus(code);
      result =
          new KeyResult(
              id,
              fingerprint,
              status,
              readOffset(code, input, baseOffset),
              readError(status, input),
              false);
    } else {
      result = isConfirmed ? null : sessions.getKeys().find(id);
    }
    sessions.putKey(
        position.index(),
        result == null ? KeyResult.ofUnknownOutcome(id, fingerprint) : result,
        stamp);
  }

  private static WriteStatus decodeStatus(int code) {
    return WriteStatus.fromCode(code & ~Entries.OPERATION_FLAG);
  }

  /**
   * A failed batch has no offset, so its result stores the number of the failed operation there.
   */
  private static long readOffset(int code, ByteReader input, long baseOffset) {
    if ((code & Entries.OPERATION_FLAG) != 0) {
      return input.readVarLong();
    }
    return decodeStatus(code) == WriteStatus.APPLIED ? baseOffset + input.readVarLong() : 0;
  }

  private static String readError(WriteStatus status, ByteReader input) {
    return status == WriteStatus.REJECTED ? input.readString() : "";
  }

  private void applyRecords(ByteReader input, int entryVersion, long baseOffset, long nowNanos) {
    Session session = null;
    while (input.hasRemaining()) {
      int kind = input.readByte();
      switch (kind) {
        case Entries.OPEN_SESSION -> {
          session = sessions.find(input.readLong());
          long firstSequence = input.readVarLong();
          session =
              continueSession(
                  session, firstSequence - input.readVarLong(), firstSequence, nowNanos);
        }
        case Entries.RESULT -> {
          int code = input.readByte();
          WriteStatus status = decodeStatus(code);
          sessions.addResult(
              requireNonNull(session),
              status,
              readOffset(code, input, baseOffset),
              readError(status, input));
        }
        case Entries.SESSION -> {
          long id = input.readLong();
          long stamp = input.readLong();
          long fingerprint = input.readVarLong();
          if (fingerprint == WriteFingerprints.NONE) {
            session =
                continueSession(
                    sessions.open(id, stamp), input.readVarLong(), input.readVarLong(), nowNanos);
          } else {
            applyKey(id, stamp, fingerprint, input, baseOffset);
          }
        }
        case Entries.KEY_RESULT -> {
          long stamp = input.readLong();
          sessions.putKey(position.index(), KeyResult.read(input), stamp);
        }
        case Entries.KEY_RENEWAL -> {
          long stamp = input.readLong();
          sessions.renewKey(position.index(), KeyResult.read(input), stamp);
        }
        case Entries.KEY_CLOCK -> sessions.getKeyAges().recordClock(input.readVarLong(), nowNanos);
        case Entries.KEY_HORIZON -> sessions.getKeyAges().raiseHorizon(input.readVarLong());
        case Entries.KEY_AGE_RESTART -> sessions.restartKeyAges(nowNanos);
        case Entries.KEY_EXPIRY -> sessions.expireKeys(input.readVarLong(), input.readLong());
        case Entries.TABLE_DROPPED -> dropCommitted = true;
        case Entries.WRITER_TOKEN -> writers.apply(WriterRecord.Token.read(input));
        case Entries.WRITER_CHANGES -> writers.apply(WriterRecord.Changes.read(input));
        case Entries.UNRELIABLE_TIMES -> unreliableTimes = UnreliableTimes.read(input);
        case Entries.CLUSTER_TIME -> clusterTimeMicros = OptionalLong.of(input.readLong());
        case Entries.EXPIRY -> {
          long id = input.readLong();
          // Up to version 2 it can name a key, which now stays until the next key expiry.
          if (entryVersion > 2 || sessions.find(id) != null) {
            sessions.expire(id);
          }
        }
        case Entries.COMMIT -> sessions.setCommittedIndex(input.readVarLong());
        case Entries.LOST_SESSION_EXPIRY -> sessions.expireLostSessions();
        case Entries.SCHEMA -> columns = parseColumns(input.readString());
        default -> throw new MalformedDataException("unknown entry record kind " + kind);
      }
    }
  }
}
