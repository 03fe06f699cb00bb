package io.lodestar.cli.stream;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.cli.CliRun;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.internal.stream.SessionStream;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a client's calls do when it is closed, interrupted, out of memory or refused. */
@Timeout(120)
class ClientLifecycleIT {
  private static final int ROW_COUNT = 100;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static ProcessCluster cluster;
  private Lodestar client;
  private Table table;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        ProcessCluster.start(
            directory,
            ProcessCluster.createTestSpec(1)
                .withSetting("tiering.interval", "1s")
                .withSetting("max-connections", "20"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable(TestInfo test) {
    client = Lodestar.connectToCluster(cluster.getServers());
    String name = test.getTestMethod().orElseThrow().getName();
    table =
        client.createTable(
            TableSpec.of(name, Schema.parse("id INT, stock INT", "id"))
                .withBucketCount(2)
                .withReplicaCount(1));
  }

  @AfterEach
  void closeClient() {
    Thread.interrupted();
    client.close();
  }

  @Test
  void closeOnInterruptedThreadWaitsForWrites() {
    List<CompletableFuture<WriteResult>> results = submitWrites(20_000);
    Thread.currentThread().interrupt();
    client.close();

    assertThat(Thread.interrupted()).isTrue();
    assertThat(results.stream().filter(result -> result.state() == Future.State.SUCCESS).count())
        .isEqualTo(results.size());
  }

  @Test
  void streamFailsToOpenAfterClose() {
    var options =
        StreamOptions.DEFAULT
            .withColumns(List.of("id"))
            .withStart(new StreamStart.AtOffsets(Map.of(0, 0L)));
    client.close();

    assertThat(table.openStreamAsync(options)).isCompletedExceptionally();
    assertThatThrownBy(() -> table.openStream(options)).hasMessage("the client is closed");
  }

  @Test
  void interruptedOpenClosesItsStream() {
    ClientContext context = getContext(client);
    var resumption = new CompletableFuture<Boolean>();
    context.getLoop().execute(resumption::join);
    var opening = table.openStreamAsync(StreamOptions.DEFAULT);
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> SessionStream.awaitOpening(context, () -> opening))
          .hasMessageContaining("interrupted");
    } finally {
      Thread.interrupted();
      resumption.complete(true);
    }
    assertThat(Polling.pollUntil(TIMEOUT, opening.join()::isFinished)).isTrue();
  }

  @Test
  void cancelledOpenClosesItsStream() {
    var opening = new CompletableFuture<ChangeStream>();
    SessionStream.guardOpening(getContext(client), opening).cancel(false);
    opening.complete(table.openStream(StreamOptions.DEFAULT));
    assertThat(opening.join().isFinished()).isTrue();
  }

  @Test
  void streamOfHistoryFailsAfterError() {
    submitWrites(ROW_COUNT).forEach(CompletableFuture::join);
    var finder = new OffsetFinder(getContext(table));
    assertThat(
            Polling.pollUntil(
                TIMEOUT,
                () -> finder.findStatuses(List.of(0), TIMEOUT).join().get(0).tieredOffset() > 0))
        .isTrue();
    getContext(client)
        .setFileOpener(
            (_, _) -> {
              throw new OutOfMemoryError("injected");
            });

    try (ChangeStream stream =
        table.openStream(
            StreamOptions.DEFAULT
                .withStart(new StreamStart.AtOffsets(Map.of(0, 0L)))
                .withPreferHistory(true))) {
      assertThatThrownBy(() -> stream.nextChange(Duration.ofSeconds(30)))
          .isInstanceOf(LodestarException.class)
          .hasMessageContaining("OutOfMemoryError");
    }
  }

  @Test
  void scanNamesTheConnectionLimit() {
    var config = ClientConfig.of(cluster.getServers()).withRequestTimeout(Duration.ofSeconds(5));
    List<Lodestar> clients = new ArrayList<>();
    List<Table> tables = new ArrayList<>();
    try {
      assertThatThrownBy(
              () -> {
                while (clients.size() <= 20) {
                  clients.add(Lodestar.connectToCluster(config));
                  tables.add(clients.getLast().openTable(table.getInfo().name()));
                }
              })
          .hasMessageContaining("limit of 20");
      assertThatThrownBy(() -> tables.getFirst().newScan().plan())
          .hasMessageContaining("limit of 20");
    } finally {
      clients.forEach(Lodestar::close);
    }
  }

  @Test
  void readerGetsSnapshotOfBucketsThatItGains() {
    submitWrites(3 * ROW_COUNT).forEach(CompletableFuture::join);
    List<String> operations = new ArrayList<>(readFromSnapshot("0"));
    operations.addAll(readFromSnapshot("0,1"));

    assertThat(operations).hasSize(ROW_COUNT).containsOnly("insert");
    assertThat(readFromSnapshot("0,1")).isEmpty();
  }

  private List<String> readFromSnapshot(String buckets) {
    return CliRun.run(
            "",
            "changes",
            table.getInfo().name(),
            "--reader=cache",
            "--commit=printed",
            "--from=snapshot",
            "--buckets",
            buckets,
            "--server",
            cluster.getServers())
        .expectExitCode(0)
        .getField("op");
  }

  private List<CompletableFuture<WriteResult>> submitWrites(int writeCount) {
    return IntStream.range(0, writeCount)
        .mapToObj(
            index ->
                table.writeAsync(
                    Write.upsert(Row.of("id", index % ROW_COUNT).withValue("stock", index))))
        .toList();
  }
}
