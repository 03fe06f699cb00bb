package io.lodestar.cli.load;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin with the options that resolve what an input file leaves ambiguous. */
final class InputOptions {
  enum DateOrder {
    DMY,
    MDY
  }

  enum TotalRow {
    SKIP,
    IMPORT
  }

  enum DecimalSeparator {
    POINT,
    COMMA
  }

  enum Dialect {
    CSV,
    POSTGRES
  }

  enum Apostrophes {
    STRIP,
    KEEP
  }

  enum QuotedEmpty {
    STRING,
    NULL
  }

  enum MissingColumns {
    KEEP,
    NULL
  }

  @Option(
      names = "--missing-columns",
      paramLabel = "keep|null",
      description =
          "If the file lacks columns: updates rows and keeps those values, or replaces rows and sets them to null.")
  @Nullable MissingColumns missingColumns;

  @Option(
      names = "--dialect",
      paramLabel = "csv|postgres",
      description = "Decides between CSV and the text format of PostgreSQL's COPY.")
  @Nullable Dialect dialect;

  @Option(
      names = "--apostrophes",
      paramLabel = "strip|keep",
      description = "Decides CSV text such as '=A1, to which --format csv adds the apostrophe.")
  @Nullable Apostrophes apostrophes;

  @Option(
      names = "--quoted-empty",
      paramLabel = "string|null",
      description = "Decides the CSV field \"\".")
  @Nullable QuotedEmpty quotedEmpty;

  @Option(
      names = "--truncate-timestamps",
      description = "Drops the digits below a microsecond, instead of failing.")
  boolean truncatesTimestamps;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description = "Encoding of a text file without a byte-order mark. Default: UTF-8.")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--decimal-separator",
      paramLabel = "point|comma",
      description = "Decides numbers such as 1,234 and 1.000.")
  @Nullable DecimalSeparator decimalSeparator;

  @Option(
      names = "--date-order",
      paramLabel = "dmy|mdy",
      description = "Decides dates such as 01/02/2027.")
  @Nullable DateOrder dateOrder;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      description = "A CSV field that means null, besides an empty one.")
  @Nullable String nullText;

  @Option(
      names = "--total-row",
      paramLabel = "skip|import",
      description = "Decides a last CSV row that starts with Total or Sum.")
  @Nullable TotalRow totalRow;

  @Option(
      names = "--single-header",
      description = "Imports CSV rows that look like a later header.")
  boolean hasSingleHeader;

  @Option(
      names = "--ignore-unknown-columns",
      description = "Skips columns that the table does not have, instead of failing.")
  boolean ignoresUnknownColumns;
}
