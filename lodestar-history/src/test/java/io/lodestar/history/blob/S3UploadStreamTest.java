package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store on a stub of S3 that refuses every part. */
class S3UploadStreamTest {
  private final List<String> methods = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private BlobStore store;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    store = BlobStore.open("s3://history", new S3Options(endpoint, "", "access", "secret"));
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void uploadWithFailedPartIsAbortedAndNeverCompleted() {
    OutputStream output = store.create("a");

    assertThatThrownBy(() -> output.write(new byte[S3UploadStream.PART_BYTES + 1]))
        .hasMessageContaining("409");

    assertThatThrownBy(output::close).hasMessageContaining("the upload of a has failed");
    assertThat(methods).containsExactly("POST", "PUT", "DELETE");
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      methods.add(exchange.getRequestMethod());
      exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
      switch (exchange.getRequestMethod()) {
        case "POST" -> {
          byte[] body =
              "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
                  .getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
        }
        case "PUT" -> exchange.sendResponseHeaders(409, -1);
        default -> exchange.sendResponseHeaders(204, -1);
      }
    }
  }
}
