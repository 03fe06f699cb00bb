package io.lodestar.server.bucket.evaluation;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.protocol.OperationErrors;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.log.EntryBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns one write into its changes and its result, against the overlay and then the applied rows.
 */
public final class Evaluator {
  /**
   * The bucket that a write goes to. All of a shard's buckets of one schema share an evaluator.
   *
   * @param gate null unless the bucket's leader has seen a transaction
   */
  public record Target(
      Overlay overlay, RowSource rows, EntryBuilder entry, @Nullable ChangeGate gate) {
    public Target(Overlay overlay, RowSource rows, EntryBuilder entry) {
      this(overlay, rows, entry, null);
    }
  }

  /** The outcome of {@link #expireRow}. */
  public enum Expiry {
    DELETED,
    NOT_EXPIRED,
    HELD,
    AWAITS_ROW
  }

  private final Schema schema;
  private final OperationReader operation;
  private final RowReader before;
  private final ImageWriter images;
  private final @Nullable DroppedCellRemover droppedCells;
  private final RowImage current = new RowImage();

  public Evaluator(Schema schema) {
    this.schema = schema;
    operation = new OperationReader(schema);
    before = new RowReader(schema);
    images = new ImageWriter(schema, operation);
    droppedCells = DroppedCellRemover.tryCreate(schema);
  }

  public Schema getSchema() {
    return schema;
  }

  /**
   * Adds the write's changes, all or none, and its result to the entry. Returns false, having added
   * nothing, if a row must be read from disk first or the gate has refused a change.
   */
  public boolean evaluate(Target target, byte[] array, int offset, int length) {
    EntryBuilder entry = target.entry();
    ByteWriter output = entry.getChanges();
    int outputStart = output.getLength();
    long firstOffset = entry.getEndOffset();
    WriteStatus status;
    String error = "";
    int batchIndex = -1;
    try {
      int count = operation.wrap(array, offset, length);
      if (count > 1) {
        validateBatch();
        operation.wrap(array, offset, length);
      }
      status = WriteStatus.APPLIED;
      for (int index = 0; status == WriteStatus.APPLIED && operation.next(); index++) {
        batchIndex = count > 1 ? index : -1;
        status = evaluateOperation(target, firstOffset + index, /* isChecked= */ true);
        OperationWriter.checkOperationLength(output.getLength() - outputStart);
      }
      if (status == WriteStatus.APPLIED) {
        entry.addChangeCount(count);
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      status = WriteStatus.REJECTED;
      error =
          batchIndex < 0
              ? String.valueOf(e.getMessage())
              : OperationErrors.formatMessage("ops", batchIndex, e);
    }
    if (status != WriteStatus.APPLIED) {
      output.truncate(outputStart);
      target.overlay().rollBack(firstOffset);
    }
    if (status != null) {
      entry.addResult(status, firstOffset, batchIndex, error);
    }
    return status != null;
  }

  /** Starts the disk reads that the write will need, so that they overlap with those of others. */
  public void prefetch(Target target, byte[] array, int offset, int length) {
    try {
      int prefixLength = WriterCommands.getPrefixLength(array, offset, length);
      operation.wrap(array, offset + prefixLength, length - prefixLength);
      while (operation.next()) {
        boolean unused = loadCurrentRow(target);
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      // The write is rejected when its turn comes.
    }
  }

  /**
   * Adds an expiry of the row to the entry, if its version is below {@code endOffset} and no
   * transaction holds it.
   */
  public Expiry expireRow(Target target, byte[] key, long endOffset) {
    long keyHash = Schema.hashKey(key, 0, key.length);
    if (!findRow(target, keyHash, key, 0, key.length)) {
      return Expiry.AWAITS_ROW;
    } else if (!current.exists() || current.version >= endOffset) {
      return Expiry.NOT_EXPIRED;
    } else if (target.gate() != null && target.gate().isHeld(key)) {
      return Expiry.HELD;
    }
    EntryBuilder entry = target.entry();
    ByteWriter output = entry.getChanges();
    ChangeWriter.writeHeader(output, ChangeType.EXPIRY_CODE, current.version);
    int sizedKeyOffset = output.getLength();
    output.writeSizedBytes(key, 0, key.length);
    output.writeSizedBytes(current.array, current.valueOffset, current.valueLength);
    target.overlay().add(keyHash, entry.getEndOffset(), true, output.getArray(), sizedKeyOffset);
    entry.addChangeCount(1);
    return Expiry.DELETED;
  }

  /** Starts the disk read that {@link #expireRow} will need. */
  public void prefetchRow(Target target, byte[] key) {
    boolean unused = findRow(target, Schema.hashKey(key, 0, key.length), key, 0, key.length);
  }

  /** Drops the last request and row, which would stay in memory until this schema's next write. */
  public void releaseInput() {
    operation.releaseInput();
    before.releaseArrays();
    current.setAbsent();
  }

  /** Runs first, so that an invalid batch is rejected whatever the outcome of its conditions. */
  private void validateBatch() {
    byte[] array = operation.getArray();
    int firstStart = -1;
    int firstEnd = -1;
    for (int index = 0; operation.next(); index++) {
      int start = operation.getKeyOffset();
      int end = start + schema.getBucketKeyLength(array, start, operation.getKeyLength());
      if (firstStart < 0) {
        firstStart = start;
        firstEnd = end;
      }
      checkArgument(
          Arrays.equals(array, firstStart, firstEnd, array, start, end),
          "ops[%s]: the keys of a batch must share their bucket key %s",
          index,
          schema.getBucketKey());
    }
  }

  OperationReader getOperation() {
    return operation;
  }

  /** Returns false if the current operation's row must be read from disk, and starts that. */
  boolean loadCurrentRow(Target target) {
    return findCurrentRow(target, hashKey());
  }

  /**
   * Returns null if the row must be read from disk first, or if the gate refuses the change.
   *
   * @param isChecked whether conditions and the limit of a row's size apply
   */
  @Nullable WriteStatus evaluateOperation(Target target, long offset, boolean isChecked) {
    if (isChecked) {
      operation.checkNoDroppedColumn();
    }
    long keyHash = hashKey();
    if (!findCurrentRow(target, keyHash)) {
      return null;
    }
    if (operation.hasConditions() && isChecked && !testConditions()) {
      return WriteStatus.CONDITION_FAILED;
    }
    boolean isDelete = operation.getKind() == OperationWriter.DELETE;
    if (isDelete && !current.exists()) {
      return WriteStatus.NOT_FOUND;
    }

    ByteWriter output = target.entry().getChanges();
    ChangeType type =
        isDelete ? ChangeType.DELETE : current.exists() ? ChangeType.UPDATE : ChangeType.INSERT;
    ChangeWriter.writeHeader(output, type, current.version);
    int sizedKeyOffset = output.getLength();
    output.writeSizedBytes(
        operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
    images.setChecksLength(isChecked);
    if (isDelete) {
      output.writeSizedBytes(current.array, current.valueOffset, current.valueLength);
    } else if (operation.getKind() == OperationWriter.UPSERT) {
      images.writeUpsert(current, output);
    } else {
      images.writeUpdate(current, output);
    }
    target.overlay().add(keyHash, offset, isDelete, output.getArray(), sizedKeyOffset);
    ChangeGate gate = target.gate();
    if (gate != null
        && !gate.admitChange(
            operation.getArray(), operation.getKeyOffset(), operation.getKeyLength())) {
      return null;
    }
    target
        .rows()
        .invalidate(operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
    return WriteStatus.APPLIED;
  }

  private long hashKey() {
    return Schema.hashKey(operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
  }

  private boolean findCurrentRow(Target target, long keyHash) {
    return findRow(
        target, keyHash, operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
  }

  private boolean findRow(Target target, long keyHash, byte[] array, int offset, int length) {
    boolean isFound =
        target.overlay().find(keyHash, array, offset, length, current)
            || target.rows().find(array, offset, length, current);
    if (droppedCells != null && isFound && current.exists()) {
      removeDroppedCells(droppedCells);
    }
    return isFound;
  }

  /** Otherwise each change would store them again, and they would never leave the retention. */
  private void removeDroppedCells(DroppedCellRemover remover) {
    var value = new ByteWriter(0);
    if (remover.tryRemoveCells(current.array, current.valueOffset, value)) {
      current.set(current.version, value.getArray(), 0, value.getLength());
    }
  }

  private boolean testConditions() {
    if (!current.exists()) {
      return operation.testConditions(null, current.version);
    }
    before.wrapKey(operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
    before.wrapValue(current.array, current.valueOffset);
    return operation.testConditions(before, current.version);
  }
}
