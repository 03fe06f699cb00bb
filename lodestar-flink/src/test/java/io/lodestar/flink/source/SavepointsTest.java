package io.lodestar.flink.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.junit.jupiter.api.Test;

class SavepointsTest {
  @Test
  void bufferOfAnotherSinkOfTheTableDoesNotCount() {
    List<OperatorState> operators =
        Stream.of("totals[3]: Writer", "totals[9]: RetractionBuffer", "totals[9]: Writer")
            .map(name -> new OperatorState(name, null, new OperatorID(), 1, 128))
            .toList();

    assertThat(Savepoints.hasRetractionBuffer(operators, "totals")).isFalse();
    assertThat(Savepoints.hasRetractionBuffer(operators.subList(1, 3), "totals")).isTrue();
  }
}
