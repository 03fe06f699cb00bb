package io.lodestar.cli.history;

import io.lodestar.history.blob.S3Options;
import java.net.URI;
import java.util.Map;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.nio2blob.TransientNio2BlobStore;

/** An S3 service in memory, on the loopback interface, with the empty bucket {@link #BUCKET}. */
public final class TestS3Server implements AutoCloseable {
  public static final String BUCKET = "history";

  private final S3Proxy proxy;

  public TestS3Server() {
    var store = new TransientNio2BlobStore();
    store.createContainer(BUCKET);
    proxy =
        S3Proxy.builder()
            .blobStore(store)
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(AuthenticationType.AWS_V2_OR_V4, "access", "secret")
            .build();
    try {
      proxy.start();
    } catch (Exception e) {
      throw new IllegalStateException("cannot start the S3 server", e);
    }
  }

  public S3Options getOptions() {
    return new S3Options("http://127.0.0.1:" + proxy.getPort(), "us-east-1", "access", "secret");
  }

  /** Returns the settings of a node that keeps its history at {@code location}. */
  public Map<String, String> getSettings(String location) {
    return createSettings(location, getOptions());
  }

  static Map<String, String> createSettings(String location, S3Options options) {
    return Map.of(
        "blob.location", location,
        "blob.s3.endpoint", options.endpoint(),
        "blob.s3.region", options.region(),
        "blob.s3.access-key", options.accessKey(),
        "blob.s3.secret-key", options.secretKey());
  }

  @Override
  public void close() {
    try {
      proxy.stop();
    } catch (Exception e) {
      throw new IllegalStateException("cannot stop the S3 server", e);
    }
  }
}
