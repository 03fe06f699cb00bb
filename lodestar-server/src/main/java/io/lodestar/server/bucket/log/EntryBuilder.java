package io.lodestar.server.bucket.log;

import com.google.common.base.Ascii;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.SchemaChange;
import java.util.List;

/** Collects a leader's changes and records, and seals them into consecutive {@link Entries}. */
public final class EntryBuilder {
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

  public EntryBuilder(LogPosition position) {
    this(position, new ByteWriter(), new ByteWriter());
  }

  /** Builders may share buffers if each seals its entry before another one adds anything. */
  public EntryBuilder(LogPosition position, ByteWriter changes, ByteWriter records) {
    this.changes = changes;
    this.records = records;
    baseOffset = position.endOffset();
    timestampMicros = position.timestampMicros();
    checksum = position.checksum();
  }

  /** Returns the buffer of the changes, which is reused after {@link #seal}. */
  public ByteWriter getChanges() {
    return changes;
  }

  /** Returns the buffer to which a module appends its records. */
  public ByteWriter getRecords() {
    return records;
  }

  /** Returns the offset of the next change. */
  public long getEndOffset() {
    return baseOffset + changeCount;
  }

  public boolean hasChanges() {
    return changeCount > 0;
  }

  /** Returns the timestamp of the previous entry. */
  public long getLastTimestampMicros() {
    return timestampMicros;
  }

  public int getLength() {
    return changes.getLength() + records.getLength();
  }

  /** Counts changes that were appended to {@link #getChanges}. */
  public void addChangeCount(int count) {
    changeCount += count;
  }

  /** Drops the record of {@link #startSession} if no result has followed it. */
  public void discardEmptySession() {
    if (records.getLength() == sessionEnd) {
      records.truncate(sessionStart);
    }
  }

  /** Starts the results of {@code batch}, from {@code firstSequence} on. */
  public void startSession(WriteRequestBatch batch, long firstSequence) {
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
  public void continueSession(WriteRequestBatch batch, long firstSequence) {
    sessionStart = records.getLength();
    records.writeByte(Entries.OPEN_SESSION);
    records.writeLong(batch.sessionId());
    records.writeVarLong(firstSequence);
    records.writeVarLong(firstSequence - batch.confirmedSequence());
    sessionEnd = records.getLength();
  }

  /** While set, rejections are logged with an empty message. */
  public void setOmitsMessages(boolean omits) {
    omitsMessages = omits;
  }

  /** Like {@link #startSession}, for the one result of a new idempotency key. */
  public void startKey(WriteRequestBatch batch) {
    sessionStart = records.getLength();
    records.writeByte(Entries.KEY);
    records.writeLong(batch.sessionId());
    records.writeLong(batch.fingerprint());
    records.writeVarLong(batch.sessionStamp());
    sessionEnd = records.getLength();
  }

  public void addKeyHorizon(long millis, boolean isReset) {
    records.writeByte(Entries.KEY_HORIZON);
    records.writeVarLong(millis);
    records.writeBoolean(isReset);
  }

  /**
   * {@code batchIndex} is that of the last evaluated operation of a batch, or -1 for a single one.
   */
  public void addResult(WriteStatus status, long offset, int batchIndex, String error) {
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

  public void addExpiry(long sessionId) {
    records.writeByte(Entries.EXPIRY);
    records.writeLong(sessionId);
  }

  public void addLostSessionExpiry() {
    records.writeByte(Entries.LOST_SESSION_EXPIRY);
  }

  public void addCommit(long committedIndex) {
    records.writeByte(Entries.COMMIT);
    records.writeVarLong(committedIndex);
  }

  public void addEpoch(EpochStart start) {
    start.write(records);
  }

  public void addTerm(int id) {
    records.writeByte(Entries.TERM);
    records.writeInt(id);
  }

  public void addUnreliableTimes(UnreliableTimes times) {
    records.writeByte(Entries.UNRELIABLE_TIMES);
    times.write(records);
  }

  public void addTableDropped() {
    records.writeByte(Entries.TABLE_DROPPED);
  }

  /** Logs the columns that follow the table's initial ones. */
  public void addSchema(List<SchemaChange> changes) {
    records.writeByte(Entries.SCHEMA);
    records.writeString(SchemaChange.formatList(changes));
  }

  /** Returns the entry and starts the next. Its timestamp is never below the previous entry's. */
  public byte[] seal(long nowMicros) {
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
