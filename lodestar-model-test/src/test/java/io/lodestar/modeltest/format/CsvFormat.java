package io.lodestar.modeltest.format;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** CSV with a header, in which null is an empty field and the empty string is quoted. */
public final class CsvFormat {
  private static final Pattern FIELD =
      Pattern.compile("\\G(?:\"((?:[^\"]++|\"\")*+)\"|([^\",\r\n]*+))([,\n])");

  private CsvFormat() {}

  public static String formatRows(List<ModelColumn> columns, List<Map<String, Object>> rows) {
    return ModelColumn.joinNames(columns)
        + "\n"
        + rows.stream()
            .map(
                row ->
                    columns.stream()
                        .map(column -> formatField(row.get(column.name())))
                        .collect(joining(",", "", "\n")))
            .collect(joining());
  }

  /** The header must name {@code columns} in their order. */
  public static List<Map<String, Object>> parseRows(String text, List<ModelColumn> columns) {
    String header = ModelColumn.joinNames(columns) + "\n";
    assertThat(text).startsWith(header);
    Matcher field = FIELD.matcher(text).region(header.length(), text.length());
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int index = header.length(); index < text.length(); index = field.end()) {
      rows.add(
          ModelRows.buildRow(
              columns,
              column -> {
                checkState(
                    field.find() && field.group(3).equals("\n") == column.equals(columns.getLast()),
                    "CSV row %s is malformed at column %s",
                    rows.size(),
                    column);
                if (field.group(1) != null) {
                  return TextFormat.parseValue(column, field.group(1).replace("\"\"", "\""));
                }
                return field.group(2).isEmpty()
                    ? null
                    : TextFormat.parseValue(column, field.group(2));
              }));
    }
    return rows;
  }

  private static String formatField(Object value) {
    return switch (value) {
      case null -> "";
      case String _, ByteString _, List<?> _, Map<?, ?> _ ->
          '"' + TextFormat.formatValue(value).replace("\"", "\"\"") + '"';
      default -> TextFormat.formatValue(value);
    };
  }
}
