package io.lodestar.server.bucket;

import com.google.common.base.Ascii;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Column;
import java.util.List;

/** Collects a leader's changes and records, and seals them into consecutive {@link Entries}. */
final class EntryBuilder {
  private static final int MAX_RETAINED_CAPACITY = 1 << 20;

  /** A message can list the columns of a key, and every replica keeps it. */
  private static final int MAX_MESSAGE_LENGTH = 512;

  private final ByteWriter changes;
  private final ByteWriter records;
  private long baseOffset;
  private int changeCount;
  private int sessionStart;
  private int sessionEnd;
  private long timestampMicros;
  private long checksum;
  private boolean omitsMessages;

  EntryBuilder(LogPosition position) {
    this(position, new ByteWriter(), new ByteWriter());
  }

  /** Builders may share buffers if each seals its entry before another one adds anything. */
  EntryBuilder(LogPosition position, ByteWriter changes, ByteWriter records) {
    this.changes = changes;
    this.records = records;
    baseOffset = position.endOffset();
    timestampMicros = position.timestampMicros();
    checksum = position.checksum();
  }

  /** Returns the buffer of the changes, which is reused after {@link #seal}. */
  ByteWriter getChanges() {
    return changes;
  }

  /** Returns the offset of the next change. */
  long getEndOffset() {
    return baseOffset + changeCount;
  }

  boolean hasChanges() {
    return changeCount > 0;
  }

  /** Returns the timestamp of the previous entry. */
  long getLastTimestampMicros() {
    return timestampMicros;
  }

  int getLength() {
    return changes.getLength() + records.getLength();
  }

  /** Counts changes that were appended to {@link #getChanges}. */
  void addChangeCount(int count) {
    changeCount += count;
  }

  /** Drops the record of {@link #startSession} if no result has followed it. */
  void discardEmptySession() {
    if (records.getLength() == sessionEnd) {
      records.truncate(sessionStart);
    }
  }

  /** Starts the results of {@code batch}, from {@code firstSequence} on. */
  void startSession(WriteRequestBatch batch, long firstSequence) {
    sessionStart = records.getLength();
    records.writeByte(Entries.SESSION);
    records.writeLong(batch.sessionId());
    records.writeLong(batch.sessionStamp());
    records.writeVarLong(batch.fingerprint());
    records.writeVarLong(batch.confirmedSequence());
    records.writeVarLong(firstSequence);
    sessionEnd = records.getLength();
  }

  /** Like {@link #startSession}, in fewer bytes, for a session that is committed. */
  void continueSession(WriteRequestBatch batch, long firstSequence) {
    sessionStart = records.getLength();
    records.writeByte(Entries.OPEN_SESSION);
    records.writeLong(batch.sessionId());
    records.writeVarLong(firstSequence);
    records.writeVarLong(firstSequence - batch.confirmedSequence());
    sessionEnd = records.getLength();
  }

  /** While set, rejections are logged with an empty message. */
  void setOmitsMessages(boolean omits) {
    omitsMessages = omits;
  }

  void addKeyResult(KeyResult result, long stamp) {
    addKeyRecord(Entries.KEY_RESULT, result, stamp);
  }

  void addKeyRenewal(KeyResult result, long stamp) {
    addKeyRecord(Entries.KEY_RENEWAL, result, stamp);
  }

  private void addKeyRecord(int kind, KeyResult result, long stamp) {
    records.writeByte(kind);
    records.writeLong(stamp);
    result.write(records);
  }

  void addKeyClock(long millis) {
    records.writeByte(Entries.KEY_CLOCK);
    records.writeVarLong(millis);
  }

  void addKeyHorizon(long millis) {
    records.writeByte(Entries.KEY_HORIZON);
    records.writeVarLong(millis);
  }

  void addKeyAgeRestart() {
    records.writeByte(Entries.KEY_AGE_RESTART);
  }

  void addKeyExpiry(long lastIndex, long maxStamp) {
    records.writeByte(Entries.KEY_EXPIRY);
    records.writeVarLong(lastIndex);
    records.writeLong(maxStamp);
  }

  /**
   * {@code batchIndex} is that of the last evaluated operation of a batch, or -1 for a single one.
   */
  void addResult(WriteStatus status, long offset, int batchIndex, String error) {
    boolean namesOperation = status.isUnmetCondition() && batchIndex >= 0;
    records.writeByte(Entries.RESULT);
    records.writeByte(status.getCode() | (namesOperation ? Entries.OPERATION_FLAG : 0));
    if (namesOperation) {
      records.writeVarLong(batchIndex + 1L);
    } else if (status == WriteStatus.APPLIED) {
      records.writeVarLong(offset - baseOffset);
    } else if (status == WriteStatus.REJECTED) {
      records.writeString(omitsMessages ? "" : Ascii.truncate(error, MAX_MESSAGE_LENGTH, "..."));
    }
  }

  void addExpiry(long sessionId) {
    records.writeByte(Entries.EXPIRY);
    records.writeLong(sessionId);
  }

  void addLostSessionExpiry() {
    records.writeByte(Entries.LOST_SESSION_EXPIRY);
  }

  void addCommit(long committedIndex) {
    records.writeByte(Entries.COMMIT);
    records.writeVarLong(committedIndex);
  }

  void addEpoch(
      Epoch epoch, boolean keepsLog, boolean mayLackEntries, UnreliableTimes historyTimes) {
    records.writeByte(Entries.EPOCH);
    epoch.write(records);
    records.writeBoolean(keepsLog);
    records.writeBoolean(mayLackEntries);
    historyTimes.write(records);
    if (epoch.commonEndOffset() < epoch.historyEndOffset()) {
      records.writeVarLong(epoch.commonEndOffset());
    }
  }

  void addUnreliableTimes(UnreliableTimes times) {
    records.writeByte(Entries.UNRELIABLE_TIMES);
    times.write(records);
  }

  void addClusterTime(long micros) {
    records.writeByte(Entries.CLUSTER_TIME);
    records.writeLong(micros);
  }

  void addWriterRecord(WriterRecord record) {
    record.write(records);
  }

  void addTableDropped() {
    records.writeByte(Entries.TABLE_DROPPED);
  }

  /** Logs the columns that follow the table's initial ones. */
  void addSchema(List<Column> addedColumns) {
    records.writeByte(Entries.SCHEMA);
    records.writeString(Column.formatList(addedColumns));
  }

  /** Returns the entry and starts the next. Its timestamp is never below the previous entry's. */
  byte[] seal(long nowMicros) {
    timestampMicros = Math.max(timestampMicros, nowMicros);
    byte[] payload = new byte[Entries.HEADER_LENGTH + getLength()];
    System.arraycopy(changes.getArray(), 0, payload, Entries.HEADER_LENGTH, changes.getLength());
    System.arraycopy(
        records.getArray(),
        0,
        payload,
        Entries.HEADER_LENGTH + changes.getLength(),
        records.getLength());
    Entries.writeHeader(
        payload, checksum, timestampMicros, baseOffset, changeCount, changes.getLength());
    checksum = Entries.getChecksum(payload);
    baseOffset += changeCount;
    changeCount = 0;
    changes.clearAndTrim(MAX_RETAINED_CAPACITY);
    records.clearAndTrim(MAX_RETAINED_CAPACITY);
    return payload;
  }
}
