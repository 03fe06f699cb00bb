package io.lodestar.history.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StoreIdentityTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final UUID STORE_ID = new UUID(2, 2);
  private static final String REFUSAL = "is not the blob store of this cluster";

  private final MemoryFileIO io = new MemoryFileIO();
  private final StoreIdentity identity = new StoreIdentity(io.openStore(), CLUSTER_ID);
  private final BlobStore blobs = io.openStore().requireIdentity(CLUSTER_ID);

  @Test
  void onlyConfirmedClaimOfTheClusterOpensTheStore() {
    assertThatThrownBy(() -> identity.confirmClaim(STORE_ID)).hasMessageContaining(REFUSAL);
    identity.writeClaim(STORE_ID);
    assertStoreIsDown(blobs);
    identity.confirmClaim(STORE_ID);
    assertThat(blobs.exists("tables/a")).isFalse();
    assertStoreIsDown(io.openStore().requireIdentity(new UUID(3, 3)));
  }

  @Test
  void uploadFailsIfTheVolumeIsUnmountedMeanwhile() throws IOException {
    identity.writeClaim(STORE_ID);
    identity.confirmClaim(STORE_ID);
    OutputStream upload = blobs.create("tables/b");
    upload.write(1);
    Map<String, byte[]> volume = Map.copyOf(io.getObjects());
    io.getObjects().clear();

    assertThatThrownBy(upload::close).hasMessageContaining(REFUSAL);
    assertStoreIsDown(blobs);
    io.getObjects().putAll(volume);
    assertThat(blobs.exists("tables/a")).isFalse();
  }

  private static void assertStoreIsDown(BlobStore store) {
    assertThatThrownBy(() -> store.exists("tables/a")).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> store.read("tables/a")).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> store.list("tables")).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> store.write("tables/a", new byte[1])).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> store.delete(List.of("tables/a"))).hasMessageContaining(REFUSAL);
    assertThatThrownBy(() -> store.deleteDirectory("tables")).hasMessageContaining(REFUSAL);
  }
}
