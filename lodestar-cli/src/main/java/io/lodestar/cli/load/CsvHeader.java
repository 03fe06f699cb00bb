package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Strings;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header of a CSV file, and what it reveals about the file. It is the line, and the delimiter,
 * that name the most columns of the table, so a title above it does no harm.
 *
 * @param lineIndex the number of lines above the header
 * @param isPadded whether spaces surround the fields, and so are not part of the values
 * @param isQuoted whether fields have quotes without need, so that {@code ""} is no different from
 *     an empty field
 * @param titleFieldCount the most values that a title of an appended file is taken to have
 */
record CsvHeader(
    int lineIndex,
    char delimiter,
    List<String> names,
    boolean isPadded,
    boolean isQuoted,
    int titleFieldCount) {
  static final int MAX_LINE_COUNT = 100;
  private static final int SAMPLE_LENGTH = 256 << 10;
  private static final char[] DELIMITERS = {',', ';', '\t', '|'};

  static CsvHeader find(TextInput input, Schema schema, ColumnMatcher matcher) throws IOException {
    List<String> lines = input.peekText(SAMPLE_LENGTH).lines().limit(MAX_LINE_COUNT).toList();
    checkArgument(lines.stream().anyMatch(line -> !line.isBlank()), "the file is empty");
    checkArgument(
        lines.getFirst().indexOf('\0') < 0,
        "the file is binary, or is UTF-16 without a byte-order mark and needs --encoding");
    CsvHeader best = null;
    long bestCount = 0;
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      for (char delimiter : DELIMITERS) {
        List<String> names = splitLine(line, delimiter);
        long count =
            names.stream()
                .mapToInt(matcher::findColumn)
                .filter(column -> column >= 0)
                .distinct()
                .count();
        if (count > bestCount) {
          bestCount = count;
          boolean isPadded = hasPadding(names) && line.contains(delimiter + " ");
          best = new CsvHeader(index, delimiter, names, isPadded, line.startsWith("\""), 0);
        }
      }
    }
    if (best == null) {
      checkArgument(
          lines.stream().noneMatch(line -> line.startsWith("{\"")),
          "the file has text that is not JSON above its first object; remove it");
      throw new IllegalArgumentException(
          "the file has no header: none of its first "
              + MAX_LINE_COUNT
              + " lines names any of the columns "
              + schema.getColumns().stream().map(Column::name).toList()
              + ", separated by commas, semicolons, tabs or vertical bars");
    }
    int titleFieldCount = bestCount > 1 ? 1 : 0;
    for (int index = 0; index < best.lineIndex && bestCount > 1; index++) {
      titleFieldCount =
          Math.max(titleFieldCount, countValues(splitLine(lines.get(index), best.delimiter)));
      checkArgument(
          titleFieldCount < bestCount,
          "line %s looks like a row, but is above the header on line %s",
          index + 1,
          best.lineIndex + 1);
    }
    return new CsvHeader(
        best.lineIndex, best.delimiter, best.names, best.isPadded, best.isQuoted, titleFieldCount);
  }

  static boolean hasPadding(List<? extends @Nullable String> names) {
    return names.size() > 1
        && names.stream()
            .skip(1)
            .allMatch(name -> Strings.isNullOrEmpty(name) || name.startsWith(" "));
  }

  static int countValues(List<? extends @Nullable String> fields) {
    int count = 0;
    for (String field : fields) {
      count += field == null || field.isBlank() ? 0 : 1;
    }
    return count;
  }

  /** Returns the number of fields up to the last named one. */
  int countRequiredFields() {
    int count = names.size();
    while (names.get(count - 1).isBlank()) {
      count--;
    }
    return count;
  }

  private static List<String> splitLine(String line, char delimiter) throws IOException {
    try {
      List<@Nullable String> fields =
          new CsvRecords(new StringReader(line), delimiter, /* trimsSpaces= */ false).readRecord();
      return fields == null ? List.of() : fields.stream().map(Strings::nullToEmpty).toList();
    } catch (JsonProcessingException e) {
      // Quotes do not pair up in a title, or with the wrong delimiter.
      return List.of();
    }
  }
}
