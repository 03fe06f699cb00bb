package io.lodestar.flink.sink;

import io.lodestar.client.LodestarException;
import io.lodestar.client.RequestBuffer;
import io.lodestar.client.Table;
import io.lodestar.client.WriteCallback;
import io.lodestar.client.internal.BucketCommands;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a subtask's writes with its fencing token, and collects their acknowledgments. */
final class FencedWrites implements WriteCallback {
  private final Table table;
  private final WriterToken token;
  private final WrittenOffsets offsets;
  private final RequestBuffer requests;
  private final ByteWriter operation = new ByteWriter();
  private long sentCount;
  private long completedCount;
  private volatile boolean hasUnmetCondition;
  private volatile @Nullable LodestarException firstFailure;

  FencedWrites(Table table, WriterToken token, WrittenOffsets offsets) {
    this.table = table;
    this.token = token;
    this.offsets = offsets;
    requests = table.newRequestBuffer();
  }

  WriterToken getToken() {
    return token;
  }

  WrittenOffsets getOffsets() {
    return offsets;
  }

  /** See {@link WriterCommands#writePrefix} for {@code checkpointId}. */
  void addUpdate(RowBuilder row, List<Condition> conditions, long checkpointId) {
    OperationWriter.writeUpdate(startOperation(checkpointId), row, null, conditions);
    finishOperation();
  }

  void addDelete(RowBuilder key, List<Condition> conditions, long checkpointId) {
    OperationWriter.writeDelete(startOperation(checkpointId), key, conditions);
    finishOperation();
  }

  boolean hasUnmetCondition() {
    return hasUnmetCondition;
  }

  void submit() {
    requests.submit();
  }

  /** Returns once every write is acknowledged. */
  void flush() throws IOException, InterruptedException {
    requests.submit();
    synchronized (this) {
      while (completedCount < sentCount) {
        wait();
      }
    }
    checkNoFailure();
  }

  void releaseToken() {
    var unused =
        BucketCommands.sendToAll(
            table, (output, bucket) -> WriterCommands.writeRelease(output, bucket, token));
  }

  void checkNoFailure() throws IOException {
    offsets.checkNoLoss();
    LodestarException failure = firstFailure;
    if (failure != null) {
      throw new IOException("a write failed: " + failure.getMessage(), failure);
    }
  }

  synchronized void checkAllAcknowledged() throws IOException {
    checkNoFailure();
    if (completedCount < sentCount) {
      throw new IOException((sentCount - completedCount) + " writes were not acknowledged");
    }
  }

  @Override
  public void onResult(WriteStatus status, int bucket, long offset) {
    if (status == WriteStatus.APPLIED) {
      offsets.advanceOffset(bucket, offset + 1);
    } else if (status == WriteStatus.CONDITION_FAILED) {
      hasUnmetCondition = true;
    }
    countCompletion();
  }

  @Override
  public synchronized void onFailure(LodestarException failure) {
    if (firstFailure == null) {
      firstFailure = failure;
    }
    countCompletion();
  }

  private synchronized void countCompletion() {
    completedCount++;
    notifyAll();
  }

  private ByteWriter startOperation(long checkpointId) {
    operation.clear();
    WriterCommands.writePrefix(operation, token, checkpointId);
    return operation;
  }

  private void finishOperation() {
    requests.addWrite(operation, this);
    sentCount++;
  }
}
