package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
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
