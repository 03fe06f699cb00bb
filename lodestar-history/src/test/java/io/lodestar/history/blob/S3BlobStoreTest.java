package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.testing.ForkedJvm;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class S3BlobStoreTest extends BlobStoreContract {
  @TempDir static Path directory;

  private static S3Proxy proxy;
  private static int storeCount;

  @BeforeAll
  static void startProxy() throws Exception {
    System.setProperty("aws.disableEc2Metadata", "true");
    Files.createDirectory(directory.resolve("history"));
    proxy =
        S3Proxy.builder()
            .blobStore(new FilesystemNio2BlobStore(directory.toString()))
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(AuthenticationType.AWS_V2_OR_V4, "access", "secret")
            .build();
    proxy.start();
  }

  @AfterAll
  static void stopProxy() throws Exception {
    proxy.stop();
  }

  @Override
  BlobStore openStore() {
    return BlobStore.open("s3://history/prefix" + storeCount++ + "/", createOptions("secret"));
  }

  @Test
  void clientReadsPresignedUrl() throws IOException {
    verifySignedLocation();
  }

  @Test
  void largeObjectIsUploadedInParts() {
    byte[] content = new byte[70 << 20];
    new SplittableRandom(1).nextBytes(content);
    store.write("large", content);
    assertThat(Arrays.equals(store.read("large"), content)).isTrue();
  }

  /** Its argument is the endpoint. */
  static final class UploadWithoutTemporaryDirectory {
    static void main(String[] arguments) {
      System.setProperty("java.io.tmpdir", "/dev/null/missing");
      try (BlobStore blobs =
          BlobStore.open(
              "s3://history/unstaged", new S3Options(arguments[0], "", "access", "secret"))) {
        blobs.write("a", new byte[] {1, 2});
        assertThat(blobs.read("a")).containsExactly(1, 2);
      }
    }
  }

  /** Its argument is the endpoint. */
  static final class DeletionInShutdownHook {
    static void main(String[] arguments) {
      BlobStore blobs =
          BlobStore.open(
              "s3://history/stopping", new S3Options(arguments[0], "", "access", "secret"));
      var hook = new Thread(() -> blobs.delete(List.of("a")));
      // As on a node, an exception only fails the task.
      hook.setUncaughtExceptionHandler(
          (_, failure) -> Runtime.getRuntime().halt(failure instanceof Error ? 70 : 0));
      Runtime.getRuntime().addShutdownHook(hook);
    }
  }

  @Test
  void uploadWritesNoLocalFile() throws Exception {
    ForkedJvm.runMain(
        "-Xmx128m", UploadWithoutTemporaryDirectory.class, getUrl("127.0.0.1", proxy.getPort()));
  }

  @Test
  void firstDeletionDuringStopThrowsNoError() throws Exception {
    ForkedJvm.runMain(
        "-Xmx128m", DeletionInShutdownHook.class, getUrl("127.0.0.1", proxy.getPort()));
  }

  @Test
  void prefixThatWouldGiveAllObjectsOneKeyIsRefused() {
    for (String location : List.of("s3://history/a?b", "s3://history/a#b")) {
      assertThatThrownBy(() -> BlobStore.open(location, createOptions("secret")))
          .hasMessageContainingAll(location, "without '?' or '#'");
    }
  }

  @Test
  void urlIsSignedWithTheTimeOfTheService() throws IOException {
    try (var stub = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        BlobStore blobs = openEndpoints(getUrl("127.0.0.1", stub.getLocalPort()))) {
      Thread.ofPlatform()
          .daemon()
          .start(() -> answerWithDate(stub, "Mon, 01 Jan 2001 00:00:00 GMT"));
      assertThat(blobs.exists("a")).isFalse();

      assertThat(blobs.signLocation("a", Duration.ofMinutes(1)))
          .contains("X-Amz-Date=20010101T00", "X-Amz-Expires=60&", "X-Amz-SignedHeaders=host&")
          .containsOnlyOnce("X-Amz-Signature");
    }
  }

  @Test
  void wrongCredentialsFailInsteadOfReportingAbsence() {
    try (BlobStore refused = BlobStore.open("s3://history", createOptions("wrong"))) {
      assertThatThrownBy(() -> refused.exists("a")).hasMessageContaining("403");
    }
  }

  @Test
  void signedLocationsRotateThroughEndpoints() {
    try (BlobStore spread =
        openEndpoints(
            getUrl("127.0.0.1", proxy.getPort()) + ", " + getUrl("localhost", proxy.getPort()))) {
      spread.write("a", new byte[] {1, 2});
      List<String> locations =
          Stream.generate(() -> spread.signLocation("a", Duration.ofMinutes(1))).limit(2).toList();

      assertThat(locations).allMatch(location -> location.contains("X-Amz-Expires=60&"));
      assertThat(locations)
          .map(location -> URI.create(location).getHost())
          .containsOnly("127.0.0.1", "localhost");
      assertThat(locations)
          .allSatisfy(
              location ->
                  assertThat(URI.create(location).toURL().openStream())
                      .hasBinaryContent(new byte[] {1, 2}));
    }
  }

  /** The silent endpoint accepts connections, so an attempt on it ends only after a minute. */
  @Test
  @Timeout(50)
  void silentEndpointFailsNoRequest() throws IOException {
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        BlobStore spread =
            openEndpoints(
                getUrl("127.0.0.1", silent.getLocalPort())
                    + ","
                    + getUrl("127.0.0.1", proxy.getPort()))) {
      for (String name : List.of("d/a", "d/b")) {
        spread.write(name, new byte[] {1, 2});
        assertThat(spread.read(name)).containsExactly(1, 2);
      }
      assertThat(spread.exists("d/c")).isFalse();
      assertThat(spread.list("d")).containsExactly("d/a", "d/b");
    }
  }

  @Test
  void invalidEndpointInListIsNamed() {
    assertThatThrownBy(() -> openEndpoints("http://first,second:9000"))
        .hasMessageContaining("invalid S3 endpoint 'second:9000'");
  }

  /** Answers with status 404 until {@code server} is closed. The JDK's server sets its own date. */
  private static void answerWithDate(ServerSocket server, String date) {
    String response = "HTTP/1.1 404 Not Found\r\nConnection: close\r\nDate: " + date + "\r\n\r\n";
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (IOException _) {
        // The client or the test has closed its socket.
      }
    }
  }

  private static BlobStore openEndpoints(String urls) {
    return BlobStore.open(
        "s3://history/prefix" + storeCount++, new S3Options(urls, "us-east-1", "access", "secret"));
  }

  private static String getUrl(String host, int port) {
    return "http://" + host + ":" + port;
  }

  private static S3Options createOptions(String secretKey) {
    return new S3Options(getUrl("127.0.0.1", proxy.getPort()), "us-east-1", "access", secretKey);
  }
}
