package io.lodestar.server.bucket.evaluation;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.bucket.log.EntryBuilder;
import org.jspecify.annotations.Nullable;

/** Evaluates the operations of a transaction in one bucket, and logs no result. */
public final class PartEvaluator {
  /** What becomes of the changes. */
  public enum Mode {
    /** They stay in the entry if all operations succeed. */
    APPLY,
    /** They are rolled back. */
    CHECK,
    /** They stay. The operations have passed a check, so no condition or size limit applies. */
    RESOLVE
  }

  /**
   * The outcome, and unless it is {@code APPLIED} the operation that caused it.
   *
   * @param isMalformed whether the operation is invalid whatever the rows hold
   */
  public record Verdict(WriteStatus status, int operationIndex, String error, boolean isMalformed) {
    private static final Verdict APPLIED = new Verdict(WriteStatus.APPLIED, 0, "", false);

    /** Returns the error for a client, whose transaction has the operation at {@code index}. */
    public static String formatError(int index, String error) {
      return error.isEmpty() ? "" : "ops[" + index + "]: " + error;
    }
  }

  private PartEvaluator() {}

  /**
   * Returns null, having added nothing, if rows must be read from disk first or the target's gate
   * has refused a change.
   */
  public static @Nullable Verdict evaluatePart(
      Evaluator evaluator, Evaluator.Target target, byte[] write, Mode mode) {
    EntryBuilder entry = target.entry();
    OperationReader operation = evaluator.getOperation();
    ByteWriter output = entry.getChanges();
    int outputStart = output.getLength();
    long firstOffset = entry.getEndOffset();
    boolean isChecked = mode != Mode.RESOLVE;
    boolean isValid = false;
    int index = 0;
    Verdict verdict = Verdict.APPLIED;
    try {
      boolean hasRows = true;
      for (operation.wrap(write, 0, write.length); operation.next(); index++) {
        if (isChecked) {
          operation.checkNoDroppedColumn();
        }
        hasRows &= evaluator.loadCurrentRow(target);
      }
      if (!hasRows) {
        return null;
      }
      isValid = true;
      index = 0;
      for (operation.wrap(write, 0, write.length); operation.next(); index++) {
        WriteStatus status = evaluator.evaluateOperation(target, firstOffset + index, isChecked);
        if (status != WriteStatus.APPLIED) {
          verdict = status == null ? null : new Verdict(status, index, "", false);
          break;
        } else if (isChecked) {
          OperationWriter.checkOperationLength(output.getLength() - outputStart);
        }
      }
    } catch (IllegalArgumentException | MalformedDataException e) {
      verdict = new Verdict(WriteStatus.REJECTED, index, String.valueOf(e.getMessage()), !isValid);
    }
    if (mode != Mode.CHECK && verdict != null && verdict.status() == WriteStatus.APPLIED) {
      entry.addChangeCount(index);
    } else {
      output.truncate(outputStart);
      target.overlay().rollBack(firstOffset);
    }
    return verdict;
  }
}
