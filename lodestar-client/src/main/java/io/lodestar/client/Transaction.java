package io.lodestar.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.internal.transaction.TransactionCall;
import java.util.ArrayList;
import java.util.List;

/**
 * Up to 100 operations on any rows of any tables, which apply in order, and all or none. Pass it to
 * {@link Lodestar#commitTransaction}. It is not thread-safe. Committing it does not change it, so
 * the same object serves for a retry.
 */
public final class Transaction {
  private final List<TransactionCall.Operation> operations = new ArrayList<>();

  /** Creates a transaction without operations. */
  public Transaction() {}

  /**
   * Appends an operation, or each operation of a batch. The transaction has the shortest request
   * timeout of its tables' handles.
   */
  @CanIgnoreReturnValue
  public Transaction addWrite(Table table, Write write) {
    for (Write operation : write.splitBatch()) {
      operations.add(new TransactionCall.Operation(table, operation::encode));
    }
    return this;
  }

  List<TransactionCall.Operation> getOperations() {
    return operations;
  }
}
