package io.lodestar.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.Lodestar;
import io.lodestar.client.UnconfirmedExpiryException;
import io.lodestar.core.metadata.TableInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lodestar table set}. */
@Command(name = "set", description = "Sets table options. An empty value removes its option.")
final class SetOptionsCommand extends NamedTableSubcommand {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "KEY=VALUE",
      description = "Such as retention=90d, ttl=15m or replicas=5.")
  Map<String, String> options = new TreeMap<>();

  @Option(
      names = "--yes",
      description = "Confirms a retention or a TTL that expires existing history or rows.")
  boolean confirmed;

  @Override
  List<TableInfo> execute(Lodestar client) {
    try {
      return List.of(client.getAdmin().setTableOptions(name, options));
    } catch (UnconfirmedExpiryException e) {
      checkArgument(confirmed, "%s; add --yes to confirm", e.getEffect());
      spec.commandLine().getErr().println(e.getEffect());
      return List.of(client.getAdmin().setTableOptionsAndExpireHistory(name, options));
    }
  }
}
