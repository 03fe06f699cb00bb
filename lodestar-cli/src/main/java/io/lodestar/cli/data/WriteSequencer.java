package io.lodestar.cli.data;

import io.lodestar.client.RequestBuffer;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the input order of each row's writes. A transaction or a write with an idempotency key is
 * not ordered with other incomplete writes, so it is submitted only when none of those can change
 * one of its rows.
 */
final class WriteSequencer {
  record RowKey(int tableId, ByteBuffer key) {}

  /** Bounds the memory of {@link #keyedRows}. */
  private static final int MAX_KEYED_ROW_COUNT = 8192;

  private final ArrayDeque<CompletableFuture<?>> incompleteWrites = new ArrayDeque<>();

  /** The primary keys of the keyed writes since the last wait. Empty if those had no keys. */
  private final Set<RowKey> keyedRows = new HashSet<>();

  /** Returns once a write without an idempotency key can be added to {@code buffer}. */
  void awaitUnkeyedTurn(RequestBuffer buffer) {
    if (!keyedRows.isEmpty()) {
      awaitAllWrites(buffer);
    }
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
  void awaitKeyedTurn(RequestBuffer buffer, Set<RowKey> rows) {
    if (keyedRows.isEmpty()
        || keyedRows.size() >= MAX_KEYED_ROW_COUNT
        || !Collections.disjoint(keyedRows, rows)) {
      awaitAllWrites(buffer);
    }
    keyedRows.addAll(rows);
  }

  /** Records a write that has been added. */
  void recordWrite(CompletableFuture<?> result) {
    while (!incompleteWrites.isEmpty() && incompleteWrites.getFirst().isDone()) {
      var unused = incompleteWrites.removeFirst();
    }
    incompleteWrites.addLast(result);
  }

  private void awaitAllWrites(RequestBuffer buffer) {
    buffer.submit();
    incompleteWrites.forEach(write -> write.handle((_, _) -> null).join());
    incompleteWrites.clear();
    keyedRows.clear();
  }
}
