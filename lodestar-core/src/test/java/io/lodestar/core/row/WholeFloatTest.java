package io.lodestar.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.schema.Column;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class WholeFloatTest {
  private static final Column BIGINT = Column.parse("value BIGINT");

  @Test
  void storesAllDigitsOfWholeValueAndFractionAsItPrints() {
    assertThat(Values.convert(Column.parse("value INT"), (float) 123456792L)).isEqualTo(123456792);
    assertThat(Values.convert(BIGINT, 0x1p60)).isEqualTo(1L << 60);
    assertThat(Values.convert(Column.parse("value DECIMAL(38,0)"), 0x1p70))
        .isEqualTo(BigDecimal.valueOf(2).pow(70));
    assertThat(Values.convert(Column.parse("value DECIMAL(3,2)"), 0.1f))
        .isEqualTo(new BigDecimal("0.10"));
  }

  @Test
  void storesFractionOfLargeFloatAsItPrints() {
    Column column = Column.parse("value DECIMAL(19,4)");
    assertThat(Values.convert(column, 70_000.06f)).isEqualTo(new BigDecimal("70000.0600"));
    assertThat(Values.convert(column, 2_500_000f + 0.25f))
        .isEqualTo(new BigDecimal("2500000.2000"));
  }

  @Test
  void comparesWithTheValueThatItStores() {
    Literal literal = TypeCodec.of(BIGINT.type()).locateLiteral(BIGINT.type(), 0x1p60);
    assertThat(Values.convert(BIGINT, literal.neighbor())).isEqualTo(1L << 60);
    assertThat(literal.order()).isZero();
  }
}
