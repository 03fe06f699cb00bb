package io.lodestar.modeltest.write;

import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lodestar.modeltest.format.CsvFormat;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.format.ParquetFormat;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.harness.RegionalSettings;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelSchema;
import io.lodestar.modeltest.model.Operation;
import io.lodestar.modeltest.model.WriteRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Writes random rows through {@code lodestar import}. */
final class FileImporter {
  private FileImporter() {}

  /** Returns the name of the imported file. */
  static String importRandomRows(RandomTable table, Random random, int rowCount)
      throws IOException {
    ModelSchema schema = table.model().getSchema();
    List<ModelColumn> valueColumns = new ArrayList<>(schema.getValueColumns());
    List<String> arguments = new ArrayList<>(List.of("import", table.name()));
    Operation.Type type = Operation.Type.UPSERT;
    if (random.nextBoolean()
        && valueColumns.removeIf(column -> column.nullable() && random.nextBoolean())) {
      type = pickOne(random, List.of(Operation.Type.UPSERT, Operation.Type.UPDATE));
      arguments.add("--missing-columns=" + (type == Operation.Type.UPDATE ? "keep" : "null"));
    }
    List<ModelColumn> columns =
        Lists.newArrayList(Iterables.concat(schema.primaryKey(), valueColumns));
    Collections.shuffle(columns, random);
    List<Map<String, Object>> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      Operation operation = table.operations().drawImportedRow(random, type, valueColumns);
      assertThat(WriteRules.applyWrite(table.model(), List.of(operation)).offset()).isNotNull();
      rows.add(ModelRows.projectRow(operation.toRow(), columns));
    }
    String extension = pickOne(random, List.of("csv", "jsonl", "parquet"));
    Path file =
        Files.createTempDirectory(table.cluster().getDirectory(), "import")
            .resolve("rows." + extension);
    switch (extension) {
      case "csv" -> {
        Files.writeString(file, CsvFormat.formatRows(columns, rows));
        arguments.add("--apostrophes=keep");
      }
      case "jsonl" -> Files.writeString(file, JsonFormat.formatLines(rows));
      default -> ParquetFormat.writeRows(file, columns, rows, random.nextBoolean());
    }
    arguments.add(file.toString());
    JsonNode summary = JsonFormat.parseJson(runImport(table, random, arguments));
    assertThat(summary.required("rows_written").intValue())
        .as("rows written from %s", file)
        .isEqualTo(rowCount);
    return file.getFileName().toString();
  }

  /**
   * Importing Parquet sets the JVM's default time zone to UTC, which the next import must not see.
   */
  private static synchronized String runImport(
      RandomTable table, Random random, List<String> arguments) {
    RegionalSettings settings = RegionalSettings.getCurrent();
    try {
      return table.runCommand(random, arguments);
    } finally {
      settings.applyToThisJvm();
    }
  }
}
