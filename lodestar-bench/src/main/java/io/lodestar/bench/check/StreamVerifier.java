package io.lodestar.bench.check;

import io.lodestar.bench.generator.TableModel;
import io.lodestar.bench.generator.TableModel.WriteKind;
import io.lodestar.bench.generator.WriteIds;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.Digests;
import io.lodestar.bench.store.Row;
import io.lodestar.bench.store.Threshold;
import io.lodestar.bench.store.Update;
import java.util.stream.IntStream;

/**
 * Replays some buckets of a table from their first offset, with all columns, on one thread. It
 * checks each change against the key's prior row and against the operation that its write id names,
 * and records what lookups, acknowledgments, other readers and history are compared with.
 */
public final class StreamVerifier {
  private final TableChecker checker;
  private final TableModel table;
  private final ReaderChecker reader;
  private final HistoryChecker history;
  private final int[] keyColumns;

  public StreamVerifier(TableChecker checker, HistoryChecker history, String readerName) {
    this.checker = checker;
    this.history = history;
    table = checker.table;
    keyColumns = IntStream.range(0, table.getDefinition().keyColumnCount()).toArray();
    reader = new ReaderChecker(checker, readerName, null);
    table.getSpec().projections().keySet().forEach(reader::addProjection);
  }

  public ReaderChecker getReaderChecker() {
    return reader;
  }

  public void verifyChange(Change change) {
    long keyId = table.getKeyCodec().decodeKeyId(change.getRow());
    boolean tracked = checker.keys.isTracked(keyId);
    // Loaded first, so that the cache miss overlaps the hashing.
    long priorState = tracked ? checker.keys.getStreamState(keyId) : 0;
    ChangeHashes hashes = reader.hashChange(change);
    boolean deleted = change.getType() == Change.Type.DELETE;
    boolean inserted = change.getType() == Change.Type.INSERT;
    long beforeDigest = inserted ? 0 : Digests.sumHashes(hashes.before, table.getAllColumns());
    long afterDigest = deleted ? 0 : Digests.sumHashes(hashes.row, table.getAllColumns());
    int shortDigest = deleted ? 0 : KeyStates.shortenDigest(afterDigest);
    int[] writtenColumns = keyColumns;
    if (!deleted) {
      WriteKind kind = getWriteKind(table, change);
      writtenColumns = kind.writtenColumns();
      if (kind.update() != null && !isCorrectUpdate(change, hashes, kind, kind.update())) {
        reportChange(
            Promise.P6, change, keyId, "is not its operation's result on its before-image");
      }
    }
    if (tracked) {
      int expectedDigest = KeyStates.getStateDigest(priorState);
      if (expectedDigest != (inserted ? 0 : KeyStates.shortenDigest(beforeDigest))) {
        reportChange(
            Promise.P3,
            change,
            keyId,
            "has a before-image that is not the after-image of offset "
                + KeyStates.getStateOffset(priorState));
      }
      Threshold condition = table.getWriteCondition();
      boolean conditionHolds = condition == null || condition.test(change.getRow());
      checker.keys.recordChange(keyId, change.getOffset(), shortDigest, conditionHolds);
    }
    checker.compareVersion(keyId, change.getBucket(), change.getOffset(), shortDigest, true);
    checker.streamed.addValue(
        change.getBucket(),
        checker.getWindow(change.getOffset()),
        WriteLedger.createTerm(Digests.sumHashes(hashes.row, writtenColumns), change.getOffset()));
    history.recordChange(change, afterDigest - beforeDigest);
    reader.advancePosition(change);
  }

  /** Returns the kind of write that made an insert or an update. */
  static WriteKind getWriteKind(TableModel table, Change change) {
    int column = table.getWriteIdColumn();
    long writeId = change.getRow().getLong(column);
    WriteKind increment = table.getIncrementKind();
    if (increment != null
        && change.getType() == Change.Type.UPDATE
        && change.getBeforeImageSource(column).getLong(column) == writeId) {
      return increment;
    }
    return table.getWriteKind(WriteIds.getOperationIndex(writeId));
  }

  private static boolean isCorrectUpdate(
      Change change, ChangeHashes hashes, WriteKind kind, Update update) {
    boolean inserted = change.getType() == Change.Type.INSERT;
    Row after = change.getRow();
    for (int column : kind.keptColumns()) {
      if (inserted ? !after.isNull(column) : hashes.row[column] != hashes.before[column]) {
        return false;
      }
    }
    for (int i = 0; i < update.addColumns().length; i++) {
      int column = update.addColumns()[i];
      Row before = change.getBeforeImageSource(column);
      long oldValue = inserted || before.isNull(column) ? 0 : before.getLong(column);
      if (after.isNull(column) || after.getLong(column) != oldValue + update.addAmounts()[i]) {
        return false;
      }
    }
    Threshold condition = update.condition();
    return condition == null
        || (!inserted && condition.test(change.getBeforeImageSource(condition.column())));
  }

  private void reportChange(Promise promise, Change change, long keyId, String problem) {
    checker.addViolation(
        promise,
        "the %s of key %d at offset %d:%d %s"
            .formatted(change.getType(), keyId, change.getBucket(), change.getOffset(), problem));
  }
}
