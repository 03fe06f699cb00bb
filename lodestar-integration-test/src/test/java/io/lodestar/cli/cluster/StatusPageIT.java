package io.lodestar.cli.cluster;

import static io.lodestar.cli.cluster.ClusterFixture.assertRows;
import static io.lodestar.cli.cluster.ClusterFixture.createSpec;
import static io.lodestar.cli.cluster.ClusterFixture.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.sun.security.auth.module.UnixSystem;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.version.Release;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogType;

/** Needs {@code chromium} and {@code chromedriver} on the PATH. */
@Tag("integration")
class StatusPageIT {
  private static final String RACK = "<b>rack</b>";

  @TempDir Path directory;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    var options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--window-size=1280,1150",
                // A container's /dev/shm has 64 MiB by default.
                "--disable-dev-shm-usage",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve("browser"));
    if (new UnixSystem().getUid() == 0) {
      // Chromium refuses to run its sandbox as root.
      options.addArguments("--no-sandbox");
    }
    options.setAcceptInsecureCerts(true);
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  @AfterEach
  void stopBrowser() {
    browser.quit();
  }

  @Test
  void showsLoadAndFailures() {
    var spec = ProcessCluster.createTestSpec(3).withNodeSetting(2, "rack", RACK);
    try (var cluster = new ClusterFixture(directory.resolve("cluster"), spec)) {
      Table table = cluster.client.createTable(createSpec("stock", 12));
      browser.get("http://" + cluster.processes.getNode(3).getHttpAddress() + "/");
      waitUntil("all buckets are healthy", () -> countElements(".map .bucket.h") == 12);
      assertThat(readText("#summary")).isEqualTo("Healthy: 3 of 3 nodes up");
      assertThat(readText("#nodes")).contains(RACK, Release.CURRENT.name());
      assertThat(readText("#upgrade")).contains("has no upgrade to finalize");

      waitUntil(
          "the plots show the load",
          () -> {
            writeRows(table, 1);
            assertRows(table, 1);
            return readText("#rate .values").matches("writes [1-9].*lookups [1-9].*")
                && readText("#latency .values").matches("writes \\d.*lookups \\d.*");
          });
      assertThat(countElements("path:not([d=''])")).isEqualTo(5);

      cluster.processes.killNode(1);
      waitUntil("all buckets are under-replicated", () -> countElements(".map .bucket.r") == 12);
      assertThat(readText("#summary")).isEqualTo("Degraded: 2 of 3 nodes up");
      assertThat(countElements("#nodes tr.down")).isEqualTo(1);
      waitUntil(
          "the rates are known again",
          () -> {
            writeRows(table, 1);
            assertRows(table, 1);
            return readField("Changes/s").matches("[1-9].*");
          });
      saveScreenshot("degraded");

      cluster.processes.killNode(2);
      waitUntil("all buckets are unavailable", () -> countElements(".map .bucket.u") == 12);
      assertThat(readText("#problems"))
          .contains("Writes, lookups and streams fail there. Tables: stock.");
      assertThat(readText("#advice"))
          .contains(
              "lodestar node remove 2 --lost",
              "acknowledged writes that no surviving node holds are lost");
      waitUntil("the rate is unknown", () -> readField("Changes/s").equals("–"));
      saveScreenshot("unavailable");
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();

      cluster.processes.killNode(3);
      waitUntil(
          "the page says that it is outdated",
          () ->
              readText("#failure").contains("outdated")
                  && readText("#summary").equals("Health unknown"));
    }
  }

  @Test
  void reportsBlobOutageAndRefusedWrites() {
    var spec =
        ProcessCluster.createTestSpec(1)
            .withSetting("wal.max-size", "8MiB")
            .withSetting("wal.retained-size", "0");
    try (var cluster = new ClusterFixture(directory.resolve("cluster"), spec)) {
      Table table =
          cluster.client.createTable(
              TableSpec.of("notes", Schema.parse("id INT, body BYTES", "id"))
                  .withBucketCount(1)
                  .withReplicaCount(1));
      openPage(cluster, 1);
      cluster.processes.stopBlobStore();
      var random = new Random(1);
      List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
      waitUntil(
          "writes are refused",
          () -> {
            if (writes.isEmpty() || writes.getLast().isDone()) {
              byte[] body = new byte[500_000];
              random.nextBytes(body);
              writes.add(
                  table.writeAsync(
                      Write.upsert(Row.of("id", writes.size()).withValue("body", body))));
            }
            return countElements(".map .bucket.w") == 1;
          });
      waitUntil("history is overdue", () -> readText("#problems").contains("History is at least"));

      saveScreenshot("blob-outage");
      String refusal = "Writes are refused there; lookups and streams work. Tables: notes.";
      assertThat(readText("#summary")).isEqualTo("Unavailable: 1 of 1 nodes up");
      assertThat(readText("#problems")).contains(refusal);
      assertThat(cluster.runCommand("node", "list").err())
          .contains("health: unavailable", refusal)
          .doesNotContain("--lost");
      assertThat(table.lookupRow(Row.of("id", 0))).isPresent();

      cluster.processes.startBlobStore();
      waitUntilHealthy();
    }
  }

  @Test
  void reportsBlobOutageWithoutWrites() {
    try (var cluster =
        new ClusterFixture(directory.resolve("cluster"), ProcessCluster.createTestSpec(1))) {
      cluster.client.createTable(createSpec("stock", 1).withReplicaCount(1));
      openPage(cluster, 1);

      cluster.processes.stopBlobStore();
      String problem = "The blob store is unreadable from all nodes";
      waitUntil("the outage is shown", () -> readText("#problems").contains(problem));
      assertThat(readText("#summary")).isEqualTo("Degraded: 1 of 1 nodes up");
      assertThat(cluster.runCommand("node", "list").err()).contains("health: degraded", problem);

      cluster.processes.startBlobStore();
      waitUntilHealthy();
    }
  }

  @Test
  void reportsUnknownHealthAndLeavesPlotGapWhileItsNodeHangs() {
    try (var cluster =
        new ClusterFixture(directory.resolve("cluster"), ProcessCluster.createTestSpec(1))) {
      openPage(cluster, 1);
      waitUntil("the rate is plotted", () -> countRateSegments() > 0);
      long segmentCount = countRateSegments();

      cluster.processes.pauseNode(1);
      // Only a request that has not timed out yet gives this message.
      waitUntil("the request is late", () -> readText("#failure").contains("or one that it asks"));
      assertThat(readText("#summary")).isEqualTo("Health unknown");
      assertThat(countElements("main.outdated")).isEqualTo(1);
      saveScreenshot("hung-node");
      cluster.processes.resumeNode(1);

      waitUntilHealthy();
      waitUntil("the plot has a gap", () -> countRateSegments() > segmentCount);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void includesLeaderlessBucketsInHistoryLag(int bucketCount) {
    var spec = ProcessCluster.createTestSpec(3).withSetting("tiering.interval", "1h");
    try (var cluster = new ClusterFixture(directory.resolve("cluster"), spec)) {
      Table table = cluster.client.createTable(createSpec("stock", bucketCount));
      // A follower knows the exact age only of a change with a verified timestamp.
      waitUntil(
          "all clocks are verified",
          () ->
              IntStream.rangeClosed(1, 3)
                  .allMatch(nodeId -> cluster.readMetric(nodeId, "lodestar_clock_verified") == 1));
      Stopwatch sinceWrite = Stopwatch.createStarted();
      writeRows(table, 1);
      openPage(cluster, 3);
      waitUntil("history lags", () -> readLagSeconds() >= 2);
      int earlierLagSeconds = readLagSeconds();

      cluster.processes.killNode(1);
      cluster.processes.killNode(2);

      waitUntil("no bucket has a leader", () -> countElements(".map .bucket.u") == bucketCount);
      waitUntil("the lag still grows", () -> readLagSeconds() > earlierLagSeconds + 2);
      assertThat(readText("#lag .values")).matches("worst bucket [1-9]\\d* s");
      assertThat(readField("Named readers")).isEqualTo("–");

      // With the blob store, the restarted node learns a lower bound. The graceful stop flushes the
      // index: without a leader, a killed node may not know that any change was committed.
      for (IntConsumer stopAction :
          List.<IntConsumer>of(cluster.processes::stopNode, cluster.processes::killNode)) {
        restartNodeOfPage(cluster, 3, stopAction);
        waitUntil(
            "the lag has a lower bound",
            () -> {
              int lagSeconds = readLagSeconds();
              if (lagSeconds >= 0) {
                assertThat(lagSeconds)
                    .as("the lag shown as exact")
                    .isGreaterThan(earlierLagSeconds + 2);
              }
              return readField("History lag").matches("at least \\d+ s");
            });
        assertThat(Long.parseLong(readField("History lag").replaceAll("\\D", "")))
            .isLessThanOrEqualTo(sinceWrite.elapsed().toSeconds() + 1);
        assertThat(readField("Rows, at most")).isEqualTo("–");
      }

      cluster.processes.stopBlobStore();
      restartNodeOfPage(cluster, 3, cluster.processes::killNode);
      waitUntil(
          "the restarted node does not know the lag",
          () -> readField("History lag").equals("unknown"));
      assertThat(readField("Rows, at most")).isEqualTo("–");
    }
  }

  /** Whether the node has stored its commit index depends on an election between the kills. */
  @Test
  void showsNoExactHistoryLagAfterKillOfAllNodes() {
    var spec = ProcessCluster.createTestSpec(3).withSetting("tiering.interval", "1h");
    try (var cluster = new ClusterFixture(directory.resolve("cluster"), spec)) {
      writeRows(cluster.client.createTable(createSpec("stock", 3)), 1);
      openPage(cluster, 3);
      waitUntil("history lags", () -> readLagSeconds() >= 2);
      cluster.processes.killNode(1);
      cluster.processes.killNode(2);

      restartNodeOfPage(cluster, 3, cluster.processes::killNode);

      assertThat(readField("History lag")).matches("unknown|at least \\d+ s");
      assertThat(readField("Rows, at most")).isEqualTo("–");
    }
  }

  @Test
  void raisesNoAlarmForNewTable() {
    try (var cluster =
        new ClusterFixture(directory.resolve("cluster"), ProcessCluster.createTestSpec(3))) {
      openPage(cluster, 1);
      browser.executeScript(
          """
  window.alarms = [];
  for (const list of document.querySelectorAll("#problems, #advice")) {
    new MutationObserver(() => alarms.push(list.textContent)).observe(list, {childList: true});
  }
  """);

      List<Table> tables = new ArrayList<>();
      waitUntil(
          "the page shows a starting bucket",
          () -> {
            tables.add(cluster.client.createTable(createSpec("stock" + tables.size(), 6)));
            return countElements(".map .bucket.s") > 0;
          });

      waitUntil(
          "all buckets are healthy", () -> countElements(".map .bucket.h") == 6L * tables.size());
      assertThat((List<?>) browser.executeScript("return alarms")).isEmpty();
    }
  }

  @Test
  void showsTableDetailsByKeyboardAndKeepsSelection() {
    try (var cluster =
        new ClusterFixture(directory.resolve("cluster"), ProcessCluster.createTestSpec(1))) {
      Table table = cluster.client.createTable(createSpec("stock", 3).withReplicaCount(1));
      writeRows(table, 1);
      table.getReaders().commitOffsets("billing", Map.of(0, 0L, 1, 2L, 2, 0L));
      openPage(cluster, 1);
      waitUntil("the rows are counted", () -> readField("Rows, at most").equals("300"));
      assertThat(
              browser.executeScript(
                  "return import('./dom.js').then(dom => dom.formatUpperBound(1234))"))
          .isEqualTo("1.24K");
      assertThat(readField("Hot log")).matches("[1-9].* KiB");
      assertThat(readField("Named readers")).isEqualTo("billing (298 changes behind)");

      new Actions(browser).sendKeys(Keys.TAB, Keys.END, Keys.ARROW_LEFT).perform();
      assertThat(readText(".bucket-details")).startsWith("stock/1: ").contains("end offset");
      Object selectedText =
          browser.executeScript(
              "getSelection().selectAllChildren(document.querySelector('.totals')); return getSelection().toString()");
      waitUntil(
          "the hottest bucket is named",
          () -> {
            int bucket = table.upsertRow(Row.of("id", 7L)).bucket();
            return readField("Hottest buckets").startsWith("stock/" + bucket + " on node 1");
          });

      assertThat((String) browser.executeScript("return getSelection().toString()"))
          .contains("300")
          .isEqualTo(selectedText);
      new Actions(browser).sendKeys(Keys.ARROW_LEFT).perform();
      assertThat(readText(".bucket-details")).startsWith("stock/0: healthy, leader node 1");
      browser.findElement(By.cssSelector(".map span:last-child")).click();
      assertThat(readText(".bucket-details")).startsWith("stock/2: ");
      saveScreenshot("details");
    }
  }

  @Test
  void countsNoDeletedRowAndWrapsLongNames() {
    try (var cluster =
        new ClusterFixture(directory.resolve("cluster"), ProcessCluster.createTestSpec(1))) {
      String name = "w".repeat(60);
      Table table = cluster.client.createTable(createSpec(name, 3).withReplicaCount(1));
      writeRows(table, 1);
      table.getReaders().commitOffsets(name, Map.of(0, 0L, 1, 0L, 2, 0L));
      openPage(cluster, 1);
      // A graceful stop flushes the rows, so that their deletes need entries of their own.
      restartNodeOfPage(cluster, 1, cluster.processes::stopNode);
      waitUntil("the rows are counted", () -> readField("Rows, at most").equals("300"));

      table.deleteRow(Row.of("id", 7L));
      table.upsertRow(Row.of("id", 8L));
      waitUntil("the delete is counted", () -> readField("Rows, at most").equals("299"));

      browser.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", 360, "height", 740, "deviceScaleFactor", 1, "mobile", false));
      browser.findElement(By.cssSelector(".map span:last-child")).click();
      assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
          .isLessThanOrEqualTo(360);
    }
  }

  @Test
  void keepsTokenAcrossReloadUntilSignOut() throws IOException {
    Path certificates = directory.resolve("certificates");
    CliRun.run("", "certs", "init", "--dir=" + certificates).expectExitCode(0);
    CliRun.run(
            "", "certs", "issue", "viewer", "--grant=monitor:*", "--token", "--dir=" + certificates)
        .expectExitCode(0);
    var spec =
        ProcessCluster.createTestSpec(1)
            .withSetting("security.credentials", certificates.resolve("node").toString());
    try (var cluster = ProcessCluster.start(directory.resolve("cluster"), spec)) {
      browser.get("https://" + cluster.getNode(1).getHttpAddress() + "/");
      waitUntil("a token is needed", () -> readText("#summary").equals("Not signed in"));
      browser
          .findElement(By.id("token"))
          .sendKeys(Files.readString(certificates.resolve("viewer/token")).strip(), Keys.ENTER);
      waitUntilHealthy();

      browser.navigate().refresh();
      waitUntilHealthy();

      browser.findElement(By.id("logout")).click();
      waitUntil("a token is needed again", () -> readText("#summary").equals("Not signed in"));
    }
  }

  private void openPage(ClusterFixture cluster, int nodeId) {
    browser.get("http://" + cluster.processes.getNode(nodeId).getHttpAddress() + "/");
    waitUntilHealthy();
  }

  private void waitUntilHealthy() {
    waitUntil("the cluster is healthy", () -> readText("#summary").startsWith("Healthy"));
  }

  private String readField(String label) {
    return readText("[data-key='" + label + "'] dd");
  }

  private void restartNodeOfPage(ClusterFixture cluster, int nodeId, IntConsumer stopAction) {
    stopAction.accept(nodeId);
    waitUntil("the page is outdated", () -> countElements("main.outdated") == 1);
    cluster.processes.startNode(nodeId);
    waitUntil("the page is current", () -> countElements("main.outdated") == 0);
  }

  /** Returns the first table's history lag, or -1 if it is not known exactly. */
  private int readLagSeconds() {
    String text = readField("History lag");
    return text.matches("\\d+ s") ? Integer.parseInt(text.replace(" s", "")) : -1;
  }

  private long countRateSegments() {
    return (Long)
        browser.executeScript(
            "return document.querySelector('#rate path').getAttribute('d').split('M').length - 1");
  }

  private void saveScreenshot(String name) {
    try {
      Files.write(
          Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
          browser.getScreenshotAs(OutputType.BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    assertThat(Polling.pollUntil(Duration.ofMinutes(1), condition))
        .as(() -> description + ": " + readText("body"))
        .isTrue();
  }

  // Scripts, unlike element handles, cannot race with the page replacing its elements.
  private String readText(String selector) {
    return (String)
        browser.executeScript(
            "return document.querySelector(arguments[0])?.textContent ?? ''", selector);
  }

  private long countElements(String selector) {
    return (Long)
        browser.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
  }

  private static File findProgram(String name) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv("PATH"))
        .map(pathEntry -> new File(pathEntry, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is not on the PATH"));
  }
}
