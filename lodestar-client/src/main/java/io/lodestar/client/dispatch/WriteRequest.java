package io.lodestar.client.dispatch;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.WriteCallback;
import io.lodestar.client.routing.TableContext;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import org.jspecify.annotations.Nullable;

/** One operation or atomic batch. */
public final class WriteRequest extends Request {
  final @Nullable String idempotencyKey;
  final long fingerprint;
  private final WriteCallback callback;

  /**
   * The transmissions that were not refused without effect. At 0, the write cannot have applied.
   */
  int openTransmissionCount;

  boolean completed;

  public WriteRequest(
      TableContext table,
      byte[] operation,
      @Nullable String idempotencyKey,
      WriteCallback callback) {
    super(table, getBucket(table.getInfo(), operation), operation);
    OperationWriter.checkOperationLength(operation.length);
    this.idempotencyKey = idempotencyKey;
    fingerprint =
        idempotencyKey == null
            ? WriteFingerprints.NONE
            : WriteFingerprints.computeFingerprint(table.getInfo().schema(), operation);
    this.callback = callback;
  }

  /** Returns the bytes that this write adds to a run. */
  int getEncodedLength() {
    return Bytes.getVarIntLength(payload.length) + payload.length;
  }

  void complete(WriteStatus status, long offset, String error) {
    completed = true;
    if (status == WriteStatus.REJECTED) {
      fail(new LodestarException(ErrorCode.INVALID_ARGUMENT, error));
      return;
    }
    try {
      callback.onResult(status, bucket, offset);
    } catch (Throwable e) {
      logCallbackFailure(e);
    }
  }

  /** Gives up, with {@code failure} only if the write certainly had no effect. */
  void abandon(LodestarException failure) {
    if (!completed) {
      completed = true;
      fail(
          openTransmissionCount == 0
              ? failure
              : new OutcomeUnknownException("outcome unknown: " + failure.getMessage()));
    }
  }

  @Override
  void deliverFailure(LodestarException failure) {
    callback.onFailure(failure);
  }

  private static int getBucket(TableInfo info, byte[] operation) {
    return Schema.getBucket(
        OperationWriter.hashBucketKey(info.schema(), operation, 0), info.bucketCount());
  }
}
