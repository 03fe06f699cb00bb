package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.FilesystemNio2BlobStore;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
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

  private static S3Options createOptions(String secretKey) {
    return new S3Options("http://127.0.0.1:" + proxy.getPort(), "us-east-1", "access", secretKey);
  }
}
