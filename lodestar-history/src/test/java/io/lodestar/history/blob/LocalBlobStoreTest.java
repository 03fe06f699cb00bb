package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalBlobStoreTest extends BlobStoreContract {
  @TempDir Path directory;

  @Override
  BlobStore openStore() {
    return BlobStore.open(directory.resolve("blob").toString(), S3Options.DEFAULT);
  }

  @Test
  void clientReadsThePath() throws IOException {
    verifySignedLocation();
  }

  @Test
  void missingRootIsAnOutage() throws IOException {
    Files.move(directory.resolve("blob"), directory.resolve("moved"));
    assertThatThrownBy(() -> store.exists("a")).hasStackTraceContaining("is missing");
    assertThatThrownBy(() -> store.list("a")).hasStackTraceContaining("is missing");
    assertThatThrownBy(() -> store.write("a/b", new byte[1])).hasStackTraceContaining("is missing");
  }

  @Test
  void unknownSchemeIsRefused() {
    assertThatThrownBy(() -> BlobStore.open("gs://bucket", S3Options.DEFAULT))
        .hasMessageContaining("expected s3://BUCKET/PREFIX or a directory");
  }
}
