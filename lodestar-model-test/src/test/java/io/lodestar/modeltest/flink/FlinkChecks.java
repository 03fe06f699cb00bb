package io.lodestar.modeltest.flink;

import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;
import static io.lodestar.modeltest.harness.ResultAssertions.assertSameSequence;
import static java.util.stream.Collectors.joining;

import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.generator.TableShape;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.TableModel;
import io.lodestar.modeltest.read.CopyChecks;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.internal.TableResultInternal;
import org.apache.flink.table.data.RowData;
import org.apache.flink.util.CloseableIterator;

/** Flink SQL jobs over the connector's bounded source, changelog source, lookup join and sink. */
public record FlinkChecks(FlinkCluster flink) {
  /** Reads the current rows, or those as of a time. */
  public void checkBoundedSource(RandomTable table, Random random) throws Exception {
    TableModel model = table.model();
    Instant time = random.nextBoolean() ? QueryGenerator.drawTime(random, model) : null;
    String source =
        formatSource(
            table, time == null ? "'scan.bounded' = 'true'" : "'scan.as-of' = '" + time + "'");
    compareRecords(
        table,
        random,
        source + " AS t",
        true,
        model.computeSnapshot(time == null ? model.getEndOffsets() : model.findOffsetsAfter(time)));
  }

  public void checkChangelogSource(RandomTable table, Random random) throws Exception {
    TableModel model = table.model();
    Instant time = QueryGenerator.drawTime(random, model);
    String mode = pickOne(random, List.of("snapshot", "earliest", "timestamp"));
    String options =
        "'scan.startup.mode' = '"
            + mode
            + "'"
            + (mode.equals("timestamp") ? ", 'scan.startup.timestamp' = '" + time + "'" : "");
    List<ModelChange> changes =
        switch (mode) {
          case "snapshot" -> model.computeSnapshot(model.getEndOffsets());
          case "earliest" -> model.listRetainedChanges();
          default -> model.listChanges(model.findOffsetsAt(time), model.getEndOffsets());
        };
    compareRecords(table, random, formatSource(table, options) + " AS t", false, changes);
  }

  /** Looks up the primary keys or the bucket keys that the table had at an earlier time. */
  public void checkLookupJoin(RandomTable table, Random random) throws Exception {
    TableModel model = table.model();
    Instant time = QueryGenerator.drawTime(random, model);
    // The result of a join on the bucket key grows with the square of the row count.
    boolean usesBucketKey =
        random.nextBoolean() && TableShape.ofSeed(table.seed()) == TableShape.SMALL;
    List<ModelColumn> joinKey =
        usesBucketKey ? model.getSchema().getBucketKey() : model.getSchema().primaryKey();
    Map<Map<String, Object>, List<ModelChange>> currentRows =
        model.computeSnapshot(model.getEndOffsets()).stream()
            .collect(
                Collectors.groupingBy(change -> ModelRows.projectRow(change.after(), joinKey)));
    List<ModelChange> matches =
        model.computeSnapshot(model.findOffsetsAfter(time)).stream()
            .flatMap(
                probe ->
                    currentRows
                        .getOrDefault(ModelRows.projectRow(probe.after(), joinKey), List.of())
                        .stream())
            .toList();
    String join =
        "(SELECT *, PROCTIME() AS _now FROM "
            + formatSource(table, "'scan.as-of' = '" + time + "'")
            + ") AS probe JOIN `"
            + table.name()
            + "` FOR SYSTEM_TIME AS OF probe._now AS t ON "
            + joinKey.stream()
                .map(column -> "probe.`?` = t.`?`".replace("?", column.name()))
                .collect(joining(" AND "));
    compareRecords(table, random, join, true, matches);
  }

  public void checkSink(RandomTable table, Random random) {
    CopyChecks.compareCopy(
        table,
        random,
        copyName ->
            flink
                .createSession(random, "batch")
                .executeSql("INSERT INTO " + copyName + " SELECT * FROM `" + table.name() + "`")
                .await());
  }

  /** Selects random columns of the alias {@code t} in {@code from}. */
  private void compareRecords(
      RandomTable table,
      Random random,
      String from,
      boolean isBounded,
      List<ModelChange> expectedChanges)
      throws Exception {
    List<ModelColumn> columns = QueryGenerator.drawProjection(random, table.getColumns());
    String query =
        "SELECT "
            + columns.stream().map(column -> "t.`" + column.name() + "`").collect(joining(", "))
            + " FROM "
            + from;
    List<FlinkRecord> expected = FlinkRecord.convertChanges(expectedChanges, columns);
    List<FlinkRecord> actual = new ArrayList<>();
    TableResult result =
        flink
            .createSession(random, isBounded && random.nextBoolean() ? "batch" : "streaming")
            .executeSql(query);
    // Flink's conversion to LocalDate fails far outside the years 0 to 9999.
    try (CloseableIterator<RowData> rows = ((TableResultInternal) result).collectInternal()) {
      if (!isBounded) {
        flink.waitUntilRunning(result);
      }
      while ((isBounded || actual.size() < expected.size()) && rows.hasNext()) {
        actual.add(FlinkRecord.copyOf(rows.next(), columns));
      }
    }
    if (columns.containsAll(table.model().getSchema().primaryKey())) {
      assertSameSequence(query, sortByKey(table, expected), sortByKey(table, actual));
    } else {
      assertSameElements(query, expected, actual);
    }
  }

  /** Keeps the order of each key's records. */
  private static List<FlinkRecord> sortByKey(RandomTable table, List<FlinkRecord> records) {
    return records.stream()
        .sorted(
            Comparator.comparing(
                element -> table.model().getSchema().extractKey(element.row()).toString()))
        .toList();
  }

  private static String formatSource(RandomTable table, String options) {
    return "`" + table.name() + "` /*+ OPTIONS(" + options + ") */";
  }
}
