package io.lodestar.flink.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorDescriptionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"", "'", "O'Brien", "the dogs' toys (", ", ", "a]", "NOW()", "two\nlines"})
  void literalHidesNoOtherPartOfTheFilter(String content) {
    String literal = "'" + content + "'";

    var calc =
        OperatorDescription.parse(
            "[2]:Calc(select=[a, %1$s AS b], where=[((a = %1$s) AND (t < NOW()) AND (%1$s <> c))])"
                .formatted(literal));

    assertThat(calc.getColumnNames()).containsExactly("a", "b");
    assertThat(calc.getAttribute("where")).isEqualTo("((a = '') AND (t < NOW()) AND ('' <> c))");
    assertThat(calc.listStringLiterals()).containsExactly(literal, literal, literal);
  }
}
