package io.lodestar.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs queries on a real node and S3 service, with 50 and 300 ms added to each request. Run it with
 * {@code bin/test -Dquick -pl lodestar-integration-test -am -Dtest=None
 * -Dit.test=BlobLatencyBenchmark}.
 */
class BlobLatencyBenchmark {
  private static final int KEY_COUNT = 200_000;
  private static final int WRITE_ROUND_COUNT = 10;

  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong byteCount = new AtomicLong();
  private volatile long latencyMillis;

  @Test
  void measureQueries(@TempDir Path directory) throws Exception {
    try (var s3 = new TestS3Server();
        var listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
        ProcessCluster cluster = startCluster(directory, s3, listener);
        Lodestar client = Lodestar.connectToCluster(cluster.getServers())) {
      Instant time = writeHistory(client);
      for (String query :
          List.of(
              "SELECT count(*) AS n FROM stock_changelog WHERE id = 7",
              "SELECT sum(amount) AS n FROM stock_changelog",
              "SELECT sum(amount) AS n FROM stock_as_of('" + time + "') WHERE id = 7",
              "SELECT sum(amount) AS n FROM stock_as_of('" + time + "') WHERE amount > 100",
              "SELECT sum(amount) AS n FROM stock")) {
        Callable<String> run =
            () ->
                CliRun.run("", "sql", query, "--server=" + cluster.getServers())
                    .expectExitCode(0)
                    .out();
        latencyMillis = 0;
        String expected = run.call();
        System.out.print(query + ": " + expected);
        for (int round = 0; round < 3; round++) {
          double fastSeconds = measureSeconds(run, 50, expected);
          double slowSeconds = measureSeconds(run, 300, expected);
          System.out.printf(
              "  %.2f s and %.2f s: %.1f latencies; %d requests, %d kB%n",
              fastSeconds,
              slowSeconds,
              (slowSeconds - fastSeconds) / 0.25,
              requestCount.get(),
              byteCount.get() / 1000);
        }
      }
      latencyMillis = 0;
    }
  }

  private double measureSeconds(Callable<String> query, int newLatencyMillis, String expected)
      throws Exception {
    latencyMillis = newLatencyMillis;
    requestCount.set(0);
    byteCount.set(0);
    long startNanos = System.nanoTime();
    assertThat(query.call()).isEqualTo(expected);
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Returns a time before the last fifth of the changes, once all are tiered. */
  private static Instant writeHistory(Lodestar client) throws InterruptedException {
    Table table =
        client.createTable(
            TableSpec.of("stock", Schema.parse("id INT, amount BIGINT, note STRING", "id"))
                .withBucketCount(32)
                .withReplicaCount(1));
    var random = new SplittableRandom(1);
    Instant time = Instant.now();
    for (int round = 0; round < WRITE_ROUND_COUNT; round++) {
      time = round == WRITE_ROUND_COUNT * 4 / 5 ? Instant.now() : time;
      IntStream.range(0, KEY_COUNT)
          .mapToObj(
              id ->
                  table.writeAsync(
                      Write.upsert(
                          Row.of("id", id)
                              .withValue("amount", random.nextLong(1000))
                              .withValue("note", Long.toHexString(random.nextLong())))))
          .toList()
          .forEach(CompletableFuture::join);
    }
    Thread.sleep(3000);
    return time;
  }

  private ProcessCluster startCluster(Path directory, TestS3Server s3, ServerSocket listener) {
    int s3Port = URI.create(s3.getOptions().endpoint()).getPort();
    Thread.startVirtualThread(
        new FutureTask<Void>(
            () -> {
              while (true) {
                Socket client = listener.accept();
                var server = new Socket(InetAddress.getLoopbackAddress(), s3Port);
                var isIdle = new AtomicBoolean(true);
                Thread.startVirtualThread(
                    new FutureTask<>(() -> relayBytes(client, server, _ -> delayRequest(isIdle))));
                Thread.startVirtualThread(
                    new FutureTask<>(
                        () ->
                            relayBytes(
                                server,
                                client,
                                count -> {
                                  isIdle.set(true);
                                  byteCount.addAndGet(count);
                                })));
              }
            }));
    return ProcessCluster.start(
        directory,
        ProcessCluster.createTestSpec(1)
            .withSettings(s3.getSettings("s3://" + TestS3Server.BUCKET + "/cluster"))
            .withSetting("blob.s3.endpoint", "http://127.0.0.1:" + listener.getLocalPort())
            .withSetting("tiering.interval", "200ms")
            .withSetting("wal.retained-size", "0"));
  }

  private void delayRequest(AtomicBoolean isIdle) {
    if (isIdle.getAndSet(false)) {
      requestCount.incrementAndGet();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(latencyMillis));
    }
  }

  private static Void relayBytes(Socket source, Socket target, IntConsumer beforeWrite)
      throws IOException {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[64 << 10];
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        beforeWrite.accept(count);
        target.getOutputStream().write(buffer, 0, count);
      }
    }
    return null;
  }
}
