package io.lodestar.cli.security;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.admin.Quota;
import io.lodestar.core.admin.QuotaRpcs;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.rpc.Empty;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar quota}. */
@Command(
    name = "quota",
    description = "Limits the rates and the priority of a caller.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      QuotaCommand.SetQuota.class,
      QuotaCommand.RemoveQuota.class,
      QuotaCommand.ListQuotas.class
    })
public final class QuotaCommand {
  @Command(
      name = "set",
      description = "Replaces a caller's quota. It applies at once, also to open connections.")
  static final class SetQuota implements Callable<Integer> {
    @Parameters(paramLabel = "CALLER", description = "The name in the caller's credentials.")
    private String name = "";

    @Option(
        names = "--writes",
        paramLabel = "N",
        description = "The writes per second in the whole cluster. Default: unlimited.")
    private @Nullable Long writesPerSecond;

    @Option(
        names = "--lookups",
        paramLabel = "N",
        description = "The lookups per second in the whole cluster. Default: unlimited.")
    private @Nullable Long lookupsPerSecond;

    @Option(
        names = "--priority",
        paramLabel = "PRIORITY",
        description = "'low' overrides the priority that the caller declares. Default: normal.")
    private String priority = "normal";

    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      var quota = new Quota(name, writesPerSecond, lookupsPerSecond, Priority.parse(priority));
      checkArgument(
          writesPerSecond != null || lookupsPerSecond != null || quota.priority() == Priority.LOW,
          "the quota limits nothing; give --writes, --lookups or --priority low, or use 'quota remove'");
      return RevocationCommands.editAllNodes(
          clientOptions,
          output,
          QuotaRpcs.SET_QUOTA,
          requestId -> new QuotaRpcs.SetQuota(requestId, quota),
          "The quota of '%s' is set.".formatted(name));
    }
  }

  @Command(name = "remove", description = "Removes a caller's quota.")
  static final class RemoveQuota implements Callable<Integer> {
    @Parameters(paramLabel = "CALLER", description = "The name in the caller's credentials.")
    private String name = "";

    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      return RevocationCommands.editAllNodes(
          clientOptions,
          output,
          QuotaRpcs.REMOVE_QUOTA,
          requestId -> new QuotaRpcs.RemoveQuota(requestId, name),
          "The quota of '%s' is removed.".formatted(name));
    }
  }

  @Command(name = "list", description = "Lists the quotas, and how much of each rate is in use.")
  static final class ListQuotas implements Callable<Integer> {
    @Mixin private ClientOptions clientOptions = new ClientOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
      try (Lodestar client = clientOptions.connect();
          ResultPrinter printer =
              output.openPrinter(
                  "caller", "writes", "lookups", "priority", "used_writes", "used_lookups")) {
        ClientContext context = getContext(client);
        for (QuotaRpcs.QuotaStatus status :
            context.await(() -> context.call(QuotaRpcs.LIST_QUOTAS, Empty.INSTANCE)).quotas()) {
          Quota quota = status.quota();
          printer.print(
              quota.callerName(),
              quota.writesPerSecond(),
              quota.lookupsPerSecond(),
              quota.priority().name().toLowerCase(Locale.ROOT),
              quota.writesPerSecond() == null ? null : status.writeRate(),
              quota.lookupsPerSecond() == null ? null : status.lookupRate());
        }
      }
      return ExitCodes.SUCCESS;
    }
  }
}
