package io.lodestar.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.controller.MetadataCodec;
import io.lodestar.server.controller.MetadataHistory;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class NodeStoreTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final NodeStore.Identity IDENTITY =
      new NodeStore.Identity(new UUID(0, 1), 1, new Address("node1", 7400), 2);

  private final MemoryDisk disk = new MemoryDisk();
  private final List<ClusterMetadata> versions = MetadataHistory.generateVersions(1, 600);

  @Test
  void keepsEveryStoredVersionThroughPowerLoss() throws IOException {
    var random = new SplittableRandom(1);
    var store = new NodeStore(disk, DIRECTORY);
    assertThat(store.readIdentity()).isNull();
    store.writeMetadata(versions.getFirst());
    for (int index = 1; index < versions.size(); index++) {
      ClusterMetadata version = versions.get(index);
      store.appendMetadata(version, MetadataCodec.encode(version, version.version() - 1));
      if (random.nextInt(100) == 0 || index == versions.size() - 1) {
        disk.losePower(random);
        store = new NodeStore(disk, DIRECTORY);
        assertThat(store.readMetadata()).isEqualTo(version);
      }
    }
  }

  @Test
  void identityThatWasReadSurvivesPowerLoss() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      var killedDisk = new MemoryDisk();
      var store = new NodeStore(killedDisk, DIRECTORY);
      store.readIdentity();
      store.writeIdentity(IDENTITY);
      Path identityFile = DIRECTORY.resolve("identity");
      Path temporaryFile = DIRECTORY.resolve("identity.tmp");
      killedDisk.renameFile(identityFile, temporaryFile);
      killedDisk.syncDirectory(DIRECTORY);
      // The process is killed between this rename and its sync.
      killedDisk.renameFile(temporaryFile, identityFile);
      assertThat(new NodeStore(killedDisk, DIRECTORY).readIdentity()).isEqualTo(IDENTITY);

      killedDisk.losePower(new SplittableRandom(seed));

      assertThat(new NodeStore(killedDisk, DIRECTORY).readIdentity()).isEqualTo(IDENTITY);
    }
  }

  @Test
  void ignoresTornTailAndWritesPastIt() throws IOException {
    var store = new NodeStore(disk, DIRECTORY);
    store.readIdentity();
    store.writeMetadata(versions.get(0));
    store.appendMetadata(versions.get(1), MetadataCodec.encode(versions.get(1), 1));
    try (DiskFile file = disk.openFile(DIRECTORY.resolve("metadata"))) {
      file.truncate(file.getSize() - 3);
    }

    var restarted = new NodeStore(disk, DIRECTORY);
    assertThat(restarted.readMetadata()).isEqualTo(versions.get(0));
    restarted.appendMetadata(versions.get(2), MetadataCodec.encode(versions.get(2), 1));
    assertThat(new NodeStore(disk, DIRECTORY).readMetadata()).isEqualTo(versions.get(2));
  }

  @Test
  void refusesReplicasWithoutIdentity() throws IOException {
    var store = new NodeStore(disk, DIRECTORY);
    store.readIdentity();
    store.writeIdentity(IDENTITY);
    disk.createDirectories(DIRECTORY.resolve(Node.CONTROLLER_DIRECTORY));
    assertThat(store.readIdentity()).isEqualTo(IDENTITY);

    disk.deleteFile(DIRECTORY.resolve("identity"));
    assertThatThrownBy(store::readIdentity).hasMessageContaining("missing or damaged");
  }
}
