package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Suppliers;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Opens an input file in the format that its first bytes reveal. */
final class RowSources {
  private static final int SAMPLE_LENGTH = 4096;
  private static final Pattern JSON_START = Pattern.compile("\\s*(\\[\\s*)?(\\{\\s*[\"}]|]\\s*$)");

  /** Opens the file for an additional pass. */
  private interface FieldOpener {
    FieldSource openFields() throws IOException;
  }

  private RowSources() {}

  /** {@code notes} receives remarks for the user on how the file is read. */
  static InputRows open(Path file, Schema schema, InputOptions options, Consumer<String> notes)
      throws IOException {
    InputFile input = InputFile.open(file);
    try {
      FieldSource fields = openFields(input.path(), schema, options, options.dialect, notes);
      InputOptions.Dialect dialect = fields instanceof CsvSource csv ? csv.getDialect() : null;
      FieldOpener opener = () -> openFields(input.path(), schema, options, dialect, _ -> {});
      // Most files have no ambiguous value, and so need no second pass.
      Supplier<Spellings> spellings =
          Suppliers.memoize(() -> collectSpellings(opener, schema, _ -> false));
      // If nothing can contradict it, the first number with a decimal point decides.
      Supplier<Spellings> numberSpellings =
          Suppliers.memoize(
              () ->
                  mayHaveDecimalComma(opener)
                      ? spellings.get()
                      : collectSpellings(
                          opener,
                          schema,
                          found -> found.hasEvidence(Spellings.Evidence.DECIMAL_POINT)));
      return new InputRows(
          input,
          fields,
          new TextConverter(options, fields.suggestsDecimalComma(), numberSpellings, spellings),
          options);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  private static FieldSource openFields(
      Path file,
      Schema schema,
      InputOptions options,
      InputOptions.@Nullable Dialect knownDialect,
      Consumer<String> notes)
      throws IOException {
    String start;
    try (InputStream input = Files.newInputStream(file)) {
      start = new String(input.readNBytes(4), StandardCharsets.ISO_8859_1);
    }
    checkArgument(!start.equals("PK\3\4"), "it is a ZIP archive or a workbook; save it as CSV");
    checkArgument(
        !start.startsWith("\u001f\u008b"), "it is compressed; pass it as <(gunzip -c FILE)");
    if (start.equals("PAR1")) {
      return ParquetSource.open(file, schema, options);
    }
    TextInput input = TextInput.open(file, options.encoding);
    try {
      return JSON_START.matcher(input.peekText(SAMPLE_LENGTH)).lookingAt()
          ? new JsonSource(input, schema, options)
          : new CsvSource(file, input, schema, options, knownDialect, notes);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  private static boolean mayHaveDecimalComma(FieldOpener opener) {
    try (FieldSource fields = opener.openFields()) {
      return fields.mayHaveDecimalComma();
    } catch (IOException e) {
      // The full pass reports the failure with its position.
      return true;
    }
  }

  private static Spellings collectSpellings(
      FieldOpener opener, Schema schema, Predicate<Spellings> isSufficient) {
    var spellings = new Spellings();
    try (FieldSource fields = opener.openFields()) {
      FieldSource.Sink sink =
          (column, value) -> {
            if (value instanceof String text) {
              spellings.selectSection(fields.getSectionIndex());
              TextConverter.collectEvidence(schema.getColumn(column), text, spellings);
            }
          };
      try {
        while (!isSufficient.test(spellings) && fields.readRow(sink)) {
          // The sink collects the evidence.
        }
        return spellings;
      } catch (JsonProcessingException | CharacterCodingException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "the rest of the file decides how to read a value here, but %s %s is invalid: %s"
                .formatted(fields.getPositionUnit(), fields.getPosition(), describeInvalidInput(e)),
            e);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns what is wrong with the input if {@code failure} reports invalid input, else null. */
  static @Nullable String describeInvalidInput(Exception failure) {
    return switch (failure) {
      case IllegalArgumentException e -> e.getMessage();
      case JsonProcessingException e -> e.getOriginalMessage().replaceFirst(": enable `.*", "");
      case CharacterCodingException _ ->
          "the text is not in the expected encoding; save the file as UTF-8, or name its encoding, as in --encoding windows-1252";
      default -> null;
    };
  }
}
