package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.stream.NamedReaders;
import io.lodestar.client.stream.NamedReaders.BucketLag;
import io.lodestar.client.stream.NamedReaders.ReaderLag;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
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

  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Override
  public Integer call() {
    checkArgument(deletedReader == null || tableName != null, "--delete needs a table name");
    checkArgument(newOwners.isEmpty() || tableName != null, "--set-owner needs a table name");
    Map<String, List<ReaderLag>> lagsByTable = new TreeMap<>();
    try (Lodestar client = clientOptions.connect()) {
      for (String name : selectTables(client)) {
        NamedReaders readers = client.openTable(name).getReaders();
        if (deletedReader != null) {
          deleteReader(readers, deletedReader);
        }
        newOwners.forEach(readers::setOwner);
        lagsByTable.put(name, readers.listLags());
      }
    }
    try (ResultPrinter printer =
        perBucket
            ? output.openPrinter(
                "table", "reader", "bucket", "offset", "end_offset", "lag", "position")
            : output.openPrinter("table", "reader", "buckets", "lag", "committed_at", "owner")) {
      lagsByTable.forEach((table, lags) -> lags.forEach(lag -> printLag(printer, table, lag)));
    }
    return ExitCodes.SUCCESS;
  }

  private List<String> selectTables(Lodestar client) {
    return tableName != null
        ? List.of(tableName)
        : client.getAdmin().listTables().stream().map(TableInfo::name).toList();
  }

  private void deleteReader(NamedReaders readers, String name) {
    checkArgument(
        !readers.findOffsets(name).isEmpty(), "table '%s' has no reader '%s'", tableName, name);
    readers.deleteReader(name);
  }

  private void printLag(ResultPrinter printer, String table, ReaderLag reader) {
    if (!perBucket) {
      printer.print(
          table,
          reader.name(),
          reader.buckets().size(),
          reader.countLag(),
          reader.commitTime(),
          reader.owner());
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
