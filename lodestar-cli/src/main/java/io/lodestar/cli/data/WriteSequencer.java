package io.lodestar.cli.data;

import io.lodestar.client.RequestBuffer;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the input order of each row's writes. A transaction or a write with an idempotency key is
 * not ordered with other incomplete writes, so it is submitted only when none of those can change
 * one of its rows.
 */
final class WriteSequencer {
  record RowKey(int tableId, ByteBuffer key) {}

  /** Bounds the memory of {@link #keyedWritesByRow}. */
  private static final int MAX_KEYED_ROW_COUNT = 8192;

  private final ArrayDeque<CompletableFuture<?>> unkeyedWrites = new ArrayDeque<>();

  /** The last keyed write of each row, oldest first. It is empty while there are unkeyed writes. */
  private final SequencedMap<RowKey, CompletableFuture<?>> keyedWritesByRow = new LinkedHashMap<>();

  /** Returns once a write without an idempotency key can be added to {@code buffer}. */
  void awaitUnkeyedTurn(RequestBuffer buffer, CompletableFuture<?> result) {
    while (!keyedWritesByRow.isEmpty()) {
      awaitWrite(buffer, keyedWritesByRow.pollFirstEntry().getValue());
    }
    while (!unkeyedWrites.isEmpty() && unkeyedWrites.getFirst().isDone()) {
      var unused = unkeyedWrites.removeFirst();
    }
    unkeyedWrites.addLast(result);
  }

  /** Returns the rows that an encoded write changes. */
  static Set<RowKey> listRows(int tableId, Schema schema, byte[] write) {
    Set<RowKey> rows = new HashSet<>();
    var operation = new OperationReader(schema);
    operation.wrap(write, 0, write.length);
    while (operation.next()) {
      int offset = operation.getKeyOffset();
      byte[] key =
          Arrays.copyOfRange(operation.getArray(), offset, offset + operation.getKeyLength());
      rows.add(new RowKey(tableId, ByteBuffer.wrap(key)));
    }
    return rows;
  }

  /** Returns once a transaction, or a write with an idempotency key, can change {@code rows}. */
  @SuppressWarnings("ReferenceEquality") // A line is added again after a refresh of the schema.
  void awaitKeyedTurn(RequestBuffer buffer, Set<RowKey> rows, CompletableFuture<?> result) {
    while (!unkeyedWrites.isEmpty()) {
      awaitWrite(buffer, unkeyedWrites.removeFirst());
    }
    while (keyedWritesByRow.size() >= MAX_KEYED_ROW_COUNT) {
      awaitWrite(buffer, keyedWritesByRow.pollFirstEntry().getValue());
    }
    for (RowKey row : rows) {
      CompletableFuture<?> previous = keyedWritesByRow.putLast(row, result);
      if (previous != null && previous != result) {
        awaitWrite(buffer, previous);
      }
    }
  }

  private static void awaitWrite(RequestBuffer buffer, CompletableFuture<?> write) {
    if (!write.isDone()) {
      buffer.submit();
      write.handle((_, _) -> null).join();
    }
  }
}
