package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random histories, with crashes and corruption, against {@link GroupModel}. */
class WalModelTest {
  private static final int GROUP_COUNT = 5;
  private static final long COMPRESSION_SEED = 1_000_000;

  /** Seeds from this one on also start erasures, and compress. */
  private static final long ERASURE_SEED = 2_000_000;

  /** Stops the process in the middle of a blocking task. */
  private static final class CrashError extends Error {
    private static final long serialVersionUID = 1L;
  }

  private WalFixture fixture;
  private RandomGenerator random;

  /** The expected state after each change. */
  private final List<Map<Long, GroupModel>> states = new ArrayList<>(List.of(Map.of()));

  private int syncedStateIndex;
  private boolean startsErasures;

  static LongStream listSeeds() {
    // These seeds once lost all entries of a group without replay noticing.
    long seedCount = Long.getLong("seedCount", 150);
    return Streams.concat(
        LongStream.of(304, 433, 721),
        LongStream.range(0, seedCount),
        LongStream.range(COMPRESSION_SEED, COMPRESSION_SEED + seedCount),
        LongStream.range(ERASURE_SEED, ERASURE_SEED + seedCount / 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void crashKeepsAPrefixThatIncludesEverySyncedChange(long seed) throws IOException {
    start(seed);
    for (int round = 0; round < 12; round++) {
      try {
        injectCrash(200);
        runChanges(random.nextInt(300));
      } catch (CrashError expected) {
        // The checks below apply wherever the process stopped.
      }
      boolean keepsWitness = random.nextInt(4) > 0;
      if (!keepsWitness) {
        fixture.witnessDisk = new MemoryDisk();
      }
      reopenThroughCrashes();

      assertThat(fixture.wal.isCurrent()).isEqualTo(keepsWitness);
      Map<Long, GroupModel> recovered = fixture.readGroups();
      assertThat(states.subList(syncedStateIndex, states.size()).contains(recovered)).isTrue();
      continueFrom(recovered);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void damageIsDetectedAndNeverYieldsAStateThatDidNotExist(long seed) throws IOException {
    start(seed);
    for (int round = 0; round < 6; round++) {
      runChanges(random.nextInt(300));
      fixture.sync();
      for (int i = random.nextInt(3); i >= 0 && !fixture.listSegments().isEmpty(); i--) {
        damageSegment();
      }
      fixture.open();

      Map<Long, GroupModel> recovered = fixture.readGroups();
      if (fixture.wal.isCurrent()) {
        assertThat(recovered).isEqualTo(states.getLast());
      }
      recovered.forEach(
          (id, group) ->
              assertThat(states.stream().anyMatch(state -> group.equals(state.get(id)))).isTrue());
      continueFrom(recovered);

      // The repair is durable, and the old damage is not reported again.
      fixture.disk.losePower(random);
      fixture.open();
      assertThat(fixture.wal.isCurrent()).isTrue();
      assertThat(fixture.readGroups()).isEqualTo(recovered);
    }
  }

  private void start(long seed) throws IOException {
    fixture = new WalFixture(seed, 4096 << (seed % 3), seed % 2 == 0 ? 0 : 3000);
    if (seed >= COMPRESSION_SEED) {
      fixture.enableCompression();
    }
    startsErasures = seed >= ERASURE_SEED;
    random = fixture.random;
    fixture.open();
    continueFrom(Map.of());
  }

  private void continueFrom(Map<Long, GroupModel> state) {
    syncedStateIndex = states.size();
    states.add(state);
    fixture.wal.markCurrent();
    fixture.sync();
  }

  private void injectCrash(int meanOperationCount) {
    fixture.disk.setFaultInjector(
        (operation, path) -> {
          if (random.nextInt(meanOperationCount) == 0) {
            throw new CrashError();
          }
        });
  }

  private void reopenThroughCrashes() throws IOException {
    while (true) {
      if (random.nextBoolean()) {
        fixture.disk.losePower(random);
      }
      try {
        injectCrash(20 + 10 * fixture.listSegments().size());
        fixture.open();
        fixture.disk.setFaultInjector(MemoryDisk.FaultInjector.NONE);
        return;
      } catch (CrashError expected) {
        // A crash during recovery must be harmless too.
      }
    }
  }

  private void damageSegment() throws IOException {
    List<Path> segments = fixture.listSegments();
    Path path = segments.get(random.nextInt(segments.size()));
    try (DiskFile file = fixture.disk.openFile(path)) {
      long offset = random.nextLong(Math.max(1, file.getSize()));
      switch (random.nextInt(8)) {
        case 0 -> fixture.disk.deleteFile(path);
        case 1 -> file.truncate(offset);
        case 2 -> file.write(offset, fixture.newPayload(600), 0, random.nextInt(600));
        case 3 -> file.write(offset, new byte[600], 0, random.nextInt(600));
        default -> fixture.disk.flipBit(path, offset * 8 + random.nextInt(8));
      }
      file.sync();
    }
  }

  private void runChanges(int changeCount) {
    for (int i = 0; i < changeCount; i++) {
      // Group 0 changes rarely, so that its records pin old segments.
      long groupId = random.nextInt(30) == 0 ? 0 : random.nextLong(1, GROUP_COUNT);
      Map<Long, GroupModel> state = new TreeMap<>(states.getLast());
      state.compute(groupId, this::changeGroup);
      states.add(state);
      if (random.nextInt(5) == 0) {
        int stateIndex = states.size() - 1;
        fixture.wal.sync(() -> syncedStateIndex = stateIndex);
      }
      if (startsErasures && random.nextInt(60) == 0) {
        fixture.wal.startErasure().expedite();
      }
      startRead(groupId);
      fixture.environment.advanceTime(Duration.ofMillis(random.nextInt(50)));
      for (int taskCount = random.nextInt(6); taskCount > 0; taskCount--) {
        fixture.environment.runTask();
      }
    }
  }

  private GroupModel changeGroup(long groupId, GroupModel model) {
    if (model == null) {
      fixture.wal.createGroup(groupId);
      return GroupModel.EMPTY;
    }
    GroupLog group = fixture.wal.getGroup(groupId);
    byte[] bytes = fixture.newPayload(random.nextInt(random.nextInt(60) == 0 ? 9000 : 200));
    long anyIndex = random.nextLong(model.startIndex(), model.getLastIndex() + 1);
    long term = states.size();
    int choice = random.nextInt(100);
    if (choice < 1) {
      fixture.wal.dropGroup(groupId);
      return null;
    } else if (choice < 3) {
      long index = random.nextLong(2 * model.getLastIndex() + 5);
      group.reset(index, term, bytes);
      return model.reset(index, term, bytes);
    } else if (choice < 5) {
      group.truncateSuffix(anyIndex + 1);
      return model.truncate(anyIndex + 1);
    } else if (choice < 12) {
      group.compact(anyIndex, bytes);
      return model.compact(anyIndex, bytes);
    } else if (choice < 17) {
      group.setHardState(bytes);
      return model.withHardState(bytes);
    }
    long index = 1 + (choice < 20 ? anyIndex : model.getLastIndex());
    byte type = (byte) (random.nextInt(10) == 0 ? random.nextInt(256) : 0);
    group.append(index, term, type, bytes);
    return model.append(new WalEntry(index, term, type, bytes));
  }

  /** Checks a read that overlaps later changes, flushes and segment recycling. */
  private void startRead(long groupId) {
    GroupLog group = fixture.wal.getGroup(groupId);
    if (group == null || random.nextInt(4) > 0) {
      return;
    }
    long fromIndex = random.nextLong(group.getStartIndex(), group.getLastIndex() + 2);
    group.readEntries(
        fromIndex,
        fromIndex + random.nextInt(20),
        random.nextInt(2000),
        entries -> {
          GroupModel model = states.getLast().get(groupId);
          long index = fromIndex;
          for (WalEntry entry : entries) {
            assertThat(entry.index()).isEqualTo(index++);
            if (entry.index() > model.startIndex()) {
              assertThat(GroupModel.Entry.of(entry)).isEqualTo(model.getEntry(entry.index()));
            }
          }
        });
  }
}
