package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The data records of a CSV file, which may consist of several files. It reads ahead, because a
 * total or a title differs from a row only by the header or the end that follows it.
 */
final class JoinedRecords {
  private static final Pattern TOTAL_LABEL =
      Pattern.compile("\\s*(grand )?(totals?|sum):?\\s*", Pattern.CASE_INSENSITIVE);

  private enum Kind {
    ROW,
    POSSIBLE_TITLE,
    POSSIBLE_TOTAL,
    HEADER,
    HEADER_WITH_OTHER_QUOTING,
    FAILURE,
    END
  }

  /** A failure waits for its turn, so that the rows before it are imported. */
  private record Entry(
      Kind kind, List<@Nullable String> fields, long line, @Nullable Exception failure) {}

  private final Records records;
  private final CsvHeader header;
  private final RepeatedHeaders repeatedHeaders;
  private final InputOptions options;
  private final Predicate<List<@Nullable String>> isEmpty;
  private final ArrayDeque<Entry> pendingEntries = new ArrayDeque<>();
  private long line;
  private long sectionIndex;
  private boolean hasOtherQuoting;

  JoinedRecords(
      Records records,
      CsvHeader header,
      RepeatedHeaders repeatedHeaders,
      InputOptions options,
      Predicate<List<@Nullable String>> isEmpty) {
    this.records = records;
    this.header = header;
    this.repeatedHeaders = repeatedHeaders;
    this.options = options;
    this.isEmpty = isEmpty;
    line = records.getLine();
  }

  /** Returns null after the last record. */
  @Nullable List<@Nullable String> readRecord() throws IOException {
    while (true) {
      Entry entry = pendingEntries.isEmpty() ? readEntry() : pendingEntries.removeFirst();
      line = entry.line();
      switch (entry.kind()) {
        case END -> {
          return null;
        }
        case FAILURE -> {
          Throwables.throwIfInstanceOf(requireNonNull(entry.failure()), IOException.class);
          throw (IllegalArgumentException) entry.failure();
        }
        case HEADER, HEADER_WITH_OTHER_QUOTING -> {
          hasOtherQuoting = entry.kind() != Kind.HEADER;
          sectionIndex++;
        }
        case ROW -> {
          return entry.fields();
        }
        case POSSIBLE_TITLE -> {
          checkArgument(
              !precedesHeader(),
              "the row %s looks like the title of an appended file; import each file separately",
              entry.fields());
          return entry.fields();
        }
        case POSSIBLE_TOTAL -> {
          if (!precedesHeader() && pendingEntries.getLast().kind() != Kind.END) {
            return entry.fields();
          }
          // Rows with one value may be data, so --total-row skip cannot skip them.
          checkArgument(
              pendingEntries.size() == 1 || pendingEntries.getLast().kind() != Kind.END,
              "the row %s looks like a total above a footer; delete both, or pass --total-row import if they are data",
              entry.fields());
          checkArgument(
              options.totalRow != null,
              "the last row looks like a total; pass --total-row skip or --total-row import");
        }
      }
    }
  }

  long getSectionIndex() {
    return sectionIndex;
  }

  long getLine() {
    return line;
  }

  /** Returns whether the current record's header is quoted and the first is not, or the reverse. */
  boolean hasOtherQuoting() {
    return hasOtherQuoting;
  }

  /** Returns whether only possible titles lie between the current record and a header. */
  private boolean precedesHeader() {
    while (pendingEntries.isEmpty()
        || (pendingEntries.getLast().kind() == Kind.POSSIBLE_TITLE
            && pendingEntries.size() < CsvHeader.MAX_LINE_COUNT)) {
      pendingEntries.add(readEntry());
    }
    Kind kind = pendingEntries.getLast().kind();
    return kind == Kind.HEADER || kind == Kind.HEADER_WITH_OTHER_QUOTING;
  }

  private Entry readEntry() {
    try {
      List<@Nullable String> fields;
      do {
        fields = records.readRecord();
      } while (fields != null && isEmpty.test(fields));
      return fields == null
          ? new Entry(Kind.END, List.of(), records.getLine(), null)
          : new Entry(classifyRecord(fields), new ArrayList<>(fields), records.getLine(), null);
    } catch (IOException | IllegalArgumentException e) {
      return new Entry(Kind.FAILURE, List.of(), records.getLine(), e);
    }
  }

  private Kind classifyRecord(List<@Nullable String> fields) {
    if (!options.hasSingleHeader && repeatedHeaders.isHeader(fields)) {
      checkArgument(
          header.isPadded()
              || !CsvHeader.hasPadding(fields)
              || CsvHeader.hasPadding(header.names()),
          "the header has a space after each delimiter, unlike the first; import each file separately");
      return repeatedHeaders.hasOtherQuoting(records, fields)
          ? Kind.HEADER_WITH_OTHER_QUOTING
          : Kind.HEADER;
    }
    if (options.totalRow != InputOptions.TotalRow.IMPORT && hasTotalLabel(fields)) {
      return Kind.POSSIBLE_TOTAL;
    }
    return CsvHeader.countValues(fields) <= header.titleFieldCount()
        ? Kind.POSSIBLE_TITLE
        : Kind.ROW;
  }

  private static boolean hasTotalLabel(List<@Nullable String> fields) {
    for (String field : fields) {
      if (field != null && !field.isBlank()) {
        // Testing the first and last character avoids the regular expression for most rows.
        String label = field.strip();
        return "GSTgst".indexOf(label.charAt(0)) >= 0
            && "LMSlms:".indexOf(label.charAt(label.length() - 1)) >= 0
            && TOTAL_LABEL.matcher(field).matches();
      }
    }
    return false;
  }
}
