package io.lodestar.modeltest.read;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameElements;
import static io.lodestar.modeltest.harness.ResultAssertions.assertSameSequence;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.lodestar.client.Row;
import io.lodestar.client.StoredRow;
import io.lodestar.client.Table;
import io.lodestar.modeltest.format.ClientObjects;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.harness.ClientRole;
import io.lodestar.modeltest.harness.HttpCaller;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelSchema;
import io.lodestar.modeltest.model.TableModel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Lookups by primary key and by bucket key, through every interface. */
public final class LookupChecks {
  private record FoundRow(int bucket, long version, Map<String, Object> row) {}

  private static final int KEY_COUNT = 20;

  private LookupChecks() {}

  public static void checkJava(RandomTable table, Random random) {
    Table handle = table.getHandle(ClientRole.LOOKUP);
    compareLookups(
        table,
        random,
        keys -> {
          List<Row> rows = Lists.transform(keys, ClientObjects::toClientRow);
          Stream<Optional<StoredRow>> results =
              random.nextBoolean()
                  ? handle.lookupRows(rows).stream()
                  : rows.stream().map(handle::lookupRow);
          return results
              .map(result -> result.map(LookupChecks::convertStoredRow).orElse(null))
              .toList();
        });
  }

  public static void checkCommandLine(RandomTable table, Random random) {
    compareLookups(
        table,
        random,
        keys ->
            parseResults(
                table,
                JsonFormat.parseLines(
                    table
                        .cluster()
                        .getCommandRunner()
                        .runSuccessfully(
                            random, JsonFormat.formatLines(keys), List.of("get", table.name())))));
  }

  public static void checkHttp(RandomTable table, Random random) {
    BiFunction<String, Object, JsonNode> post =
        (endpoint, body) ->
            JsonFormat.parseJson(
                HttpCaller.requireSuccess(
                    table
                        .cluster()
                        .getHttpCaller()
                        .postJson(random, table.name() + endpoint, body, null)));
    compareLookups(
        table,
        random,
        keys ->
            parseResults(
                table,
                random.nextBoolean()
                    ? Lists.newArrayList(post.apply("/multi-get", keys).required("results"))
                    : keys.stream().map(key -> post.apply("/lookup", key)).toList()));
  }

  public static void checkBucketKey(RandomTable table, Random random) {
    TableModel model = table.model();
    ModelSchema schema = model.getSchema();
    Map<String, Object> bucketKey =
        ModelRows.projectRow(
            table.operations().drawKeys(random, 1).getFirst(), schema.getBucketKey());
    List<FoundRow> expected =
        model.computeSnapshot(model.getEndOffsets()).stream()
            .filter(
                change ->
                    schema
                        .extractBucketKey(change.after())
                        .equals(schema.extractBucketKey(bucketKey)))
            .map(change -> convertChange(table, change))
            .toList();
    assertSameElements(
        "scanBucketKey " + bucketKey,
        expected,
        table
            .getHandle(ClientRole.BUCKET_KEY_LOOKUP)
            .scanBucketKey(ClientObjects.toClientRow(bucketKey))
            .map(LookupChecks::convertStoredRow)
            .toList());
    List<String> arguments =
        List.of("get", table.name(), "--bucket-key", JsonFormat.formatJson(bucketKey));
    assertSameElements(
        arguments,
        expected,
        parseResults(table, JsonFormat.parseLines(table.runCommand(random, arguments))));
  }

  /** {@code lookUpKeys} returns null for each absent key. */
  private static void compareLookups(
      RandomTable table,
      Random random,
      Function<List<Map<String, Object>>, List<FoundRow>> lookUpKeys) {
    List<Map<String, Object>> keys = table.operations().drawKeys(random, KEY_COUNT);
    assertSameSequence(
        "lookups",
        keys.stream().map(key -> convertChange(table, table.model().findCurrent(key))).toList(),
        lookUpKeys.apply(keys));
  }

  private static FoundRow convertChange(RandomTable table, ModelChange change) {
    return change == null
        ? null
        : new FoundRow(
            change.bucket(),
            change.offset(),
            ModelRows.projectRow(change.after(), table.getColumns()));
  }

  private static FoundRow convertStoredRow(StoredRow stored) {
    return new FoundRow(stored.bucket(), stored.version(), ClientObjects.toModelRow(stored.row()));
  }

  private static List<FoundRow> parseResults(RandomTable table, List<JsonNode> results) {
    return results.stream()
        .map(
            json ->
                json.required("row").isNull()
                    ? null
                    : new FoundRow(
                        json.required("bucket").intValue(),
                        json.required("version").longValue(),
                        JsonFormat.parseRow(json.get("row"), table.getColumns())))
        .toList();
  }
}
