package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.RestoreOptions;
import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar table restore}. */
@Command(
    name = "restore",
    description = "Creates tables from history in the blob store, with whole transactions.")
final class RestoreTableCommand extends TableSubcommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Parameters(
      arity = "1..*",
      paramLabel = "NAME",
      description = "The new tables. Restore those that share transactions together.")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--from",
      split = ",",
      paramLabel = "SOURCE",
      description = "For each NAME, the name or UUID of the table to copy. Default: NAME.")
  List<String> sources = new ArrayList<>();

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description = "Leaves out later changes. Default: restore all.")
  @Nullable String asOf;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "The copies of each bucket. Default: those of the source.")
  int replicaCount;

  @Option(
      names = "--tiered-only",
      description =
          "Leaves out the untiered changes of a source that is unavailable or in another cluster.")
  boolean tieredOnly;

  @Option(
      names = "--skip-old-history",
      description =
          "Copies the same rows, but no history before the newest bases, which may be damaged.")
  boolean skipsOldHistory;

  @Option(
      names = "--ignore-transactions",
      description =
          "Also copies the changes after the last cut, which can be parts of transactions.")
  boolean ignoresTransactions;

  @Option(
      names = "--wait",
      description = "Returns only once the table owns its older history too, not once it serves.")
  boolean waitsForCopy;

  @Override
  List<TableInfo> execute(Lodestar client) {
    Map<String, String> sourcesByName = pairSources();
    Instant time = asOf == null ? null : Timestamps.parseArgument(asOf);
    var options =
        new RestoreOptions(time, replicaCount, tieredOnly, skipsOldHistory, ignoresTransactions);
    String firstName = names.getFirst();
    List<TableInfo> tables =
        names.size() == 1
            ? List.of(
                client
                    .getAdmin()
                    .restoreTable(firstName, requireNonNull(sourcesByName.get(firstName)), options))
            : client.getAdmin().restoreTables(sourcesByName, options);
    while (waitsForCopy && tables.stream().anyMatch(table -> isCopying(client, table))) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
    return tables;
  }

  private Map<String, String> pairSources() {
    checkArgument(
        sources.isEmpty() || sources.size() == names.size(),
        "--from has %s sources for %s names; give one for each, in the same order",
        sources.size(),
        names.size());
    Map<String, String> sourcesByName = new LinkedHashMap<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      checkArgument(
          sourcesByName.put(name, sources.isEmpty() ? name : sources.get(index)) == null,
          "table '%s' is repeated",
          name);
    }
    return sourcesByName;
  }

  private static boolean isCopying(Lodestar client, TableInfo table) {
    for (IncompleteRestore restore : client.getAdmin().listIncompleteRestores()) {
      if (restore.uuid().equals(table.uuid())) {
        if (restore.state() == IncompleteRestore.State.DROPPED || restore.error() != null) {
          throw new LodestarException(
              ErrorCode.FAILED_PRECONDITION,
              "table '%s' was restored, but the copy of its older history is incomplete: %s"
                  .formatted(
                      table.name(),
                      Objects.requireNonNullElse(restore.error(), "the table was dropped")));
        }
        return true;
      }
    }
    return false;
  }
}
