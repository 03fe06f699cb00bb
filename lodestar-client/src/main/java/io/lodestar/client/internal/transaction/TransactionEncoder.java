package io.lodestar.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.RepetitionProbes;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes a transaction's operations, with one version of each table's schema. */
final class TransactionEncoder {
  /** An operation that does not fit the schema, although it may fit a later or an earlier one. */
  static final class Mismatch extends Exception {
    private static final long serialVersionUID = 1L;

    final int operationIndex;
    final SchemaMismatchException failure;

    Mismatch(int operationIndex, SchemaMismatchException failure) {
      super(failure);
      this.operationIndex = operationIndex;
      this.failure = failure;
    }
  }

  private final List<TransactionCall.Operation> operations;
  private final Map<TableContext, TableInfo> definitions = new LinkedHashMap<>(4);

  TransactionEncoder(List<TransactionCall.Operation> operations) {
    this.operations = operations;
    for (int index = 0; index < operations.size(); index++) {
      definitions.computeIfAbsent(getTable(index), TableContext::getInfo);
    }
  }

  TableContext getTable(int operationIndex) {
    return ClientInternals.getContext(operations.get(operationIndex).table());
  }

  Set<TableContext> getTables() {
    return definitions.keySet();
  }

  /** Returns whether a name may mean another column than it did for the last encoding. */
  boolean isOutdated() {
    for (Map.Entry<TableContext, TableInfo> used : definitions.entrySet()) {
      if (used.getKey().getInfo().schema().isAlteredAfter(used.getValue().schema().getVersion())) {
        return true;
      }
    }
    return false;
  }

  /** Any other invalid operation throws {@link LodestarException}, which names it. */
  EncodedTransaction encodeWithCurrentSchemas() throws Mismatch {
    definitions.replaceAll((table, unused) -> table.getInfo());
    return encodeOperations(definitions);
  }

  /** Returns the encoding that an attempt before the latest schema changes had, or null. */
  @Nullable EncodedTransaction encodeWithEarlierSchemas() {
    Map<TableContext, TableInfo> earlier = new LinkedHashMap<>(definitions);
    while (true) {
      try {
        return encodeOperations(earlier);
      } catch (Mismatch e) {
        TableContext table = getTable(e.operationIndex);
        TableInfo info = requireNonNull(earlier.get(table));
        Schema schema = info.schema();
        if (schema.getVersion() <= RepetitionProbes.getMinVersion(table.getInfo().schema())) {
          return null;
        }
        Schema previous = schema.getPrefix(schema.getVersion() - 1);
        // A restored table has no keys from before its first schema.
        if (previous.getColumnCount() < info.initialColumnCount()) {
          return null;
        }
        earlier.put(table, info.withSchema(previous));
      }
    }
  }

  private EncodedTransaction encodeOperations(Map<TableContext, TableInfo> infos) throws Mismatch {
    List<EncodedTransaction.Element> elements = new ArrayList<>(operations.size());
    for (int index = 0; index < operations.size(); index++) {
      TableInfo info = requireNonNull(infos.get(getTable(index)));
      try {
        byte[] operation = operations.get(index).encoder().apply(info.schema());
        elements.add(new EncodedTransaction.Element(info, operation));
      } catch (SchemaMismatchException e) {
        throw new Mismatch(index, e);
      } catch (IllegalArgumentException e) {
        throw TransactionCall.toOperationFailure(index, e);
      }
    }
    return new EncodedTransaction(elements);
  }
}
