package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.lodestar.core.schema.Schema;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Opens an input file in the format that its first bytes reveal. */
final class RowSources {
  private static final int SAMPLE_LENGTH = 4096;
  private static final Pattern JSON_START = Pattern.compile("\\s*(\\[\\s*)?(\\{\\s*[\"}]|]\\s*$)");

  private RowSources() {}

  /** {@code notes} receives remarks for the user on how the file is read. */
  static RowSource open(Path file, Schema schema, InputOptions options, Consumer<String> notes)
      throws IOException {
    checkArgument(!Files.isDirectory(file), "it is a directory");
    if (Files.isRegularFile(file)) {
      String start;
      try (InputStream input = Files.newInputStream(file)) {
        start = new String(input.readNBytes(4), StandardCharsets.ISO_8859_1);
      }
      checkArgument(!start.equals("PK\3\4"), "it is a ZIP archive or a workbook; save it as CSV");
      checkArgument(
          !start.startsWith("\u001f\u008b"), "it is compressed; pass it as <(gunzip -c FILE)");
      if (start.equals("PAR1")) {
        return ParquetSource.open(file, schema, options, notes);
      }
    }
    // Unlike a channel's stream, FileInputStream also reads a pipe.
    long length = Files.size(file);
    InputStream bytes = new FileInputStream(file.toFile());
    try {
      TextInput input = new TextInput(bytes, length, options.encoding);
      return JSON_START.matcher(input.peekText(SAMPLE_LENGTH)).lookingAt()
          ? new JsonSource(input, schema, options)
          : new CsvSource(input, schema, options, notes);
    } catch (IOException | RuntimeException e) {
      bytes.close();
      throw e;
    }
  }

  /** Returns what is wrong with the input if {@code failure} reports invalid input, else null. */
  static @Nullable String describeInvalidInput(Exception failure) {
    return switch (failure) {
      case IllegalArgumentException e -> e.getMessage();
      case JsonProcessingException e -> e.getOriginalMessage().replaceFirst(": enable `.*", "");
      case CharacterCodingException _ ->
          "the text from here on is not in the expected encoding; save the file as UTF-8, or name its encoding, as in --encoding windows-1252";
      default -> null;
    };
  }
}
