package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.stream.StreamOptions;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reader's frames must not multiply with the number of nodes. */
class LargeClusterStreamTest extends StreamFixture {
  LargeClusterStreamTest() {
    super(1000, 8 << 20);
  }

  @ParameterizedTest
  @CsvSource({"3, 1000, 150, 200", "1000, 1000, 9, 11", "1000, 10, 150, 200"})
  void nodeSendsFewerFramesToReaderOfManyNodes(
      int clusterSize, int bucketCount, int minFramesPerSecond, int maxFramesPerSecond) {
    nodeCount = clusterSize;
    Reader reader =
        openReader(
            StreamOptions.DEFAULT.withBuckets(IntStream.range(0, bucketCount).boxed().toList()));
    simulation.runFor(Duration.ofSeconds(2));

    int frameCount = 0;
    for (int millis = 0; millis < 1000; millis++) {
      serverLoop.execute(() -> changelogs.getFirst().commitChanges(1, 10));
      simulation.runFor(Duration.ofMillis(1));
      Map<Integer, Long> positions = Map.copyOf(reader.positions);
      reader.drainChanges();
      frameCount += positions.equals(reader.positions) ? 0 : 1;
    }

    assertThat(frameCount).isBetween(minFramesPerSecond, maxFramesPerSecond);
    awaitCaughtUp(reader);
  }
}
