package io.lodestar.server.bucket.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterVersion;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.TransactionPart;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Grant;
import io.lodestar.core.security.Permission;
import io.lodestar.server.bucket.request.RequestRefusal;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TransactionChecksTest {
  private static final TableInfo INVENTORY = createTable(1, "inventory");
  private static final TableInfo ORDERS = createTable(2, "orders");
  private static final byte[] TRANSACTION =
      new EncodedTransaction(
              List.of(
                  encodeDelete(INVENTORY, 1), encodeDelete(INVENTORY, 2), encodeDelete(ORDERS, 3)))
          .getBytes();

  @Test
  void callerNeedsWritePermissionOnEveryTable() {
    List<Grant> grants =
        List.of(new Grant(Permission.WRITE, "inventory"), new Grant(Permission.READ, "orders"));

    assertThat(checkTables(new Caller("shop", grants), 2, INVENTORY, ORDERS))
        .isEqualTo(
            new RequestRefusal(
                Refusal.PERMISSION_DENIED,
                "ops[2]: caller 'shop' lacks the write permission on table 'orders'"));
    assertThat(checkTables(Caller.UNRESTRICTED, 2, INVENTORY, ORDERS)).isNull();
  }

  @Test
  void tableThatTheLeaderDoesNotKnowYetIsRetried() {
    assertThat(checkTables(Caller.UNRESTRICTED, 1, INVENTORY))
        .isEqualTo(
            new RequestRefusal(Refusal.NOT_READY, "ops[2]: the leader does not know tableId=2"));
  }

  @Test
  void truncatedTransactionIsInvalid() {
    for (int length = 0; length < TRANSACTION.length; length++) {
      int prefixLength = length;
      assertThatThrownBy(() -> TransactionPart.readParts(TRANSACTION, 0, prefixLength))
          .isInstanceOfAny(IllegalArgumentException.class, MalformedDataException.class);
    }
  }

  private static @Nullable RequestRefusal checkTables(
      Caller caller, int lastTableId, TableInfo... tables) {
    var placement = BucketPlacement.createInitial(List.of(1), 1);
    SortedMap<Integer, TableMetadata> tablesById = new TreeMap<>();
    for (TableInfo table : tables) {
      tablesById.put(table.id(), new TableMetadata(table, List.of(placement), null, 1));
    }
    return TransactionChecks.checkTables(
        TransactionPart.readParts(TRANSACTION, 0, TRANSACTION.length),
        caller,
        new ClusterMetadata(
            new UUID(0, 0),
            1,
            lastTableId,
            placement,
            new TreeMap<>(),
            tablesById,
            false,
            List.of(),
            List.of(),
            ClusterVersion.FIRST));
  }

  private static TableInfo createTable(int id, String name) {
    return new TableInfo(
        id, new UUID(0, id), name, Schema.parse("id BIGINT", "id"), 1, 1, Map.of());
  }

  private static EncodedTransaction.Element encodeDelete(TableInfo table, long id) {
    var output = new ByteWriter();
    OperationWriter.writeDelete(output, new RowBuilder(table.schema()).set(0, id), List.of());
    return new EncodedTransaction.Element(table, output.toByteArray());
  }
}
