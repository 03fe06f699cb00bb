package io.lodestar.modeltest.iceberg;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.format.TextFormat;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.ModelValues;
import io.lodestar.testkit.process.IcebergTools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;

/** A running {@code iceberg_query.py}, which answers one request at a time. */
final class PythonProcess implements AutoCloseable {
  private static final String SCRIPT = "lodestar-model-test/src/test/python/iceberg_query.py";

  private final Path errorLog;
  private final Process process;

  PythonProcess(Path directory, List<String> arguments) throws IOException {
    errorLog = IcebergTools.getErrorLog(directory);
    process = IcebergTools.startScript(directory, SCRIPT, arguments);
  }

  List<Map<String, Object>> fetchRows(Map<String, Object> request, List<ModelColumn> columns) {
    JsonNode response = JsonFormat.parseJson(exchangeLine(JsonFormat.formatJson(request)));
    checkState(response.has("rows"), "%s failed: %s", request, response.path("error").asText());
    return response
        .get("rows")
        .valueStream()
        .map(
            row -> {
              checkState(
                  row.size() == columns.size(), "expected the columns %s in row %s", columns, row);
              return ModelRows.buildRow(
                  columns, column -> parseValue(column, row.required(column.name())));
            })
        .toList();
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }

  private synchronized String exchangeLine(String request) {
    try {
      process.outputWriter(UTF_8).append(request).append('\n').flush();
      String response = process.inputReader(UTF_8).readLine();
      if (response == null) {
        throw new IOException(SCRIPT + " exited: " + Files.readString(errorLog));
      }
      return response;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Object parseValue(ModelColumn column, JsonNode json) {
    if (json.isNull()) {
      return null;
    }
    List<ModelColumn> children = column.children();
    return switch (column.kind()) {
      case DATE -> LocalDate.ofEpochDay(json.longValue());
      case TIMESTAMP -> ModelValues.toInstant(json.longValue());
      case ARRAY ->
          json.valueStream().map(element -> parseValue(children.getFirst(), element)).toList();
      case MAP ->
          ModelValues.buildMap(
              json,
              pair -> parseValue(children.getFirst(), pair.required(0)),
              pair -> parseValue(children.getLast(), pair.required(1)));
      case ROW ->
          ModelRows.buildRow(
              children, field -> parseValue(field, json.required(children.indexOf(field))));
      default -> TextFormat.parseValue(column, json.textValue());
    };
  }
}
