package io.lodestar.modeltest;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.modeltest.generator.TableShape;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One seed of each {@link TableShape} or more. {@code bin/model-test} runs any others. */
class RandomTablesIT {
  private static final int SEED_COUNT = 12;

  @Test
  void everyInterfaceAgreesWithTheModel(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    // A property instead of a tag, so that the Python engines share the one cluster.
    boolean usesPython = Boolean.getBoolean("model.python");
    assertThat(
            ModelRun.runSeeds(
                directory,
                LongStream.range(0, SEED_COUNT).boxed().toList(),
                usesPython,
                /* stallsCommits= */ false))
        .isEmpty();
  }
}
