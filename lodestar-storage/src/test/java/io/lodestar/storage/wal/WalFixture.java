package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A WAL on an in-memory disk, which tests crash and reopen. */
final class WalFixture {
  static final Path DIRECTORY = Path.of("/data/wal");

  final RandomGenerator random;
  WalConfig config;
  MemoryDisk disk = new MemoryDisk();
  MemoryDisk witnessDisk = new MemoryDisk();
  SteppedEnvironment environment;
  Wal wal;
  private boolean hasRepetitivePayloads;

  WalFixture(long seed, int segmentSize, long cacheSize) {
    random = new SplittableRandom(seed);
    config = new WalConfig(DIRECTORY, segmentSize, 1L << 30, cacheSize);
  }

  /** Also makes later payloads compressible. */
  void enableCompression() {
    hasRepetitivePayloads = true;
    config =
        new WalConfig(
            DIRECTORY,
            config.segmentSize(),
            config.maxSize(),
            config.cacheMemory(),
            /* isCompressed= */ true);
  }

  /** Opens the WAL, abandoning the previous instance and its tasks as a process crash does. */
  void open() throws IOException {
    open(newWitness());
  }

  Witness newWitness() {
    return new Witness(witnessDisk, Path.of("/shm/witness"));
  }

  void open(Witness witness) throws IOException {
    environment = new SteppedEnvironment(random);
    wal =
        SharedWal.open(
            config,
            new DiskScheduler(environment, disk),
            witness,
            environment,
            environment,
            random.nextLong());
  }

  void sync() {
    boolean[] synced = {false};
    wal.sync(() -> synced[0] = true);
    environment.runUntilIdle();
    assertThat(synced[0]).as("sync completed").isTrue();
  }

  byte[] newPayload(int length) {
    byte[] payload = new byte[length];
    random.nextBytes(payload);
    if (hasRepetitivePayloads && random.nextInt(10) > 0) {
      for (int i = 0; i < length; i++) {
        payload[i] = i % 41 < 38 ? (byte) (i % 7 * 40) : payload[i];
      }
    }
    return payload;
  }

  void appendEntries(GroupLog group, int entryCount, int payloadLength) {
    for (int i = 0; i < entryCount; i++) {
      group.append(group.getLastIndex() + 1, 1, GroupLog.DATA_TYPE, newPayload(payloadLength));
    }
  }

  List<WalEntry> readEntries(GroupLog group) {
    List<WalEntry> entries = new ArrayList<>();
    group.readEntries(group.getStartIndex() + 1, Long.MAX_VALUE, 1 << 30, entries::addAll);
    environment.runUntilIdle();
    return entries;
  }

  Map<Long, GroupModel> readGroups() {
    Map<Long, GroupModel> groups = new TreeMap<>();
    for (GroupLog group : wal.listGroups()) {
      groups.put(group.getGroupId(), GroupModel.of(group, readEntries(group)));
    }
    return groups;
  }

  List<Path> listSegments() {
    return disk.listAllFiles().stream().filter(path -> path.toString().endsWith(".wal")).toList();
  }
}
