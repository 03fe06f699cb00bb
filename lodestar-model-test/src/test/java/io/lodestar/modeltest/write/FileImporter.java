package io.lodestar.modeltest.write;

import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.modeltest.format.CsvFormat;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.format.ParquetFormat;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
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
    List<ModelColumn> columns = new ArrayList<>(table.getColumns());
    Collections.shuffle(columns, random);
    List<Map<String, Object>> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      Operation upsert = table.operations().drawFullUpsert(random, table.model().getSchema());
      assertThat(WriteRules.applyWrite(table.model(), List.of(upsert)).offset()).isNotNull();
      rows.add(ModelRows.projectRow(upsert.toRow(), columns));
    }
    String extension = pickOne(random, List.of("csv", "jsonl", "parquet"));
    Path file =
        Files.createTempDirectory(table.cluster().getDirectory(), "import")
            .resolve("rows." + extension);
    switch (extension) {
      case "csv" -> Files.writeString(file, CsvFormat.formatRows(columns, rows));
      case "jsonl" -> Files.writeString(file, JsonFormat.formatLines(rows));
      default -> ParquetFormat.writeRows(file, columns, rows, random.nextBoolean());
    }
    JsonNode summary =
        JsonFormat.parseJson(
            table.runCommand(random, List.of("import", table.name(), file.toString())));
    assertThat(summary.required("rows_written").intValue())
        .as("rows written from %s", file)
        .isEqualTo(rowCount);
    return file.getFileName().toString();
  }
}
