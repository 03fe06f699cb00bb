package io.lodestar.modeltest.read;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanPlan;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.history.TableScan;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.format.CsvFormat;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.Relation;
import io.lodestar.modeltest.model.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Scans with random projections, filters and positions, through every interface. */
public final class ScanChecks {
  private record ScanCase(Selection selection, boolean selectsAllColumns, ScanPosition position) {
    static ScanCase drawCase(RandomTable table, Random random) {
      ScanPosition position = ScanPosition.drawPosition(random, table.model());
      Selection selection =
          QueryGenerator.drawKeySelection(
              random,
              Relation.ofRows(table.model(), position.endOffsets()),
              table.model().getSchema().getBucketKey());
      return new ScanCase(
          new Selection(
              selection.columns(), QueryGenerator.perturbOperands(random, selection.filter())),
          selection.columns().equals(table.getColumns()),
          position);
    }

    void assertRows(RandomTable table, List<Map<String, Object>> actual) {
      assertSameElements(
          this,
          Relation.ofRows(table.model(), position.endOffsets()).selectRows(selection),
          actual);
    }

    /** Returns the parameters with their HTTP names. */
    Map<String, String> toParameters(Random random) {
      Map<String, String> parameters = new TreeMap<>();
      if (!selectsAllColumns) {
        parameters.put("columns", ModelColumn.joinNames(selection.columns()));
      }
      if (!selection.filter().isEmpty()) {
        parameters.put("where", TextFormat.formatFilter(selection.filter()));
      }
      if (position.time() != null) {
        parameters.put("as_of", TextFormat.formatTime(random, position.time()));
      } else if (position.lastOffsets() != null) {
        parameters.put("as_of", TextFormat.formatOffsets(position.lastOffsets()));
      }
      return parameters;
    }
  }

  private ScanChecks() {}

  public static void checkJava(RandomTable table, Random random) {
    ScanCase scanCase = ScanCase.drawCase(table, random);
    Table handle = table.getHandle(ClientRole.SCAN);
    ScanPlan plan = buildScan(handle, scanCase, random).plan();
    Queue<Row> rows = new ConcurrentLinkedQueue<>();
    switch (random.nextInt(3)) {
      case 0 -> plan.forEachRow(rows::add);
      case 1 ->
          plan.readSplits(
              random.nextInt(1, 4), reader -> readRows(reader, Integer.MAX_VALUE, rows));
      default ->
          plan.getSplits(random.nextInt(1, 4))
              .forEach(split -> readWithCheckpoint(handle, split, random.nextInt(10), rows));
    }
    scanCase.assertRows(table, rows.stream().map(ClientObjects::toModelRow).toList());
  }

  public static void checkCommandLine(RandomTable table, Random random) {
    ScanCase scanCase = ScanCase.drawCase(table, random);
    List<String> arguments = new ArrayList<>(List.of("scan", table.name()));
    scanCase
        .toParameters(random)
        .forEach((name, value) -> arguments.add("--" + name.replace('_', '-') + "=" + value));
    boolean usesCsv = random.nextBoolean();
    if (usesCsv) {
      arguments.addAll(List.of("--format=csv", "--csv-verbatim"));
    }
    String output = table.runCommand(random, arguments);
    List<ModelColumn> columns = scanCase.selection().columns();
    scanCase.assertRows(
        table,
        usesCsv ? CsvFormat.parseRows(output, columns) : JsonFormat.parseRows(output, columns));
  }

  public static void checkHttp(RandomTable table, Random random) {
    ScanCase scanCase = ScanCase.drawCase(table, random);
    String body =
        table
            .cluster()
            .getHttpCaller()
            .getBody(random, table.name() + "/scan", scanCase.toParameters(random));
    scanCase.assertRows(table, JsonFormat.parseRows(body, scanCase.selection().columns()));
  }

  private static TableScan buildScan(Table handle, ScanCase scanCase, Random random) {
    TableScan scan = handle.newScan();
    if (!scanCase.selectsAllColumns()) {
      scan = scan.selectColumns(ModelColumn.getNames(scanCase.selection().columns()));
    }
    for (FilterTerm term : scanCase.selection().filter()) {
      scan =
          random.nextBoolean()
              ? scan.filter(TextFormat.formatFilter(List.of(term)))
              : scan.filter(
                  term.column().name(),
                  ClientObjects.toClientOperator(term),
                  ByteString.unwrapValue(term.operand()));
    }
    ScanPosition position = scanCase.position();
    if (position.lastOffsets() != null) {
      return random.nextBoolean()
          ? scan.asOfOffsets(position.lastOffsets())
          : scan.asOfEndOffsets(position.endOffsets());
    }
    return position.time() == null ? scan : scan.asOfTime(position.time());
  }

  /** Reads {@code rowCount} rows, and then the rest from a serialized checkpoint. */
  private static void readWithCheckpoint(
      Table handle, ScanSplit split, int rowCount, Queue<Row> rows) {
    byte[] checkpoint;
    try (var reader = new ScanReader(handle, split)) {
      readRows(reader, rowCount, rows);
      checkpoint = reader.getRemainingSplit().toBytes();
    }
    try (var reader = new ScanReader(handle, ScanSplit.fromBytes(checkpoint))) {
      readRows(reader, Integer.MAX_VALUE, rows);
    }
  }

  private static void readRows(ScanReader reader, int maxRowCount, Queue<Row> rows) {
    for (int count = 0; count < maxRowCount && reader.next(); count++) {
      rows.add(reader.getRow());
    }
  }
}
