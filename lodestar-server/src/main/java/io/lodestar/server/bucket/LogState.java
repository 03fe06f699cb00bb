package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.server.bucket.epoch.Epoch;
import io.lodestar.server.bucket.epoch.EpochState;
import io.lodestar.server.bucket.idempotency.IdempotencyTable;
import io.lodestar.server.bucket.idempotency.KeyManifest;
import io.lodestar.server.bucket.idempotency.LegacyKeyReader;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.session.SessionTable;
import io.lodestar.server.bucket.transaction.TransactionTable;
import io.lodestar.server.bucket.ttl.AgeLog;
import io.lodestar.server.bucket.writer.WriterTable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything besides the rows that follows from the applied entries: the position, and the {@link
 * BucketStateModule}s.
 */
final class LogState {
  private static final int FORMAT_VERSION = BucketStateModule.STATE_VERSION;
  private static final int MIN_FORMAT_VERSION = 2;

  private final IdempotencyTable keys;
  private final SchemaLog schema = new SchemaLog();
  private final EpochState epochs = new EpochState();
  private final SessionTable sessions;
  private final DropState drop = new DropState();
  private final TimeState times = new TimeState();
  private final WriterTable writers = new WriterTable();
  private final TransactionTable transactions = new TransactionTable();
  private final AgeLog ages = new AgeLog();

  /** In the order of their snapshots. {@link #readManifest} relies on the first. */
  private final List<BucketStateModule> modules;

  private final @Nullable BucketStateModule[] modulesByRecordKind =
      new BucketStateModule[Entries.KIND_COUNT];
  private LogPosition position;

  /**
   * The last entry that the modules reflect. After a log reset it is ahead of {@link #position},
   * because a leader has its modules only as of its own applied index.
   */
  private long moduleIndex;

  /** The result of {@link #capture}, until it is encoded. */
  private @Nullable Supplier<byte[]> pendingCapture;

  LogState() {
    this(LogPosition.EMPTY_LOG, _ -> null);
  }

  private LogState(LogPosition position, LegacyKeyReader.BlockSource keyBlocks) {
    this.position = position;
    keys = new IdempotencyTable(keyBlocks);
    sessions = new SessionTable(keys.getLegacyReader());
    modules = List.of(keys, schema, epochs, sessions, drop, times, writers, transactions, ages);
    for (BucketStateModule module : modules) {
      for (int kind : module.getRecordKinds()) {
        checkState(modulesByRecordKind[kind] == null, "record kind %s has two modules", kind);
        modulesByRecordKind[kind] = module;
      }
    }
  }

  LogPosition getPosition() {
    return position;
  }

  SchemaLog getSchemaLog() {
    return schema;
  }

  Epoch getEpoch() {
    return epochs.getEpoch();
  }

  TermLog getTerms() {
    return epochs.getTerms();
  }

  /** Returns whether the log holds the TABLE_DROPPED record. No epoch removes it. */
  boolean isDropCommitted() {
    return drop.isDropped();
  }

  UnreliableTimes getUnreliableTimes() {
    return times.getUnreliableTimes();
  }

  WriterTable getWriters() {
    return writers;
  }

  TransactionTable getTransactions() {
    return transactions;
  }

  AgeLog getAges() {
    return ages;
  }

  IdempotencyTable getKeys() {
    return keys;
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
    ByteReader records = Entries.getRecords(payload);
    if (Entries.startsEpoch(payload)) {
      records.skip(1);
      EpochStart start = EpochStart.read(records, Entries.getFormatVersion(payload));
      applyEpoch(start, payload, nowNanos);
      return start.keepsLog();
    }
    if (index > moduleIndex) {
      checkState(
          !drop.isDropped() || Entries.getChangeCount(payload) == 0,
          "entry %s has a change after the TABLE_DROPPED record",
          index);
      sessions.prefetchSessions(Entries.getRecords(payload));
      applyRecords(records, describeEntry(payload, nowNanos));
      moduleIndex = index;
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
    modules.forEach(module -> module.writeSnapshot(output));
    output.writeVarLong(moduleIndex);
  }

  /**
   * Returns what {@link #write} would encode now. The encoding, whose cost grows with the sessions,
   * is deferred until the result is read or the next entry is applied.
   */
  Supplier<byte[]> capture() {
    encodePendingCapture();
    pendingCapture =
        Suppliers.memoize(
            () -> {
              pendingCapture = null;
              var output = new ByteWriter(1024);
              write(position, output);
              return output.toByteArray();
            });
    return pendingCapture;
  }

  private void encodePendingCapture() {
    if (pendingCapture != null) {
      byte[] unused = pendingCapture.get();
    }
  }

  static LogState read(ByteReader input, LegacyKeyReader.BlockSource keyBlocks) {
    int version = readVersion(input);
    var state = new LogState(LogPosition.read(input), keyBlocks);
    for (BucketStateModule module : state.modules) {
      module.readSnapshot(input, version);
      if (version < 6 && module == state.epochs) {
        state.moduleIndex = input.readVarLong();
      }
    }
    if (version == 5) {
      state.epochs.readCommonEndOffset(input);
    } else if (version >= 6) {
      state.moduleIndex = input.readVarLong();
    }
    return state;
  }

  /** Decodes only the position at the start of an encoded state. */
  static LogPosition readPosition(ByteReader input) {
    readVersion(input);
    return LogPosition.read(input);
  }

  /** Returns the key pages that {@code encoded}, which may be empty, names. */
  static KeyManifest readManifest(byte[] encoded) {
    if (encoded.length == 0) {
      return KeyManifest.EMPTY;
    }
    var input = new ByteReader(encoded);
    int version = readVersion(input);
    LogPosition unused = LogPosition.read(input);
    return version >= 4 ? KeyManifest.read(input) : KeyManifest.EMPTY;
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

  private void applyEpoch(EpochStart start, byte[] payload, long nowNanos) {
    if (!start.keepsLog()) {
      position =
          new LogPosition(
              position.index(),
              start.historyEndOffset(),
              position.timestampMicros(),
              position.checksum(),
              position.byteCount());
    }
    if (start.number() > getEpoch().number()) {
      AppliedEntry entry = describeEntry(payload, nowNanos);
      modules.forEach(module -> module.startEpoch(start, entry));
      moduleIndex = position.index();
    }
  }

  private AppliedEntry describeEntry(byte[] payload, long nowNanos) {
    return new AppliedEntry(
        position, Entries.getFormatVersion(payload), Entries.getBaseOffset(payload), nowNanos);
  }

  private void applyRecords(ByteReader input, AppliedEntry entry) {
    while (input.hasRemaining()) {
      int kind = input.readByte();
      BucketStateModule module = kind < Entries.KIND_COUNT ? modulesByRecordKind[kind] : null;
      if (module == null) {
        throw new MalformedDataException("unknown entry record kind " + kind);
      }
      module.applyRecord(kind, input, entry);
    }
  }
}
