package io.lodestar.modeltest.read;

import static io.lodestar.modeltest.generator.RandomChoices.drawChance;
import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static io.lodestar.modeltest.harness.ResultAssertions.assertSameChanges;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.TableModel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;

/** The {@code changes} command and HTTP endpoint, from every kind of start. */
public final class ChangeQueryChecks {
  private record Start(String from, List<ModelChange> expectedChanges) {}

  private ChangeQueryChecks() {}

  public static void checkCommandLine(RandomTable table, Random random) {
    compareChanges(
        table,
        random,
        parameters -> {
          List<String> arguments = new ArrayList<>(List.of("changes", table.name()));
          parameters.forEach((name, value) -> arguments.add("--" + name + "=" + value));
          boolean usesReader = drawChance(random, 0.2);
          if (usesReader) {
            arguments.add("--reader=command" + random.nextInt(Integer.MAX_VALUE));
            arguments.add("--commit=printed");
          }
          String output = table.runCommand(random, arguments);
          if (usesReader) {
            assertThat(table.runCommand(random, arguments))
                .as("second output of %s", arguments)
                .isEmpty();
          }
          return JsonFormat.parseLines(output);
        });
  }

  public static void checkHttp(RandomTable table, Random random) {
    Function<Map<String, String>, List<JsonNode>> fetchLines =
        parameters ->
            JsonFormat.parseLines(
                table
                    .cluster()
                    .getHttpCaller()
                    .getBody(random, table.name() + "/changes", parameters));
    compareChanges(
        table,
        random,
        parameters -> {
          List<JsonNode> lines = fetchLines.apply(parameters);
          String lastPosition = lines.getLast().required("position").textValue();
          assertThat(fetchLines.apply(Map.of("from", lastPosition)))
              .as("lines from the last position %s", lastPosition)
              .allMatch(line -> line.has("position"));
          if (!parameters.get("from").equals("snapshot") && drawChance(random, 0.3)) {
            // The first position must select the same changes again.
            parameters.put("from", lines.getFirst().required("position").textValue());
            lines = fetchLines.apply(parameters);
          }
          return lines.stream().filter(line -> !line.has("position")).toList();
        });
  }

  private static void compareChanges(
      RandomTable table, Random random, Function<Map<String, String>, List<JsonNode>> runQuery) {
    Start start = drawStart(table, random);
    List<ModelColumn> columns = QueryGenerator.drawProjection(random, table.getColumns());
    Map<String, String> parameters = new TreeMap<>(Map.of("from", start.from()));
    if (!columns.equals(table.getColumns())) {
      parameters.put("columns", ModelColumn.joinNames(columns));
    }
    assertSameChanges(
        parameters,
        ModelChange.projectAll(start.expectedChanges(), columns),
        runQuery.apply(parameters).stream()
            .map(line -> JsonFormat.parseChange(line, columns))
            .toList());
  }

  private static Start drawStart(RandomTable table, Random random) {
    TableModel model = table.model();
    Instant time = QueryGenerator.drawTime(random, model);
    Map<Integer, Long> offsets = QueryGenerator.drawPosition(random, model);
    Map<Integer, Long> endOffsets = model.getEndOffsets();
    return drawChance(random, 0.05)
        ? new Start("latest", List.of())
        : pickOne(
            random,
            List.of(
                new Start("earliest", model.listRetainedChanges()),
                new Start("snapshot", model.computeSnapshot(endOffsets)),
                new Start(
                    TextFormat.formatTime(random, time),
                    model.listChanges(model.findOffsetsAt(time), endOffsets)),
                new Start(
                    table.toStart(offsets).toString(), model.listChanges(offsets, endOffsets))));
  }
}
