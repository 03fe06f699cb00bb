package io.lodestar.kafka.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.LongMath;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the direct formatting with {@link JsonValues}, which the other interfaces use. */
class CellJsonTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteWriter output = new ByteWriter();
  private final CellJson cells = new CellJson(output);

  @Test
  void escapesEveryCharacterAtEveryPosition() {
    for (String filler : List.of("a", "é", "#", "]")) {
      for (int character = 0; character < 0x200; character++) {
        for (int position = 0; position < 19; position++) {
          assertSameJson(
              "STRING",
              filler.repeat(position)
                  + Character.toString(character)
                  + filler.repeat(18 - position));
        }
      }
    }
    List.of("", "😀", "😀\n").forEach(text -> assertSameJson("STRING", text));
  }

  @Test
  void formatsDecimalsOfEveryScale() {
    for (int scale = 0; scale <= 18; scale++) {
      for (int digitCount = 0; digitCount <= 18; digitCount++) {
        long maxValue = LongMath.pow(10, digitCount) - 1;
        for (long unscaled :
            List.of(maxValue, -maxValue, random.nextLong(-maxValue, maxValue + 1))) {
          assertSameJson("DECIMAL(18," + scale + ")", BigDecimal.valueOf(unscaled, scale));
          assertSameJson("DECIMAL(19," + scale + ")", BigDecimal.valueOf(unscaled, scale));
        }
      }
    }
  }

  @Test
  void formatsTimestampsOfEveryPrecisionAndEra() {
    for (int round = 0; round < 3000; round++) {
      long micros = random.nextLong() >> random.nextInt(Long.SIZE);
      for (long unit : List.of(1L, 1000L, 1_000_000L, 60_000_000L)) {
        assertSameJson("TIMESTAMP", Timestamps.toInstant(micros / unit * unit));
      }
    }
    for (String text :
        List.of("0000-01-01T00:00:00Z", "1970-01-01T00:00:00Z", "+10000-01-01T00:00:00Z")) {
      assertSameJson("TIMESTAMP", Instant.parse(text));
      assertSameJson("TIMESTAMP", Instant.parse(text).minusNanos(1000));
    }
  }

  @Test
  void formatsTheOtherTypes() {
    List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE).forEach(value -> assertSameJson("BIGINT", value));
    List.of(Integer.MIN_VALUE, -1).forEach(value -> assertSameJson("INT", value));
    List.of(true, false).forEach(value -> assertSameJson("BOOLEAN", value));
    List.of(-0.0, 1e300, Double.NaN).forEach(value -> assertSameJson("DOUBLE", value));
    assertSameJson("INT", null);
  }

  private void assertSameJson(String type, Object value) {
    Schema schema = Schema.parse("id INT, v " + type, "id");
    RowBuilder builder = new RowBuilder(schema).set("id", 1).set("v", value);
    output.clear();

    cells.writeCell(
        new RowReader(schema).wrap(builder.toKey(), builder.toValue()), 1, schema.getType(1));

    assertThat(new String(output.toByteArray(), UTF_8)).isEqualTo(JsonValues.format(value));
  }
}
