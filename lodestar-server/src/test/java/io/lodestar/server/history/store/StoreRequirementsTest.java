package io.lodestar.server.history.store;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.metadata.ObjectNames;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreRequirementsTest {
  private static final UUID TABLE_UUID = new UUID(1, 1);
  private static final String HEAD_NAME = "metadata/newest.head";

  private BlobStore blobs;
  private final StoreRequirements requirements =
      new StoreRequirements(
          List.of(),
          List.of(new StoreRequirements.PublishedCommit("orders", TABLE_UUID, 5, HEAD_NAME)));

  @BeforeEach
  void openStore(@TempDir Path directory) {
    blobs = BlobStore.openDirectory(directory);
  }

  @Test
  void storeWithoutNewestCommitIsOutdated() {
    writeEmptyObject(ObjectNames.getMarkerName(4));

    assertThatThrownBy(() -> requirements.checkNotOutdated(blobs))
        .hasMessageContaining("lacks commit 5 of table 'orders'");
  }

  @Test
  void newestMarkerMayBeUnwritten() {
    writeEmptyObject(ObjectNames.getMarkerName(4));
    writeEmptyObject(HEAD_NAME);

    assertThatCode(() -> requirements.checkNotOutdated(blobs)).doesNotThrowAnyException();
  }

  @Test
  void damagedCommitDoesNotMakeStoreOutdated() {
    writeEmptyObject(ObjectNames.getMarkerName(5));

    assertThatCode(() -> requirements.checkNotOutdated(blobs)).doesNotThrowAnyException();
  }

  private void writeEmptyObject(String name) {
    blobs.write("tables/" + TABLE_UUID + "/" + name, new byte[0]);
  }
}
