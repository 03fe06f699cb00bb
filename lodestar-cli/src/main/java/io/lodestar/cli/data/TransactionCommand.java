package io.lodestar.cli.data;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.transaction.TransactionAdmin;
import io.lodestar.core.admin.TransactionRpcs.PendingTransaction;
import io.lodestar.core.units.Units;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar transaction}. */
@Command(
    name = "transaction",
    description = "Lists unfinished transactions, and ends those that a declared loss has left.")
public final class TransactionCommand {
  /** Exactly one of the two is set. */
  static final class Verdict {
    @Option(names = "--commit", description = "Applies the parts that are in doubt.")
    boolean isCommit;

    @Option(
        names = "--abort",
        description = "Discards them. It is refused if a bucket has applied its part.")
    boolean isAbort;
  }

  @Command(
      name = "list",
      description = "Prints one line for each role of a bucket in a transaction.")
  int listTransactions(
      @Option(
              names = "--min-age",
              paramLabel = "DURATION",
              defaultValue = "1s",
              description = "Omits younger ones, unless they need an operator. Default: 1s.")
          String minAgeText,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOptions output) {
    Duration minAge = Units.parseDuration(minAgeText);
    List<PendingTransaction> transactions;
    try (Lodestar client = clientOptions.connect()) {
      ClientContext context = getContext(client);
      transactions = context.await(() -> new TransactionAdmin(context).listTransactions(minAge));
    }
    try (ResultPrinter printer =
        output.openPrinter("id", "state", "table", "bucket", "age_ms", "detail")) {
      for (PendingTransaction transaction : transactions) {
        printer.print(
            transaction.id(),
            transaction.state().name().toLowerCase(Locale.ROOT),
            transaction.table(),
            transaction.bucket(),
            transaction.ageMillis(),
            transaction.detail());
      }
    }
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "resolve",
      description = "Ends a transaction that is in doubt or incomplete, and frees its rows.")
  int resolveTransaction(
      @Parameters(paramLabel = "ID", description = "As 'transaction list' prints it.") String id,
      @ArgGroup(multiplicity = "1") Verdict verdict,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOptions output) {
    try (Lodestar client = clientOptions.connect()) {
      ClientContext context = getContext(client);
      context.await(() -> new TransactionAdmin(context).resolveTransaction(id, verdict.isCommit));
    }
    output.getStreams().err().println("Resolved transaction " + id + ".");
    return ExitCodes.SUCCESS;
  }
}
