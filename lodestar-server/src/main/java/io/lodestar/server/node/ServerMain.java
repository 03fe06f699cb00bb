package io.lodestar.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.security.PrivateFiles;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.Machine;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in this process, until a signal stops it or it fails. */
public final class ServerMain {
  /** The system property that names a file in which the {@link StartupPhase} is kept. */
  public static final String PHASE_FILE_PROPERTY = "lodestar.phaseFile";

  /** The system property that names a process whose exit ends this one. */
  public static final String PARENT_PID_PROPERTY = "lodestar.parentPid";

  private static final Logger LOG = LoggerFactory.getLogger(ServerMain.class);

  private ServerMain() {}

  /** Takes the path of a configuration file. */
  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    try {
      checkArgument(args.length == 1, "expected one argument, the configuration file");
      runServer(new ServerConfig(ServerConfig.readFile(Path.of(args[0])), Machine.detect()));
    } catch (IllegalArgumentException | IOException e) {
      LOG.error(e.getMessage());
      System.exit(1);
    }
  }

  /**
   * Returns once the node was removed from its cluster. On SIGTERM or SIGINT it stops the node
   * gracefully, and the process ends.
   *
   * @throws ConfigException if the settings contradict the data directory or the cluster
   * @throws IOException if the node cannot start
   */
  public static void runServer(ServerConfig config) throws IOException {
    exitWithParent();
    Path directory = PrivateFiles.createDirectory(config.get(Settings.DATA_DIRECTORY));
    try (var lockFile =
        PrivateFiles.openChannel(
            directory.resolve("lock"),
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE))) {
      if (lockFile.tryLock() == null) {
        throw new IOException("data directory " + directory + " is in use by another process");
      }
      restrictStoredData(config);
      NativeLibraries.loadZstandard(directory);
      switch (new NodeProcess(config, ServerMain::writePhase).runUntilFailure()) {
        case NodeRemovedException removed -> {
          LOG.warn(removed.getMessage());
          writePhase(StartupPhase.REMOVED);
        }
        case IOException failure -> throw failure;
        case UncheckedIOException failure -> throw new IOException(failure.getMessage(), failure);
        case UnsupportedVersionException refusal ->
            throw new ConfigException(String.valueOf(refusal.getMessage()), refusal);
        case RpcException refusal -> throw new IOException(refusal.getMessage(), refusal);
        case RuntimeException failure -> throw failure;
        case Throwable failure -> throw new IllegalStateException(failure);
      }
    }
  }

  /** Returns the cluster to which {@code dataDirectory} belongs, if it has an identity. */
  public static Optional<UUID> readClusterId(Path dataDirectory) throws IOException {
    return Optional.ofNullable(new NodeStore(new LocalDisk(), dataDirectory).readClusterId());
  }

  private static void restrictStoredData(ServerConfig config) {
    PrivateFiles.restrictDirectory(
        config.get(Settings.DATA_DIRECTORY),
        "controller|shard-\\d+|lock|(identity|metadata|lost-nodes)(\\.tmp)?",
        Runnable::run);
    String blobLocation = config.get(Settings.BLOB_LOCATION);
    if (!blobLocation.contains("://")) {
      // Millions of objects must not delay the start.
      PrivateFiles.restrictDirectory(
          Path.of(blobLocation), "clusters|members|names|tables", Thread::startVirtualThread);
    }
  }

  /** Ends this process with the one that {@link #PARENT_PID_PROPERTY} names, if any. */
  public static void exitWithParent() {
    Long parentPid = Long.getLong(PARENT_PID_PROPERTY);
    if (parentPid != null) {
      ProcessHandle.of(parentPid)
          .map(ProcessHandle::onExit)
          .orElseGet(() -> completedFuture(ProcessHandle.current()))
          .thenRun(() -> Runtime.getRuntime().halt(1));
    }
  }

  private static void writePhase(StartupPhase phase) {
    String file = System.getProperty(PHASE_FILE_PROPERTY);
    try {
      if (file != null) {
        Files.writeString(PrivateFiles.createFileIfAbsent(Path.of(file)), phase.name());
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}", file, e);
    }
  }
}
