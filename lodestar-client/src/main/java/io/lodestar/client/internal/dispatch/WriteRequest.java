package io.lodestar.client.internal.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.WriteCallback;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.RepetitionProbes;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.protocol.WriterCommands;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One operation, atomic batch or transaction. */
public final class WriteRequest extends Request {
  final @Nullable KeyIdentity idempotencyKey;
  final long fingerprint;
  private final WriteCallback callback;

  /** Holds the operation at {@link #offset}. If it is null, {@link #operation} does. */
  private @Nullable WriteBatch batch;

  private final int offset;
  private byte @Nullable [] operation;

  /** Differs from {@link #length}, which the client's buffer counts, once it is encoded again. */
  private int operationLength = length;

  private @Nullable Function<Schema, byte[]> encoder;
  private int encodedSchemaVersion;

  /**
   * The transmissions that were not refused without effect. At 0, the write cannot have applied.
   */
  int openTransmissionCount;

  boolean completed;

  public WriteRequest(
      TableContext table,
      byte[] operation,
      @Nullable KeyIdentity idempotencyKey,
      WriteCallback callback) {
    this(
        table,
        getBucket(table.getInfo(), operation, 0),
        operation,
        idempotencyKey,
        idempotencyKey == null
            ? WriteFingerprints.NONE
            : WriteFingerprints.computeFingerprint(table.getInfo().schema(), operation),
        callback);
  }

  /**
   * A transaction needs a key and a {@link TransactionCallback}. With {@link
   * EncodedTransaction#UNCHECKED_FINGERPRINT}, the event loop draws the id of that key.
   */
  public WriteRequest(
      TableContext table,
      int bucket,
      byte[] operation,
      @Nullable KeyIdentity idempotencyKey,
      long fingerprint,
      WriteCallback callback) {
    super(table, bucket, operation.length);
    OperationWriter.checkOperationLength(operation.length);
    this.idempotencyKey = idempotencyKey;
    this.fingerprint = fingerprint;
    this.callback = callback;
    trace = ClientTrace.createIfRequested(callback);
    this.operation = operation;
    offset = 0;
  }

  /** Takes the operation from {@code offset} to the end of {@code batch}. */
  public WriteRequest(TableContext table, WriteBatch batch, int offset, WriteCallback callback) {
    super(
        table,
        getBucket(table.getInfo(), batch.getWriter().getArray(), offset),
        batch.getWriter().getLength() - offset);
    OperationWriter.checkOperationLength(length);
    idempotencyKey = null;
    fingerprint = WriteFingerprints.NONE;
    this.callback = callback;
    trace = ClientTrace.createIfRequested(callback);
    this.batch = batch;
    this.offset = offset;
    batch.retain();
  }

  /** Makes the write follow its columns' names. It was encoded with {@code schema}. */
  @CanIgnoreReturnValue
  public WriteRequest setEncoder(Schema schema, Function<Schema, byte[]> newEncoder) {
    encoder = newEncoder;
    encodedSchemaVersion = schema.getVersion();
    return this;
  }

  /**
   * Encodes the write again if the client has learned of a schema change, after which a name can
   * mean another column or type. The write keeps its sequence or key, so it applies at most once.
   */
  void updateEncoding() {
    if (encoder == null) {
      if (idempotencyKey != null && callback instanceof TransactionCallback transaction) {
        operation = requireNonNullElse(transaction.encodeIfAltered(), requireNonNull(operation));
        operationLength = operation.length;
      }
      return;
    }
    Schema schema = table.getInfo().schema();
    if (schema.getVersion() > encodedSchemaVersion && schema.isAlteredAfter(encodedSchemaVersion)) {
      encodedSchemaVersion = schema.getVersion();
      try {
        byte[] encoded = encoder.apply(schema);
        detachFromBatch();
        operation = encoded;
        operationLength = encoded.length;
      } catch (IllegalArgumentException e) {
        // The old encoding reaches a renamed column, and the leader rejects it for a dropped one.
      }
    }
  }

  /** Appends the operation with its length. */
  void encode(ByteWriter frame) {
    if (batch != null) {
      frame.writeSizedBytes(batch.getArray(), offset, length);
    } else {
      frame.writeSizedBytes(requireNonNull(operation, "the write has been released"));
    }
  }

  /** Copies the operation, so that a slow write does not keep its whole batch in memory. */
  void detachFromBatch() {
    if (batch != null) {
      operation = Arrays.copyOfRange(batch.getArray(), offset, offset + length);
      batch.release();
      batch = null;
    }
  }

  @Override
  void releaseBuffer() {
    if (batch != null) {
      batch.release();
    }
    batch = null;
    operation = null;
    encoder = null;
  }

  /** Returns the bytes that this write adds to a request batch. */
  int getEncodedLength() {
    return Bytes.getVarIntLength(operationLength) + operationLength;
  }

  void complete(WriteStatus status, long offset, String error) {
    completed = true;
    deliverTrace();
    if (status == WriteStatus.REJECTED) {
      fail(new LodestarException(ErrorCode.INVALID_ARGUMENT, error));
      return;
    }
    try {
      if (status == WriteStatus.APPLIED) {
        callback.onResult(status, bucket, offset);
      } else {
        callback.onUnmetCondition(status, bucket, (int) offset - 1);
      }
    } catch (Throwable e) {
      logCallbackFailure(e);
    }
  }

  void reportOutdatedSchema() {
    if (callback instanceof TransactionCallback transaction) {
      transaction.onOutdatedSchema();
    }
  }

  void completeTransaction(long[] partOffsets) {
    completed = true;
    try {
      ((TransactionCallback) callback).onCommit(partOffsets);
    } catch (Throwable e) {
      logCallbackFailure(e);
    }
  }

  /** Fails a write whose logged result says that no transmission of it applies. */
  void completeWithoutEffect(LodestarException failure) {
    completed = true;
    fail(failure);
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

  private static int getBucket(TableInfo info, byte[] array, int offset) {
    if (WriterCommands.isBucketCommand(array[offset])) {
      return WriterCommands.getBucket(array, offset);
    }
    if (RepetitionProbes.isProbe(array, offset, array.length - offset)) {
      return Schema.getBucket(RepetitionProbes.getBucketKeyHash(array, offset), info.bucketCount());
    }
    offset += WriterCommands.getPrefixLength(array, offset, array.length - offset);
    return Schema.getBucket(
        OperationWriter.hashBucketKey(info.schema(), array, offset), info.bucketCount());
  }
}
