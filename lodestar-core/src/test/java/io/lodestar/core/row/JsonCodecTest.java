package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonCodecTest {
  private static final Column COLUMN = Column.parse("document JSON");

  @ParameterizedTest
  @ValueSource(strings = {"null", "-0.10E+999", "\"é\\u0000\"", " {\"b\": 1, \"b\": [ ]}\n"})
  void validTextIsStoredUnchanged(String text) {
    var output = new ByteWriter();
    Cells.write(COLUMN, text, output);
    byte[] cell = output.toByteArray();
    Cells.validate(COLUMN, new ByteReader(cell));
    assertThat(Cells.read(DataType.JSON, cell, 0)).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "text",
        "1 2",
        "{}{}",
        "{}]",
        "{",
        "[1,]",
        "{a:1}",
        "'a'",
        "01",
        "1.",
        "1x",
        "NaN",
        "nullx",
        "\"a",
        "[\"\\x\"]",
        "[\"a\nb\"]",
        "[\"\\u12\"]",
        "/**/1",
        "\uFEFF1",
        "1\0"
      })
  void clientAndServerRefuseInvalidText(String text) {
    assertThatThrownBy(() -> Values.convert(COLUMN, text)).hasMessageContaining("has type JSON");
    var output = new ByteWriter();
    output.writeString(text);
    assertThatThrownBy(() -> Cells.validate(COLUMN, new ByteReader(output.toByteArray())))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void onlyTheDepthIsLimited() {
    String wide = "{\"%s\":%s}".formatted("k".repeat(100_000), "1".repeat(100_000));
    for (String text : List.of(wide, "[".repeat(1000) + "]".repeat(1000))) {
      assertThat(Values.convert(COLUMN, text)).isEqualTo(text);
    }
    assertThatThrownBy(() -> Values.convert(COLUMN, "[".repeat(1001) + "]".repeat(1001)))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void keyCannotBeJson() {
    assertThatThrownBy(() -> Schema.parse("id JSON", "id")).hasMessageContaining("cannot be JSON");
  }
}
