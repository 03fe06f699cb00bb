package io.lodestar.check.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** A command that answers each input line with an output line. It is restarted after it exits. */
final class CommandPipeline implements AutoCloseable {
  private final List<String> arguments;
  private final Queue<CompletableFuture<JsonNode>> pendingResults = new ConcurrentLinkedQueue<>();
  private @Nullable CommandProcess process;

  CommandPipeline(List<String> arguments) {
    this.arguments = arguments;
  }

  synchronized CompletableFuture<JsonNode> submitLine(String line) {
    if (process == null) {
      var started = new CommandProcess(arguments);
      process = started;
      Thread.ofPlatform().daemon().start(() -> completeResults(started.getOutput()));
    }
    var result = new CompletableFuture<JsonNode>();
    pendingResults.add(result);
    try {
      process.writeLine(line);
    } catch (IOException e) {
      // The process has exited, so completeResults fails the result.
    }
    return result;
  }

  @Override
  public synchronized void close() {
    if (process != null) {
      process.kill();
    }
  }

  private void completeResults(JsonLines output) {
    RuntimeException failure =
        new IllegalStateException(arguments + " exited before its input ended");
    try (output) {
      while (!output.isFinished()) {
        Optional.ofNullable(output.pollLine())
            .ifPresent(line -> pendingResults.remove().complete(line));
      }
    } catch (RuntimeException e) {
      failure = e;
    }
    synchronized (this) {
      process = null;
      while (!pendingResults.isEmpty()) {
        pendingResults.remove().completeExceptionally(failure);
      }
    }
  }
}
