package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.disk.MemoryDisk.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedWalTest {
  private static final int SEGMENT_SIZE = 16384;

  private final WalFixture fixture = new WalFixture(1, SEGMENT_SIZE, 0);
  private GroupLog group;

  @BeforeEach
  void createGroup() throws IOException {
    fixture.open();
    assertThat(fixture.wal.isCurrent()).isFalse();
    fixture.wal.markCurrent();
    group = fixture.wal.createGroup(1);
    fixture.sync();
  }

  @Test
  void restoredBackupIsNotCurrent() throws IOException {
    MemoryDisk backup = fixture.disk.copy();
    fixture.appendEntries(group, 1, 10);
    fixture.sync();
    fixture.disk = backup;
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      fixture.open();
      fixture.sync();
      assertThat(fixture.wal.isCurrent()).isFalse();
    }
  }

  @Test
  void flippedBitDiscardsOnlyTheGroupThatOwnsTheRecord() throws IOException {
    fixture.appendEntries(group, 3, 1000);
    fixture.appendEntries(fixture.wal.createGroup(2), 3, 1000);
    fixture.sync();
    fixture.appendEntries(group, 1, 10);
    fixture.sync();
    GroupModel expected = fixture.readGroups().get(2L);
    fixture.disk.flipBit(fixture.listSegments().getFirst(), 8 * 1500);
    fixture.open();
    assertThat(fixture.wal.isCurrent()).isFalse();
    assertThat(fixture.readGroups()).isEqualTo(Map.of(2L, expected));
  }

  @Test
  void damageFoundByAReadHaltsAndRevokesTheWitness() throws IOException {
    fixture.appendEntries(group, 3, 1000);
    fixture.sync();
    fixture.disk.flipBit(fixture.listSegments().getFirst(), 8 * 1500);
    assertThatThrownBy(() -> fixture.readEntries(group))
        .isInstanceOf(SteppedEnvironment.HaltError.class)
        .rootCause()
        .hasMessageContaining("entry 2 of group 1 is damaged")
        .hasMessageEndingWith(fixture.listSegments().getFirst().toString());
    fixture.disk.flipBit(fixture.listSegments().getFirst(), 8 * 1500);
    fixture.open();
    assertThat(fixture.wal.isCurrent()).as("the proof once the damage is gone").isFalse();
  }

  @Test
  void keepsEntriesOfASegmentThatBecomesReadableAgain() throws IOException {
    failReads(fillThreeSegments().get(1));
    try {
      fixture.open();
      fixture.sync();
    } catch (IOException e) {
      // A refusal to start is correct too.
      assertThat(e).hasMessageContaining("Input/output error");
    }

    fixture.disk.setFaultInjector(MemoryDisk.FaultInjector.NONE);
    fixture.open();

    assertThat(fixture.readGroups()).as("groups after the read error has ended").containsKey(1L);
  }

  private List<Path> fillThreeSegments() {
    while (fixture.listSegments().size() < 3) {
      fixture.appendEntries(group, 1, 1000);
      fixture.sync();
    }
    return fixture.listSegments();
  }

  private void failReads(Path segment) {
    fixture.disk.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.READ && path.equals(segment)) {
            throw new IOException("Input/output error");
          }
        });
  }

  @Test
  void failedFsyncHaltsAndRevokesTheWitness() throws IOException {
    failOperation(Operation.SYNC);
    fixture.appendEntries(group, 1, 10);
    assertThatThrownBy(fixture::sync).isInstanceOf(SteppedEnvironment.HaltError.class);
    fixture.disk.setFaultInjector(MemoryDisk.FaultInjector.NONE);
    fixture.open();
    assertThat(fixture.wal.isCurrent()).isFalse();
  }

  @Test
  void failedWriteStallsAndResumesWithoutLoss() throws IOException {
    fixture.disk.setCapacityBytes(SEGMENT_SIZE * 3 / 2);
    fixture.appendEntries(group, 40, 1000);
    boolean[] synced = {false};
    fixture.wal.sync(() -> synced[0] = true);
    fixture.environment.runOneSecond();
    assertThat(synced[0]).isFalse();
    assertThat(fixture.wal.isFull()).isTrue();
    assertThat(fixture.wal.getStallNanos()).isEqualTo(TimeUnit.SECONDS.toNanos(1));
    assertThat(fixture.wal.getUnsyncedBytes()).isGreaterThan(40_000);

    fixture.disk.setCapacityBytes(Long.MAX_VALUE);
    fixture.environment.runOneSecond();
    assertThat(synced[0]).isTrue();
    assertThat(fixture.wal.isFull()).isFalse();
    assertSurvivesPowerLoss();
  }

  @Test
  void nearlyFullDiskRefusesWritesAndLeavesSpaceForCompaction() {
    // Two of these segments are the reserve.
    fixture.disk.setCapacityBytes(14 * SEGMENT_SIZE);
    while (!fixture.wal.isFull()) {
      fixture.appendEntries(group, 4, 1000);
      fixture.sync();
      fixture.environment.runOneSecond();
    }
    assertThat(fixture.wal.getSizeBytes()).isGreaterThan(6 * SEGMENT_SIZE);
    group.compact(group.getLastIndex(), new byte[0]);
    fixture.environment.runOneSecond();
    assertThat(fixture.wal.isFull()).isFalse();
  }

  @Test
  void diskWithoutFreeSpaceStartsAndFreesSegments() throws IOException {
    fixture.appendEntries(group, 200, 1000);
    fixture.sync();
    fixture.environment.runOneSecond();

    for (int start = 0; start < 3; start++) {
      fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
      assertSurvivesPowerLoss();
      fixture.environment.runOneSecond();
      assertThat(fixture.wal.getSpacePressure()).isEqualTo(SpacePressure.RESERVE_ONLY);
    }
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
    fixture.wal.getGroup(1).compact(200, new byte[0]);
    fixture.environment.runOneSecond();

    assertThat(fixture.wal.isFull()).isFalse();
    assertSurvivesPowerLoss();
  }

  /** A leader may send a burst before the first background task has run. */
  @Test
  void knowsFromTheStartThatItIsOutOfSpace() throws IOException {
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + SEGMENT_SIZE / 2);

    fixture.open();

    assertThat(fixture.wal.getSpacePressure()).isEqualTo(SpacePressure.RESERVE_ONLY);
  }

  @Test
  void isFullAboveTheMaximumSize() throws IOException {
    fixture.config = new WalConfig(WalFixture.DIRECTORY, 1 << 20, 100_000, 0);
    fixture.open();
    group = fixture.wal.getGroup(1);
    fixture.appendEntries(group, 100, 1000);
    assertThat(fixture.wal.isFull()).isTrue();
    assertThat(fixture.wal.describeSpaceLimit())
        .matches(".* has 1\\d{5} bytes; .*wal.max-size is 100000");
    group.compact(50, new byte[0]);
    fixture.sync();
    fixture.environment.runOneSecond();
    assertThat(fixture.wal.isFull()).isFalse();
  }

  @Test
  void slowGroupDoesNotPinSegments() throws IOException {
    GroupLog busyGroup = fixture.wal.createGroup(2);
    for (int round = 0; round < 200; round++) {
      fixture.appendEntries(group, 1, 20);
      fixture.appendEntries(busyGroup, 20, 1000);
      busyGroup.compact(busyGroup.getLastIndex(), new byte[10]);
      fixture.sync();
      fixture.environment.runOneSecond();
      assertThat(fixture.wal.getSizeBytes()).isLessThan(8 * SEGMENT_SIZE);
    }
    assertThat(fixture.readEntries(group)).hasSize(200);
    assertSurvivesPowerLoss();
  }

  @Test
  void idleWalFreesSegmentsAndReusesTheirFiles() {
    fixture.appendEntries(group, 200, 1000);
    fixture.sync();
    assertThat(fixture.listSegments()).hasSizeGreaterThan(10);
    group.compact(200, new byte[0]);
    fixture.environment.runOneSecond();
    assertThat(fixture.listSegments()).hasSize(1);

    failOperation(Operation.CREATE);
    fixture.appendEntries(group, 150, 1000);
    fixture.sync();

    group.compact(group.getLastIndex(), new byte[0]);
    for (int second = 0; second < 7; second++) {
      fixture.environment.runOneSecond();
    }
    assertThat(fixture.disk.listAllFiles())
        .as("the active segment, two spare files, the reserve and the id")
        .hasSize(5);
  }

  @Test
  void compactingToTheExpiredIndexKeepsTheRetainedBytes() {
    fixture.appendEntries(group, 100, 1000 - RecordFormat.INDEXED_HEADER_SIZE);
    assertThat(group.getSizeBytes()).isEqualTo(100_000);
    assertThat(group.getLastExpiredIndex(0)).isEqualTo(100);
    assertThat(group.getLastExpiredIndex(30_500)).isEqualTo(70);
    assertThat(group.getLastExpiredIndex(1_000_000)).isEqualTo(0);
  }

  @Test
  void cacheHoldsUnsyncedAndRecentEntriesOnly() throws IOException {
    fixture.config = new WalConfig(WalFixture.DIRECTORY, SEGMENT_SIZE, 1 << 30, 10_000);
    fixture.open();
    group = fixture.wal.getGroup(1);
    fixture.appendEntries(group, 100, 1000);
    assertThat(group.getCachedPayload(1)).isNotNull();
    fixture.sync();
    assertThat(group.getCachedPayload(90)).isNull();
    assertThat(group.getCachedPayload(95)).isNotNull();
  }

  @Test
  void rejectsGapsAndOversizedEntries() {
    assertThatThrownBy(() -> group.append(2, 1, GroupLog.DATA_TYPE, new byte[0]))
        .hasMessage("index=2 of group 1 is outside 1..0");
    assertThatThrownBy(() -> fixture.appendEntries(group, 1, GroupLog.MAX_PAYLOAD_BYTES + 1))
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void localDiskStoresEntriesLargerThanASegment(@TempDir Path directory) throws IOException {
    var config = new WalConfig(directory.resolve("wal"), 1 << 20, 1 << 30, 0);
    SteppedEnvironment environment = fixture.environment;
    var disk = new LocalDisk();
    UUID clusterId = UUID.randomUUID();
    fixture.wal =
        SharedWal.open(
            config,
            new DiskScheduler(environment, disk),
            Witness.openDefault(config.directory()).withOwner(clusterId, 1, 0),
            environment,
            environment,
            1);
    fixture.wal.markCurrent();
    group = fixture.wal.createGroup(1);
    fixture.appendEntries(group, 2, 16 << 20);
    fixture.appendEntries(group, 2000, 700);
    Map<Long, GroupModel> expected = fixture.readGroups();
    fixture.wal.close(() -> {});
    environment.runUntilIdle();

    Witness witness = Witness.openDefault(config.directory()).withOwner(clusterId, 1, 0);
    fixture.wal =
        SharedWal.open(
            config, new DiskScheduler(environment, disk), witness, environment, environment, 2);
    assertThat(fixture.wal.isCurrent()).isEqualTo(Files.isDirectory(Path.of("/dev/shm")));
    assertThat(fixture.readGroups()).isEqualTo(expected);
    fixture.wal.close(() -> {});
    environment.runUntilIdle();
    Witness.deleteDefault(clusterId, 1);
  }

  private void failOperation(Operation failedOperation) {
    fixture.disk.setFaultInjector(
        (operation, path) -> {
          if (operation == failedOperation) {
            throw new IOException("injected failure of " + operation);
          }
        });
  }

  private void assertSurvivesPowerLoss() throws IOException {
    Map<Long, GroupModel> expected = fixture.readGroups();
    fixture.disk.losePower(fixture.random, 0);
    fixture.open();
    assertThat(fixture.wal.isCurrent()).isTrue();
    assertThat(fixture.readGroups()).isEqualTo(expected);
  }
}
