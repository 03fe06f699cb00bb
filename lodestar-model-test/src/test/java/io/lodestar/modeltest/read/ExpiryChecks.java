package io.lodestar.modeltest.read;

import static io.lodestar.modeltest.generator.RandomChoices.pickOne;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.modeltest.harness.CommandRunner;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Reads of history that retention has removed, which must fail instead of skipping it. */
public final class ExpiryChecks {
  private ExpiryChecks() {}

  /** Does nothing unless some change has expired. */
  public static void checkRefusal(RandomTable table, Random random) {
    // The state before a bucket's first change is known without any history.
    List<ModelChange> expired =
        table.model().listChangesBelow(table.model().getEarliestOffsets()).stream()
            .filter(change -> change.offset() > 0)
            .toList();
    if (expired.isEmpty()) {
      return;
    }
    ModelChange change = pickOne(random, expired);
    List<String> arguments =
        pickOne(
            random,
            List.of(
                List.of(
                    "changes",
                    table.name(),
                    "--from=" + table.toStart(Map.of(change.bucket(), change.offset()))),
                List.of("changes", table.name(), "--from=" + change.timestamp()),
                List.of(
                    "scan",
                    table.name(),
                    "--as-of=" + change.bucket() + ":" + (change.offset() - 1)),
                List.of("scan", table.name(), "--as-of=" + change.timestamp().minusNanos(1000)),
                List.of(
                    "sql",
                    "FROM \""
                        + table.name()
                        + "_changelog_since\"('"
                        + change.timestamp()
                        + "')")));
    CommandRunner.Result result =
        table.cluster().getCommandRunner().runCommand(random, "", arguments);
    assertThat(result.exitCode()).as("exit code of %s", arguments).isNotZero();
    assertThat(result.err()).as("error of %s", arguments).contains("retention");
  }
}
