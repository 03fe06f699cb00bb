package io.lodestar.cli.data;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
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
import org.jspecify.annotations.Nullable;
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
  /** The operator's own decision on one transaction. */
  static final class ForcedOutcome {
    @Parameters(paramLabel = "ID", description = "As 'transaction list' prints it.")
    String id = "";

    @ArgGroup(multiplicity = "1")
    Verdict verdict = new Verdict();
  }

  /** Exactly one of the two is set. */
  static final class Verdict {
    @Option(names = "--commit", description = "Applies its parts that are in doubt.")
    boolean isCommit;

    @Option(names = "--abort", description = "Discards them.")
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
      description =
          "Ends the transactions in doubt whose parts prove their outcome, or the one with the ID.")
  int resolveTransactions(
      @ArgGroup(exclusive = false) @Nullable ForcedOutcome forced,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOptions output) {
    List<String> remainingIds = List.of();
    try (Lodestar client = clientOptions.connect()) {
      ClientContext context = getContext(client);
      var admin = new TransactionAdmin(context);
      if (forced == null) {
        remainingIds = context.awaitMutation(admin::resolveTransactions);
      } else {
        context.awaitMutation(() -> admin.resolveTransaction(forced.id, forced.verdict.isCommit));
      }
    }
    if (!remainingIds.isEmpty()) {
      throw new CommandException(
          "a part of these transactions is missing, so each needs --commit or --abort: "
              + remainingIds);
    }
    output
        .getStreams()
        .err()
        .println(
            forced == null
                ? "No transaction is in doubt."
                : "Resolved transaction " + forced.id + ".");
    return ExitCodes.SUCCESS;
  }
}
