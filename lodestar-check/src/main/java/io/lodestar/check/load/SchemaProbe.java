package io.lodestar.check.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.check.endpoint.ClientCredentials;
import io.lodestar.client.Assignment;
import io.lodestar.client.Guard;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Transaction;
import io.lodestar.client.TransactionResult;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds, renames, widens and drops a column between transactions on a table with a nested column and
 * a short retention. Each row is a function of its sequence number, so a read that differs throws.
 * One thread uses it.
 */
final class SchemaProbe implements AutoCloseable {
  private static final int KEY_COUNT = 30;
  private static final int WRITES_PER_CHANGE = 10;

  /** A table can have about 1,000. */
  private static final int MAX_CHANGE_COUNT = 800;

  private static final Schema SCHEMA =
      Schema.parse(
          "id INT, sequence INT, items ARRAY<ROW<sku STRING, prices MAP<INT, DOUBLE>>>", "id");

  private static final List<SchemaChange> CHANGES =
      List.of(
          new SchemaChange.AddColumn(Column.parse("added INT")),
          new SchemaChange.RenameColumns(Map.of("added", "renamed")),
          new SchemaChange.WidenColumn("renamed", DataType.BIGINT),
          new SchemaChange.DropColumn("renamed"));

  private final String tableName;
  private final Lodestar client;
  private final Table table;
  private final int[] acknowledgedSequences = new int[KEY_COUNT];
  private int lastSequence;
  private int changeCount;
  private int writeCountSinceChange;

  /** Rows with a lower sequence number were written before the current column was added. */
  private int firstSequenceWithColumn;

  SchemaProbe(String servers, String tableName, int replicaCount) {
    this.tableName = tableName;
    client = Lodestar.connectToCluster(ClientCredentials.createConfig(servers));
    table =
        client.createTable(
            TableSpec.of(tableName, SCHEMA)
                .withBucketCount(3)
                .withReplicaCount(replicaCount)
                .withOptions(Map.of("retention", "10s")));
  }

  /** Precedes the other requests, and may be repeated. */
  void insertRows() {
    for (int id = 0; id < KEY_COUNT; id++) {
      Row row = Row.of("id", id).withValue("sequence", 0).withValue("items", createItems(0));
      var _ = table.write(Write.upsert(row).withGuard(Guard.rowIsAbsent()));
    }
  }

  /** Erasure rewrites the WALs that this table shares with all others. */
  void setErasureTime(Duration duration) {
    client
        .getAdmin()
        .setTableOptions(tableName, Map.of("erasure-time", duration.toSeconds() + "s"));
  }

  /** Repeats a schema change until it has applied, so that no write depends on its outcome. */
  void sendNextRequest() {
    if (isChangeDue()) {
      changeSchema();
      checkScan();
    } else {
      writeRows();
      checkRow(table.lookupRow(Row.of("id", drawId())).orElseThrow().row());
    }
  }

  void checkFinalRows() {
    if (isChangeDue()) {
      changeSchema();
    }
    checkScan();
  }

  @Override
  public void close() {
    client.close();
  }

  private boolean isChangeDue() {
    return writeCountSinceChange >= WRITES_PER_CHANGE && changeCount < MAX_CHANGE_COUNT;
  }

  private void changeSchema() {
    if (!hasNextSchema()) {
      try {
        client.getAdmin().alterColumns(tableName, CHANGES.get(changeCount % CHANGES.size()));
      } catch (LodestarException e) {
        // An earlier attempt with an unknown outcome may have applied meanwhile.
        if (!hasNextSchema()) {
          throw e;
        }
      }
      checkState(hasNextSchema(), "the schema lacks the acknowledged change %s", changeCount);
    }
    if (changeCount++ % CHANGES.size() == 0) {
      firstSequenceWithColumn = lastSequence + 1;
    }
    writeCountSinceChange = 0;
  }

  private boolean hasNextSchema() {
    return table.refreshInfo().schema().getVersion() > SCHEMA.getVersion() + changeCount;
  }

  /** The guards keep a transaction with an unknown outcome from overwriting a later one. */
  private void writeRows() {
    int sequence = ++lastSequence;
    List<Assignment> assignments = new ArrayList<>();
    assignments.add(Assignment.setValue("sequence", sequence));
    assignments.add(Assignment.setValue("items", createItems(sequence)));
    String column = findColumnName();
    if (column != null) {
      assignments.add(Assignment.setValue(column, sequence));
    }
    int[] ids = IntStream.of(drawId(), drawId()).distinct().toArray();
    var transaction = new Transaction();
    for (int id : ids) {
      transaction.addWrite(
          table,
          Write.update(Row.of("id", id), assignments)
              .withGuard(Guard.parse("sequence < " + sequence)));
    }
    TransactionResult result = client.commitTransaction(transaction);
    checkState(result instanceof TransactionResult.Applied, "sequence=%s got %s", sequence, result);
    for (int id : ids) {
      acknowledgedSequences[id] = sequence;
    }
    writeCountSinceChange++;
  }

  private void checkScan() {
    List<Row> rows = new ArrayList<>();
    table.newScan().forEachRow(rows::add);
    checkState(
        rows.size() == KEY_COUNT, "the scan has %s rows; expected %s", rows.size(), KEY_COUNT);
    rows.forEach(this::checkRow);
  }

  private void checkRow(Row row) {
    int id = (Integer) requireNonNull(row.getValue("id"));
    int sequence = (Integer) requireNonNull(row.getValue("sequence"));
    Row expected =
        Row.of("id", id).withValue("sequence", sequence).withValue("items", createItems(sequence));
    String column = findColumnName();
    if (column != null) {
      boolean isWidened = changeCount % CHANGES.size() == 3;
      Object value = isWidened ? (Object) (long) sequence : (Object) sequence;
      expected = expected.withValue(column, sequence < firstSequenceWithColumn ? null : value);
    }
    checkState(
        row.equals(expected) && sequence >= acknowledgedSequences[id],
        "a read returned %s; expected %s with a sequence of at least %s",
        row,
        expected,
        acknowledgedSequences[id]);
  }

  private @Nullable String findColumnName() {
    return switch (changeCount % CHANGES.size()) {
      case 0 -> null;
      case 1 -> "added";
      default -> "renamed";
    };
  }

  private static List<Map<String, Object>> createItems(int sequence) {
    return IntStream.range(0, sequence % 4)
        .mapToObj(
            index ->
                Map.<String, Object>of(
                    "sku", "sku-" + sequence, "prices", Map.of(index, sequence / 4.0)))
        .toList();
  }

  private static int drawId() {
    return ThreadLocalRandom.current().nextInt(KEY_COUNT);
  }
}
