package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.internal.query.Positions;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.NamedReaders.BucketLag;
import io.lodestar.client.stream.NamedReaders.ReaderLag;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar readers}. */
@Command(
    name = "readers",
    description = "Prints the named stream readers, and how many changes each is behind.")
public final class ReadersCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "NAME", description = "The table. Default: all tables.")
  private @Nullable String tableName;

  @Option(names = "--buckets", description = "Prints one line per reader and bucket.")
  private boolean perBucket;

  @Option(
      names = "--delete",
      paramLabel = "READER",
      description = "Deletes a reader of the table, then prints the others.")
  private @Nullable String deletedReader;

  @Option(
      names = "--set-owner",
      paramLabel = "READER=CALLER",
      description = "Gives a reader of the table to the caller with that name.")
  private Map<String, String> newOwners = new TreeMap<>();

  @Option(
      names = "--fence",
      paramLabel = "READER",
      description =
          "Starts a new generation of a reader, so that its running workers cannot commit.")
  private @Nullable String fencedReader;

  @Option(
      names = "--reset",
      paramLabel = "READER",
      description = "Fences a reader, and moves it backward or forward to --to.")
  private @Nullable String resetReader;

  @Option(
      names = "--commit",
      paramLabel = "READER",
      description = "Advances a reader to the position --to, which 'changes --positions' printed.")
  private @Nullable String committedReader;

  @Option(
      names = "--to",
      paramLabel = "POSITION",
      description = "A position; for --reset also earliest, latest or an ISO 8601 time.")
  private @Nullable String target;

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    long editCount =
        Stream.of(deletedReader, fencedReader, resetReader, committedReader)
                .filter(Objects::nonNull)
                .count()
            + (newOwners.isEmpty() ? 0 : 1);
    String editOptions = "--commit, --delete, --fence, --reset and --set-owner";
    checkArgument(editCount <= 1, "only one of %s is allowed", editOptions);
    checkArgument(editCount == 0 || tableName != null, "%s need a table name", editOptions);
    checkArgument(
        (target != null) == (resetReader != null || committedReader != null),
        "--commit and --reset need --to, and no other option takes it");
    Map<String, List<ReaderLag>> lagsByTable = new TreeMap<>();
    try (Lodestar client = clientOptions.connect()) {
      for (String name : selectTables(client)) {
        Table table = client.openTable(name);
        editReader(table);
        lagsByTable.put(name, table.getReaders().listLags());
      }
    }
    try (ResultPrinter printer =
        perBucket
            ? output.openPrinter(
                "table", "reader", "bucket", "offset", "end_offset", "lag", "position")
            : output.openPrinter(
                "table", "reader", "buckets", "lag", "committed_at", "owner", "generation")) {
      lagsByTable.forEach((table, lags) -> lags.forEach(lag -> printLag(printer, table, lag)));
    }
    return ExitCodes.SUCCESS;
  }

  private List<String> selectTables(Lodestar client) {
    return tableName != null
        ? List.of(tableName)
        : client.getAdmin().listTables().stream().map(TableInfo::name).toList();
  }

  private void editReader(Table table) {
    NamedReaders readers = table.getReaders();
    if (deletedReader != null) {
      checkReaderExists(readers, deletedReader);
      readers.deleteReader(deletedReader);
    } else if (fencedReader != null) {
      checkReaderExists(readers, fencedReader);
      readers.startGeneration(fencedReader);
    } else if (resetReader != null) {
      readers.resetOffsets(resetReader, Positions.findStart(table, requireNonNull(target)));
    } else if (committedReader != null) {
      readers.commitOffsets(committedReader, TablePosition.parse(requireNonNull(target)));
    }
    newOwners.forEach(readers::setOwner);
  }

  private void checkReaderExists(NamedReaders readers, String name) {
    checkArgument(
        !readers.findOffsets(name).getOffsets().isEmpty()
            || readers.listLags().stream().anyMatch(reader -> reader.name().equals(name)),
        "table '%s' has no reader '%s'",
        tableName,
        name);
  }

  private void printLag(ResultPrinter printer, String table, ReaderLag reader) {
    if (!perBucket) {
      printer.print(
          table,
          reader.name(),
          reader.buckets().size(),
          reader.countLag(),
          reader.commitTime(),
          reader.owner(),
          reader.position().getGeneration());
      return;
    }
    for (BucketLag lag : reader.buckets()) {
      printer.print(
          table,
          reader.name(),
          lag.bucket(),
          lag.committedOffset(),
          lag.endOffset(),
          lag.countLag(),
          reader.position().selectBuckets(List.of(lag.bucket())).toString());
    }
  }
}
