package io.lodestar.cli.cluster;

import static io.lodestar.cli.cluster.ClusterFixture.assertRows;
import static io.lodestar.cli.cluster.ClusterFixture.createSpec;
import static io.lodestar.cli.cluster.ClusterFixture.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import io.lodestar.client.Table;
import io.lodestar.testkit.process.Polling;
import io.lodestar.testkit.process.ProcessCluster;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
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
      assertThat(readText("#nodes")).contains(RACK);

      waitUntil(
          "the plots show the load",
          () -> {
            writeRows(table, 1);
            assertRows(table, 1);
            return readText("#rate .values").matches("writes [1-9].*lookups [1-9].*")
                && readText("#latency .values").matches("writes \\d.*lookups \\d.*");
          });
      assertThat(countElements("polyline:not([points=''])")).isEqualTo(5);

      cluster.processes.killNode(1);
      waitUntil("all buckets are under-replicated", () -> countElements(".map .bucket.r") == 12);
      assertThat(readText("#summary")).isEqualTo("Degraded: 2 of 3 nodes up");
      assertThat(countElements("#nodes tr.down")).isEqualTo(1);

      cluster.processes.killNode(2);
      waitUntil("all buckets are unavailable", () -> countElements(".map .bucket.u") == 12);
      assertThat(readText("#warnings")).contains("lodestar node remove 2 --lost");
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll()).isEmpty();

      cluster.processes.killNode(3);
      waitUntil(
          "the page says that it is outdated", () -> readText("#summary").contains("outdated"));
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
