package io.lodestar.server.bucket.writer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.log.EntryBuilder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates {@link WriterCommands} on a leader, and rejects the writes of a replaced writer. Its
 * records follow a write's result, because nothing may separate that from its idempotency key.
 */
public final class WriterFence {
  static final String REJECTION_MESSAGE = "the writer is fenced";

  private final EntryBuilder entry;

  /** The committed table with the effects of this leader's unapplied entries. */
  private final Supplier<WriterTable> writers;

  /** Consecutive changes of the current entry, which will share one record. */
  private WriterRecord.@Nullable Changes unloggedChanges;

  public WriterFence(WriterTable committedWriters, EntryBuilder entry) {
    this.entry = entry;
    writers = Suppliers.memoize(committedWriters::copy);
  }

  /** Like {@link Evaluator#evaluate}, for any write. {@link #logChanges} must precede the seal. */
  public boolean evaluate(
      Evaluator evaluator, Evaluator.Target target, byte[] array, int offset, int length) {
    int kind = length == 0 ? 0 : array[offset];
    if (kind != WriterCommands.FENCED_WRITE && !WriterCommands.isBucketCommand(kind)) {
      return evaluator.evaluate(target, array, offset, length);
    }
    var input = new ByteReader(array, offset + 1, length - 1);
    WriterToken token;
    long checkpointId;
    try {
      if (kind != WriterCommands.FENCED_WRITE) {
        evaluateCommand(kind, input);
        return true;
      }
      token = WriterToken.read(input);
      checkpointId = input.readVarLong();
      checkCurrent(token);
    } catch (IllegalArgumentException | MalformedDataException e) {
      entry.addResult(WriteStatus.REJECTED, 0, -1, String.valueOf(e.getMessage()));
      return true;
    }
    long startOffset = entry.getEndOffset();
    boolean isEvaluated =
        evaluator.evaluate(target, array, input.getPosition(), input.getRemaining());
    if (entry.getEndOffset() > startOffset) {
      addChanges(token.writerId(), startOffset, checkpointId);
    }
    return isEvaluated;
  }

  public void logChanges() {
    if (unloggedChanges != null) {
      logRecord(unloggedChanges);
      unloggedChanges = null;
    }
  }

  private void addChanges(long writerId, long startOffset, long checkpointId) {
    WriterRecord.Changes previous = unloggedChanges;
    if (previous != null
        && previous.writerId() == writerId
        && previous.endOffset() == startOffset) {
      startOffset = previous.startOffset();
      checkpointId = Math.max(checkpointId, previous.maxCheckpointId());
    } else {
      logChanges();
    }
    unloggedChanges =
        new WriterRecord.Changes(writerId, startOffset, entry.getEndOffset(), checkpointId);
  }

  private void evaluateCommand(int kind, ByteReader input) {
    // The bucket number only routes the command in the client.
    input.readVarInt();
    WriterToken token = WriterToken.read(input);
    switch (kind) {
      case WriterCommands.ACQUIRE -> acquireToken(token, input.readLong());
      case WriterCommands.RELEASE -> {
        checkCurrent(token);
        setToken(token, /* isReleased= */ true);
      }
      case WriterCommands.COMPLETE_CHECKPOINT -> {
        checkCurrent(token);
        var record = new WriterRecord.Checkpoint(token.writerId(), input.readVarLong());
        addResult(WriteStatus.APPLIED, 0);
        logChanges();
        logRecord(record);
      }
      case WriterCommands.FIND_COMPLETED_CHECKPOINT -> {
        long generation = input.readLong();
        FencedWriter writer = writers.get().find(token.writerId());
        if (writer == null) {
          addResult(WriteStatus.NOT_FOUND, 0);
        } else {
          addResult(WriteStatus.APPLIED, writer.findCompletedCheckpointId(generation));
        }
      }
      default ->
          findLaterChanges(
              checkCurrent(token), input.readLong(), input.readVarLong(), input.readVarLong());
    }
  }

  private void acquireToken(WriterToken token, long expectedGeneration) {
    FencedWriter writer = writers.get().find(token.writerId());
    if (writer != null
        && writer.getGeneration() != token.generation()
        && (writer.getGeneration() != expectedGeneration || writer.isJobReplaced(token))) {
      addResult(WriteStatus.APPLIED, writer.getGeneration());
    } else {
      checkArgument(writer == null || !writer.isSuperseded(token), REJECTION_MESSAGE);
      setToken(token, /* isReleased= */ false);
    }
  }

  private void setToken(WriterToken token, boolean isReleased) {
    addResult(WriteStatus.APPLIED, token.generation());
    logChanges();
    logRecord(new WriterRecord.Token(token, isReleased));
  }

  private void findLaterChanges(
      FencedWriter writer, long generation, long checkpointId, long endOffset) {
    long startOffset = writer.findExclusiveStart(endOffset, entry.getEndOffset());
    if (writer.mayHaveUnrecordedChanges(generation, endOffset)) {
      addResult(WriteStatus.CONDITION_FAILED, 0);
    } else if (!writer.hasLaterChanges(generation, checkpointId, endOffset)) {
      addResult(WriteStatus.NOT_FOUND, 0);
    } else if (startOffset < 0) {
      addResult(WriteStatus.CONDITION_FAILED, 0);
    } else {
      addResult(WriteStatus.APPLIED, startOffset);
    }
  }

  @CanIgnoreReturnValue
  private FencedWriter checkCurrent(WriterToken token) {
    FencedWriter writer = writers.get().find(token.writerId());
    checkArgument(writer != null && writer.isCurrent(token), REJECTION_MESSAGE);
    return writer;
  }

  private void addResult(WriteStatus status, long offset) {
    entry.addResult(status, offset, -1, "");
  }

  private void logRecord(WriterRecord record) {
    record.write(entry.getRecords());
    writers.get().apply(record);
  }
}
