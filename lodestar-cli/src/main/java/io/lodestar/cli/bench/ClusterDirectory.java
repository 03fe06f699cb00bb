package io.lodestar.cli.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lodestar.bench.lodestar.BenchCluster;
import io.lodestar.bench.report.Report;
import io.lodestar.bench.run.Servers;
import io.lodestar.bench.workload.Workload;
import io.lodestar.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a workload on a cluster in a temporary directory, which it deletes also after Ctrl-C. */
final class ClusterDirectory {
  private final Path directory;
  private final boolean keepsData;
  private final Consumer<String> progress;
  private volatile @Nullable BenchCluster cluster;

  ClusterDirectory(Path parent, boolean keepsData, Consumer<String> progress) throws IOException {
    directory = Files.createTempDirectory(Files.createDirectories(parent), "lodestar-bench-");
    this.keepsData = keepsData;
    this.progress = progress;
    if (Files.getFileStore(directory).type().equals("tmpfs")) {
      progress.accept("warning: " + parent + " is in memory, so fsync costs nothing there");
    }
  }

  /** The part of a run that needs the servers. */
  interface Run {
    Report runWorkload(Servers servers) throws IOException, InterruptedException;
  }

  Report runOnCluster(Workload workload, Run run) throws IOException, InterruptedException {
    Thread shutdownHook = new Thread(() -> cleanUp(false));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    boolean correct = false;
    try {
      BenchCluster started = BenchCluster.startCluster(workload, directory, progress);
      cluster = started;
      Report report = run.runWorkload(started);
      correct = report.isCorrect();
      return report;
    } catch (IllegalStateException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    } finally {
      cleanUp(!correct);
      try {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      } catch (IllegalStateException shutdownInProgress) {
        // A signal ended the run, and the hook has been started.
      }
    }
  }

  private synchronized void cleanUp(boolean keepsLogs) {
    if (cluster != null) {
      cluster.close();
    }
    try {
      if (keepsData) {
        progress.accept("the cluster's files are in " + directory);
      } else if (keepsLogs && deleteAllButLogs()) {
        progress.accept("the servers' logs are in " + directory);
      } else if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      progress.accept("warning: cannot delete " + directory + ": " + e);
    }
  }

  /** Returns whether a log remains. */
  private boolean deleteAllButLogs() throws IOException {
    boolean hasLog = false;
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (path.endsWith("server.log")) {
          hasLog = true;
        } else {
          Files.delete(path);
        }
      }
    }
    return hasLog;
  }
}
