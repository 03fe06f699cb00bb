package io.lodestar.client;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.internal.dispatch.Dispatcher;
import io.lodestar.client.internal.dispatch.KeyLookup;
import io.lodestar.client.internal.dispatch.Request;
import io.lodestar.client.internal.dispatch.WriteBatch;
import io.lodestar.client.internal.dispatch.WriteRequest;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The low-allocation path for bulk loaders and load generators. It collects encoded writes and
 * lookups, and hands them to the event loop with one wake-up. It is reusable and not thread-safe.
 * The requests are independent, not atomic; writes to one bucket apply in the order added.
 *
 * <p>Every {@code add} method copies its input, and throws {@link IllegalArgumentException} instead
 * of adding an invalid request. It calls {@link #submit} once 256 KiB have been collected.
 */
public final class RequestBuffer {
  private static final int AUTO_SUBMIT_BYTES = 256 << 10;

  private final TableContext table;
  private final Dispatcher dispatcher;
  private final long timeoutNanos;
  private final ByteWriter scratch = new ByteWriter();
  private List<Request> requests = new ArrayList<>();
  private int byteCount;
  private @Nullable WriteBatch batch;

  /** The length of the valid operations in {@link #batch}. */
  private int batchLength;

  private @Nullable Consumer<WriteRequest> encoderSetter;

  RequestBuffer(TableContext table, Dispatcher dispatcher, long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
    this.table = table;
    this.dispatcher = dispatcher;
  }

  /**
   * Lets the client encode the next write again after a schema change, as it does a {@link Write}.
   * Any other write stays with the columns that its names meant in the schema that encoded it.
   *
   * @param schema the one with which that write is encoded
   * @param encoder runs on the event loop, and may throw {@link IllegalArgumentException}
   */
  public void setNextEncoder(Schema schema, Function<Schema, byte[]> encoder) {
    encoderSetter = write -> write.setEncoder(schema, encoder);
  }

  public void addUpsert(
      RowBuilder row, List<? extends Condition> conditions, WriteCallback callback) {
    OperationWriter.writeUpsert(startOperation(), row, conditions);
    finishOperation(callback);
  }

  /**
   * Sets the value columns assigned in {@code row}, and adds those assigned in {@code increments}.
   */
  public void addUpdate(
      RowBuilder row,
      @Nullable RowBuilder increments,
      List<? extends Condition> conditions,
      WriteCallback callback) {
    OperationWriter.writeUpdate(startOperation(), row, increments, conditions);
    finishOperation(callback);
  }

  public void addDelete(
      RowBuilder key, List<? extends Condition> conditions, WriteCallback callback) {
    OperationWriter.writeDelete(startOperation(), key, conditions);
    finishOperation(callback);
  }

  /** Adds one operation or atomic batch that {@link OperationWriter} encoded. */
  public void addWrite(ByteWriter operation, WriteCallback callback) {
    addWrite(operation.getArray(), 0, operation.getLength(), callback);
  }

  public void addWrite(byte[] operation, int offset, int length, WriteCallback callback) {
    OperationWriter.checkOperationLength(length);
    startOperation().writeBytes(operation, offset, length);
    finishOperation(callback);
  }

  /** Adds a write to which the rules of {@link Table#writeAsync(Write, String)} apply. */
  public void addIdempotentWrite(
      ByteWriter operation, String idempotencyKey, WriteCallback callback) {
    add(
        new WriteRequest(
            table, operation.toByteArray(), KeyIdentity.ofOwnKey(idempotencyKey), callback));
  }

  public void addIdempotentWrite(byte[] operation, String idempotencyKey, WriteCallback callback) {
    add(new WriteRequest(table, operation.clone(), KeyIdentity.ofOwnKey(idempotencyKey), callback));
  }

  /**
   * Adds a write with an idempotency key of another caller. Only a node's credentials can reach
   * that caller's keys.
   */
  public void addForwardedWrite(
      byte[] operation, String callerName, String idempotencyKey, WriteCallback callback) {
    add(
        new WriteRequest(
            table,
            operation.clone(),
            KeyIdentity.ofForwardedKey(callerName, idempotencyKey),
            callback));
  }

  public void addLookup(RowBuilder key, LookupCallback callback) {
    scratch.clear();
    key.writeKey(scratch);
    addLookup(scratch.getArray(), 0, scratch.getLength(), callback);
  }

  public void addLookup(byte[] key, int offset, int length, LookupCallback callback) {
    add(new KeyLookup(table, Arrays.copyOfRange(key, offset, offset + length), callback));
  }

  /**
   * Sends what was added. While a bucket has no space in the client's buffer, it waits up to the
   * request timeout; on an event loop it does not wait. Without space, the requests fail as
   * unavailable.
   */
  public void submit() {
    if (!requests.isEmpty()) {
      List<Request> submitted = requests;
      requests = new ArrayList<>(submitted.size());
      byteCount = 0;
      batch = null;
      batchLength = 0;
      dispatcher.submit(submitted, timeoutNanos);
    }
  }

  /** Returns the buffer to encode into, without the remains of an operation that was invalid. */
  private ByteWriter startOperation() {
    if (batch == null) {
      batch = dispatcher.acquireBatch();
    }
    batch.getWriter().truncate(batchLength);
    return batch.getWriter();
  }

  private void finishOperation(WriteCallback callback) {
    var write = new WriteRequest(table, requireNonNull(batch), batchLength, callback);
    batchLength = batch.getWriter().getLength();
    add(write);
  }

  private void add(Request request) {
    if (encoderSetter != null && request instanceof WriteRequest write) {
      encoderSetter.accept(write);
      encoderSetter = null;
    }
    requests.add(request);
    byteCount += request.getCost();
    if (byteCount >= AUTO_SUBMIT_BYTES) {
      submit();
    }
  }
}
