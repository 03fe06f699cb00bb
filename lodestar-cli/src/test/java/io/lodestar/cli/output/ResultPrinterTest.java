package io.lodestar.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ResultPrinterTest {
  private static final List<String> FIELDS = List.of("name", "value");

  @Test
  void jsonLinesOmitsAbsentFieldsAndQuotesDecimals() {
    assertThat(
            print(
                out -> new JsonLinesPrinter(out, FIELDS),
                "é😀",
                new BigDecimal("1E+2"),
                null,
                ResultPrinter.ABSENT,
                Double.NaN,
                List.of(1, 0.1f)))
        .isEqualTo(
            "{\"name\":\"é😀\",\"value\":\"100\"}\n{\"name\":null}\n{\"name\":\"NaN\",\"value\":[1,0.1]}\n");
  }

  @Test
  void csvDistinguishesNullFromEmptyAndKeepsFormulasText() {
    Object[] cells = {"", null, "a,\"b\"\n", -5, "=SUM(A1)", "-12.5"};
    assertThat(print(out -> new CsvPrinter(out, FIELDS, false), cells))
        .isEqualTo("name,value\n\"\",\n\"a,\"\"b\"\"\n\",-5\n'=SUM(A1),-12.5\n");
    assertThat(print(out -> new CsvPrinter(out, FIELDS, true), cells))
        .endsWith("\n=SUM(A1),-12.5\n");
    assertThat(print(out -> new CsvPrinter(out, FIELDS, false), "'=A1", "'tis"))
        .endsWith("\n''=A1,'tis\n");
    assertThat(print(out -> new CsvPrinter(out, FIELDS, false))).isEqualTo("name,value\n");
  }

  @Test
  void tableAlignsColumnsAndEscapesControlCharacters() {
    assertThat(print(out -> new TablePrinter(out, FIELDS), "a\u001b[2J", 1, "b", null))
        .isEqualTo("name      value\na\\x1b[2J  1\nb         null\n");
  }

  private static String print(Function<OutputStream, ResultPrinter> factory, Object... cells) {
    var out = new ByteArrayOutputStream();
    try (ResultPrinter printer = factory.apply(out)) {
      for (int i = 0; i < cells.length; i += 2) {
        printer.print(cells[i], cells[i + 1]);
      }
    }
    return out.toString(StandardCharsets.UTF_8);
  }
}
