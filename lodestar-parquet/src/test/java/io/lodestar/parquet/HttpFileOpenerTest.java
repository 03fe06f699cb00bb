package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpFileOpenerTest {
  private enum Fault {
    SERVER_ERROR,
    STALLED_BODY,
    EXPIRED,
    MISSING,
    THROTTLED
  }

  private static final Map<Fault, Integer> STATUSES =
      Map.of(Fault.SERVER_ERROR, 500, Fault.EXPIRED, 403, Fault.MISSING, 404, Fault.THROTTLED, 503);
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");

  private final RandomTable table = new RandomTable(3, 1, 100);
  private final ConcurrentLinkedQueue<Fault> faults = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private byte[] file;

  @BeforeEach
  void startServer() throws IOException {
    file = table.getFile(table.appendFile(500, 0).get(0).location());
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serveRange);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void retriesAfterAnErrorAndAStalledBody() throws IOException {
    faults.addAll(List.of(Fault.SERVER_ERROR, Fault.STALLED_BODY));
    assertThat(readChanges(Duration.ofSeconds(3))).isEqualTo(table.getChanges(0));
  }

  @Test
  void failsWhenEveryAttemptStalls() {
    faults.addAll(Collections.nCopies(3, Fault.STALLED_BODY));
    assertThatThrownBy(() -> readChanges(Duration.ofMillis(100)))
        .hasMessageContaining("3 attempts: no data for 100 ms")
        .hasMessageNotContaining("secret");
  }

  @Test
  void reportsAnExpiredUrlWithoutRetryingOrRevealingItsSignature() {
    faults.add(Fault.EXPIRED);
    assertThatThrownBy(() -> readChanges(Duration.ofSeconds(30)))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("denied access with HTTP status 403 (AccessDenied)")
        .hasMessageNotContaining("missing")
        .hasMessageNotContaining("secret");
  }

  @Test
  void reportsAMissingFileWithoutRetrying() {
    faults.add(Fault.MISSING);

    assertThatThrownBy(() -> readChanges(Duration.ofSeconds(30)))
        .isExactlyInstanceOf(UnreadableFileException.class)
        .hasCauseInstanceOf(FileNotFoundException.class)
        .hasMessageContaining("404")
        .hasMessageNotContaining("secret");
  }

  @Test
  void outlastsThrottling() throws IOException {
    faults.addAll(Collections.nCopies(5, Fault.THROTTLED));

    assertThat(readChanges(Duration.ofSeconds(30))).isEqualTo(table.getChanges(0));
  }

  private List<RandomTable.Change> readChanges(Duration timeout) throws IOException {
    String url = "http://localhost:" + server.getAddress().getPort() + "/file?signature=secret";
    return RandomTable.decodeChanges(
        new ChangelogReader(
            new HttpFileOpener(timeout),
            null,
            List.of(new FileSlice(url, file.length, 0, 0, 500))));
  }

  private void serveRange(HttpExchange exchange) throws IOException {
    Matcher range = RANGE.matcher(exchange.getRequestHeaders().getFirst("Range"));
    checkState(range.matches());
    int start = Integer.parseInt(range.group(1));
    int length = Integer.parseInt(range.group(2)) + 1 - start;
    Fault fault = faults.poll();
    Integer status = fault == null ? null : STATUSES.get(fault);
    if (status != null) {
      byte[] body =
          "<Error><Code>AccessDenied</Code><Signature>secret</Signature></Error>"
              .getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
      return;
    }
    exchange.sendResponseHeaders(206, length);
    exchange.getResponseBody().write(file, start, fault == null ? length : length / 2);
    exchange.getResponseBody().flush();
    if (fault == null) {
      exchange.close();
    }
  }
}
