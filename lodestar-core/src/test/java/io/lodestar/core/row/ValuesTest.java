package io.lodestar.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValuesTest {
  @ParameterizedTest
  @CsvSource({"FLOAT,-0.0,-0.0", "DOUBLE,-0,-0.0", "DOUBLE,-0e3,-0.0", "DOUBLE,0.0,0.0"})
  void keepsTheSignOfZeroInTextAndJson(String type, String text, String expected)
      throws IOException {
    Column column = Column.parse("v " + type);
    assertThat(Values.parse(column, text)).hasToString(expected);
    try (JsonParser parser = JsonValues.newParser(text.getBytes(UTF_8), 0, text.length())) {
      parser.nextToken();
      assertThat(JsonValues.read(parser, column)).hasToString(expected);
    }
  }

  @Test
  void refusesNanosecondsInTextAndInKeys() {
    Schema schema = Schema.parse("at TIMESTAMP, seen TIMESTAMP", "at");
    Instant time = Instant.EPOCH.plusNanos(1500);
    assertThatThrownBy(() -> Values.parse(schema.getColumn(1), time.toString()))
        .hasMessageContainingAll("'seen'", "microseconds");
    assertThatThrownBy(() -> new RowBuilder(schema).set("at", time))
        .hasMessageContainingAll("'at'", "microseconds");
    assertThat(Values.convert(schema.getColumn(1), time)).isEqualTo(Instant.EPOCH.plusNanos(1000));
  }
}
