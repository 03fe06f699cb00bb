package io.lodestar.cli.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A client process that submits a {@link FlashSale}. */
final class SaleProcess implements AutoCloseable {
  private final Process process;
  private final Map<Integer, String> resultsByBasket = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> firstResult = new CompletableFuture<>();
  private final CompletableFuture<Void> outputEnd;

  /** Returns when the process has opened the tables. */
  SaleProcess(String servers, FlashSale sale) throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                FlashSale.class.getName(),
                servers,
                sale.name(),
                String.valueOf(sale.startMillis()))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    BufferedReader output = process.inputReader();
    assertThat(output.readLine()).isEqualTo("ready");
    outputEnd =
        CompletableFuture.runAsync(
            () -> output.lines().forEach(this::recordResult), Thread.ofPlatform().daemon()::start);
  }

  void submitBaskets() throws IOException {
    process.getOutputStream().close();
  }

  CompletableFuture<Void> getFirstResult() {
    return firstResult;
  }

  /** Returns what the client has printed so far. */
  Map<Integer, String> getResults() {
    return Map.copyOf(resultsByBasket);
  }

  void sendSignal(String signal) {
    try {
      // The process may already have finished.
      var unused =
          new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
              .start()
              .onExit()
              .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL. What the process has printed stays readable. */
  void kill() {
    process.toHandle().destroyForcibly();
  }

  void awaitExit() {
    outputEnd.join();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private void recordResult(String line) {
    int separatorIndex = line.indexOf(' ');
    resultsByBasket.put(
        Integer.parseInt(line.substring(0, separatorIndex)), line.substring(separatorIndex + 1));
    firstResult.complete(null);
  }
}
