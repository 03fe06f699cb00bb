package io.lodestar.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final Path OWNER_FILE = Path.of("/shm/owner-" + CLUSTER_ID + "-1-0");
  private static final long GROUP_ID = 1;

  /** The earlier layouts of the witness. */
  enum Release {
    WITHOUT_OWNER,
    WITHOUT_WAL_ID,
    WITH_PATH_IN_WAL_ID
  }

  private final WalFixture fixture = new WalFixture(1, 64 << 10, 1 << 20);

  @BeforeEach
  void runOriginal() throws IOException {
    runAtPath("data");
  }

  @Test
  void movedWalIsProven() throws IOException {
    openAtPath("moved");

    assertThat(fixture.wal.isCurrent()).isTrue();
  }

  @Test
  void walIsStillProvenAfterCrashBeforeItsFirstSync() throws IOException {
    openAtPath("data");
    openAtPath("data");

    assertThat(fixture.wal.isCurrent()).isTrue();
  }

  @Test
  void nodeOfAnotherClusterAtTheSamePathChangesNoProof() throws IOException {
    var other = new WalFixture(2, 64 << 10, 1 << 20);
    other.witnessDisk = fixture.witnessDisk;
    for (int start = 0; start < 2; start++) {
      other.open(createWitness("data").withOwner(new UUID(2, 2), 1, 0));
      assertThat(other.wal.hasLostData()).isFalse();
      other.wal.markCurrent();
      other.sync();
      openAtPath("data");
      assertThat(fixture.wal.isCurrent()).isTrue();
    }
  }

  @Test
  void dataLossIsStillKnownAfterCrashDuringStartup() throws IOException {
    fixture.disk = new MemoryDisk();
    openAtPath("data");
    openAtPath("data");

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "false, data, data",
    "false, data, copy",
    "false, moved, data",
    "false, moved, moved",
    "false, moved, third",
    "true, data, data",
    "true, moved, data",
    "true, moved, third"
  })
  void backupHasLostDataAtAnyPath(boolean rebootsFirst, String laterPath, String restoredPath)
      throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    if (rebootsFirst) {
      fixture.witnessDisk = new MemoryDisk();
    }
    runAtPath(laterPath);
    MemoryDisk newest = fixture.disk;

    fixture.disk = backup;
    openAtPath(restoredPath);
    assertThat(fixture.wal.hasLostData()).as("the backup has lost data").isTrue();

    fixture.disk = newest;
    openAtPath(laterPath);
    assertThat(fixture.wal.hasLostData()).as("the newest disk has lost data").isFalse();
  }

  @Test
  void backupFromTheSameStartHasLostData() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    appendEntry();
    fixture.disk = backup;

    openAtPath("copy");

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @Test
  void copyThatHasPassedTheWitnessedPositionOnAnotherMachineHasLostData() throws IOException {
    MemoryDisk copy = fixture.disk.copy();
    runAtPath("data");
    fixture.disk = copy;
    runOnAnotherMachine();

    openAtPath("data");

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @Test
  void walIsOnlyUnprovenAfterItHasRunOnAnotherMachine() throws IOException {
    runOnAnotherMachine();

    openAtPath("data");

    assertOnlyUnproven();
    assertThat(fixture.wal.getOutdatedGroupIds()).isEmpty();
  }

  @Test
  void originalIsOnlyUnprovenAfterStartsOnEmptyDisk() throws IOException {
    MemoryDisk original = fixture.disk;
    fixture.disk = new MemoryDisk();
    for (int start = 0; start < 3; start++) {
      openAtPath("data");
      fixture.wal.markCurrent();
      fixture.sync();
    }

    fixture.disk = original;
    openAtPath("data");

    assertOnlyUnproven();
    assertThat(fixture.wal.getOutdatedGroupIds()).isEmpty();
  }

  @Test
  void backupHasLostDataAfterStartsOnEmptyDisks() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    appendEntry();
    for (int start = 0; start < 2; start++) {
      fixture.disk = new MemoryDisk();
      runAtPath("data");
    }

    fixture.disk = backup;
    for (int start = 0; start < 2; start++) {
      openAtPath("data");
      assertThat(fixture.wal.hasLostData()).isTrue();
    }
  }

  @Test
  void originalLosesOnlyTheGroupsInWhichItsBackupTookPart() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    appendEntry();
    MemoryDisk original = fixture.disk;
    fixture.disk = backup;
    openAtPath("data");
    fixture.wal.createGroup(2).recordParticipation();
    fixture.wal.markCurrent();
    fixture.sync();

    fixture.disk = original;
    for (int start = 0; start < 2; start++) {
      openAtPath("data");
      assertOnlyUnproven();
      assertThat(fixture.wal.getOutdatedGroupIds()).containsExactly(2L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"WITHOUT_OWNER", "WITHOUT_WAL_ID", "WITH_PATH_IN_WAL_ID"})
  void upgradedWalIsUnprovenOnlyOnce(Release release) throws IOException {
    convertWitness(release);
    convertWalId(release, fixture.disk);

    openAtPath("data");
    assertOnlyUnproven();
    assertThat(fixture.wal.getOutdatedGroupIds()).isEmpty();

    runAtPath("data");
    openAtPath("data");
    assertThat(fixture.wal.isCurrent()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"WITHOUT_OWNER", "WITHOUT_WAL_ID", "WITH_PATH_IN_WAL_ID"})
  void witnessOfEarlierReleaseExposesBackupAtTheUpgrade(Release release) throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    appendEntry();
    convertWitness(release);
    convertWalId(release, backup);
    fixture.disk = backup;

    openAtPath("data");

    assertThat(fixture.wal.hasLostData()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, moved, third", "true, data, third", "true, moved, data", "false, data, data"})
  void backupFromBeforeTheUpgradeLosesItsGroups(
      boolean rebootsFirst, String upgradedPath, String restoredPath) throws IOException {
    convertWitness(Release.WITHOUT_WAL_ID);
    convertWalId(Release.WITHOUT_WAL_ID, fixture.disk);
    MemoryDisk backup = fixture.disk.copy();
    if (rebootsFirst) {
      fixture.witnessDisk = new MemoryDisk();
    }
    runAtPath(upgradedPath);
    MemoryDisk upgraded = fixture.disk;

    fixture.disk = backup;
    openAtPath(restoredPath);
    assertThat(fixture.wal.getOutdatedGroupIds()).containsExactly(GROUP_ID);

    fixture.disk = upgraded;
    openAtPath(upgradedPath);
    assertThat(fixture.wal.isCurrent()).as("the upgraded WAL is proven").isTrue();
  }

  private void assertOnlyUnproven() {
    assertThat(fixture.wal.isCurrent()).as("the proof").isFalse();
    assertThat(fixture.wal.hasLostData()).as("the loss").isFalse();
  }

  /** Leaves the witness as {@code release} would have written it at the path {@code data}. */
  private void convertWitness(Release release) throws IOException {
    Path stateFile = Path.of("%s-%016x".formatted(OWNER_FILE, readWalId(fixture.disk)));
    byte[] state = fixture.witnessDisk.readFile(stateFile);
    fixture.witnessDisk = new MemoryDisk();
    fixture.witnessDisk.createDirectories(Path.of("/shm"));
    fixture.witnessDisk.writeFileAtomically(
        Path.of(
            switch (release) {
              case WITHOUT_OWNER -> "/shm/data";
              case WITHOUT_WAL_ID -> "/shm/data-" + CLUSTER_ID + "-1";
              case WITH_PATH_IN_WAL_ID -> stateFile + "0123abcd";
            }),
        state);
    if (release == Release.WITH_PATH_IN_WAL_ID) {
      fixture.witnessDisk.writeFileAtomically(
          OWNER_FILE, ("data-" + CLUSTER_ID + "-1").getBytes(UTF_8));
    }
  }

  private static void convertWalId(Release release, MemoryDisk disk) throws IOException {
    String digits = "%016x".formatted(readWalId(disk));
    Path file = WalFixture.DIRECTORY.resolve(digits + ".id");
    if (release == Release.WITH_PATH_IN_WAL_ID) {
      disk.renameFile(file, file.resolveSibling(digits + "0123abcd.id"));
    } else {
      disk.deleteFile(file);
    }
  }

  private static long readWalId(MemoryDisk disk) throws IOException {
    return new WalId(disk, WalFixture.DIRECTORY).readId();
  }

  private void runOnAnotherMachine() throws IOException {
    MemoryDisk witnessDisk = fixture.witnessDisk;
    fixture.witnessDisk = new MemoryDisk();
    runAtPath("data");
    appendEntry();
    fixture.witnessDisk = witnessDisk;
  }

  private void runAtPath(String path) throws IOException {
    openAtPath(path);
    fixture.wal.markCurrent();
    appendEntry();
  }

  private void appendEntry() {
    List<GroupLog> groups = fixture.wal.listGroups();
    GroupLog group = groups.isEmpty() ? fixture.wal.createGroup(GROUP_ID) : groups.getFirst();
    group.recordParticipation();
    fixture.appendEntries(group, 1, 10);
    fixture.sync();
  }

  private void openAtPath(String path) throws IOException {
    fixture.open(createWitness(path).withOwner(CLUSTER_ID, 1, 0));
  }

  private Witness createWitness(String path) {
    return new Witness(fixture.witnessDisk, Path.of("/shm", path));
  }
}
