package io.lodestar.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TablePositionTest {
  private static final String TABLE = "table:00000000-0000-0001-0000-000000000002";
  private static final TablePosition POSITION =
      TablePosition.parse("0:12,1:7," + TABLE + ",epoch:0,epoch.1:3");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0:12,5:7",
        "0:12,5:7," + TABLE + ",epoch:1",
        "0:12,5:7," + TABLE + ",epoch:1,epoch.5:10000",
        "0:12,5:7," + TABLE + ",epoch.5:2",
        TABLE
      })
  void textSurvivesARoundTrip(String text) {
    assertThat(TablePosition.parse(text)).hasToString(text);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "0:1,0:2",
        "0:1,table:1",
        "0:1,epoch:-1",
        "0:1,terms:AAE",
        "0:1,terms:A",
        "0:1,generation:1,generation:2",
        "0:1,epoch:0,epoch:1",
        "0:1,epoch.0:0,epoch.0:1",
        TABLE + "," + TABLE
      })
  void invalidTextIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> TablePosition.parse(text));
  }

  @Test
  void editsKeepTheTableAndTheEpochs() {
    assertThat(POSITION.withOffset(1, 9)).hasToString("0:12,1:9," + TABLE + ",epoch:0,epoch.1:3");
    assertThat(POSITION.selectBuckets(List.of(1, 2))).hasToString("1:7," + TABLE + ",epoch:3");
    assertThat(POSITION.selectBuckets(List.of(1)).merge(POSITION.selectBuckets(List.of(0))))
        .isEqualTo(POSITION);
    assertThat(new StreamStart.AtOffsets(POSITION).offsets()).isEqualTo(POSITION);
    assertThat(POSITION.getOffsets()).isEqualTo(Map.of(0, 12L, 1, 7L));
  }

  @Test
  void termBelongsToItsOffset() {
    TablePosition position =
        POSITION.withTerms(Map.of(0, Integer.MAX_VALUE, 1, 77)).withGeneration(5);
    String text = position.toString();

    assertThat(TablePosition.parse(text)).isEqualTo(position);
    assertThat(position.withOffset(1, 7)).isEqualTo(position);
    assertThat(position.withOffset(0, 13).getTerms()).isEqualTo(Map.of(1, 77));
    assertThat(TablePosition.parse(text.replace("0:12,", "0:13,")))
        .isEqualTo(position.withOffset(0, 13));
    assertThat(position.merge(POSITION.selectBuckets(List.of(0))).getTerms())
        .isEqualTo(Map.of(1, 77));
  }

  @Test
  void positionsOfDifferentTablesDoNotMerge() {
    var other = TablePosition.of(new UUID(1, 3), Map.of(2, 0L), Map.of());

    assertThatIllegalArgumentException().isThrownBy(() -> POSITION.merge(other));
  }
}
