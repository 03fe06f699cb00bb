package io.lodestar.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the Python example against a server that cuts its first response between two positions. */
@Tag("integration")
class PythonReaderExampleIT {
  private static final String START = "0:1,epoch:0,terms:first";
  private static final String START_LINE = "{\"position\": \"" + START + "\"}\n";

  private final List<String> queries = new CopyOnWriteArrayList<>();

  private record Result(int exitCode, String output) {}

  @Test
  void resumesFromTheUneditedPositionAndSkipsRepeatedChanges() throws Exception {
    String withAddedColumn = formatChange(2, "b").replace("}}", ", \"added\": null}}");
    Result result = runExample(formatChange(1, "a") + withAddedColumn + formatChange(3, "c"));

    assertThat(queries.getLast()).isEqualTo("from=" + START + "&follow=false");
    assertThat(result)
        .isEqualTo(
            new Result(0, formatChange(1, "a") + formatChange(2, "b") + formatChange(3, "c")));
  }

  @Test
  void failsIfARepeatedChangeDiffers() throws Exception {
    Result result = runExample(formatChange(1, "a") + formatChange(2, "other"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("bucket 0 has another change at offset 2");
  }

  @Test
  void failsIfAChangeIsNotRepeated() throws Exception {
    Result result = runExample(formatChange(1, "a"));

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("bucket 0 no longer has the change at offset 2");
  }

  private static String formatChange(int offset, String key) {
    return "{\"bucket\": 0, \"offset\": %d, \"after\": {\"key\": \"%s\"}}\n".formatted(offset, key);
  }

  private Result runExample(String resumedChanges) throws Exception {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          queries.add(exchange.getRequestURI().getQuery());
          boolean isCut = queries.size() == 1;
          String changes = isCut ? formatChange(1, "a") + formatChange(2, "b") : resumedChanges;
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write((START_LINE + changes).getBytes(UTF_8));
          exchange.getResponseBody().flush();
          if (isCut) {
            throw new IllegalStateException("closes the connection without the final chunk");
          }
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      Process process =
          new ProcessBuilder("python3", "../examples/python/lodestar_reader.py", "t", "--urls", url)
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Result(process.waitFor(), output);
    } finally {
      server.stop(0);
    }
  }
}
