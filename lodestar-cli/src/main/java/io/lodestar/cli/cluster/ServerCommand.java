package io.lodestar.cli.cluster;

import io.lodestar.cli.ExitCodes;
import io.lodestar.server.config.Machine;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.node.ServerMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lodestar server}. */
@Command(name = "server", description = "Runs one node in the foreground.")
public final class ServerCommand implements Callable<Integer> {
  @Option(names = "--config", paramLabel = "FILE", description = "A file of KEY=VALUE lines.")
  private @Nullable Path configFile;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Overrides a setting of the file.")
  private Map<String, String> overrides = new TreeMap<>();

  @Option(names = "--insecure", description = "Allows listening beyond loopback without TLS.")
  private boolean insecure;

  @Override
  public Integer call() throws IOException {
    Map<String, String> settings =
        configFile == null ? new TreeMap<>() : ServerConfig.readFile(configFile);
    settings.putAll(overrides);
    if (insecure) {
      settings.put(Settings.INSECURE.name(), "true");
    }
    ServerMain.runServer(new ServerConfig(settings, Machine.detect()));
    return ExitCodes.SUCCESS;
  }
}
