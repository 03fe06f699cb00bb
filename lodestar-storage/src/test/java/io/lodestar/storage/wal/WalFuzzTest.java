package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/**
 * Damages records and then repairs their checksums, which {@link WalModelTest} leaves wrong, so
 * that the damage reaches the record decoder. {@code -Dseeds=N} runs more seeds.
 */
class WalFuzzTest {
  private static final int CHECKSUM_OFFSET = 4;
  private static final int LENGTH_OFFSET = 8;

  @Test
  void invalidRecordIsRefusedByNameOrLeavesReadableGroups() throws IOException {
    int seedCount = Integer.getInteger("seeds", 3000);
    int refusalCount = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      var fixture = new WalFixture(seed, 4096, 0);
      writeRecords(fixture);
      damageRecord(fixture);
      try {
        fixture.open();
        fixture.readGroups();
      } catch (IOException e) {
        assertThat(e).as("seed %d", seed).hasMessageContaining("/data/wal");
        refusalCount++;
      } catch (RuntimeException | Error e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
    assertThat(refusalCount).isBetween(1, seedCount / 2);
  }

  private static void writeRecords(WalFixture fixture) throws IOException {
    fixture.open();
    fixture.wal.markCurrent();
    GroupLog slow = fixture.wal.createGroup(1);
    GroupLog busy = fixture.wal.createGroup(2);
    fixture.appendEntries(slow, 3, 10);
    for (int round = fixture.random.nextInt(1, 20); round > 0; round--) {
      fixture.appendEntries(busy, 4, 200);
      busy.setHardState(fixture.newPayload(9));
      busy.truncateSuffix(busy.getLastIndex());
      busy.compact(busy.getLastIndex() - 2, fixture.newPayload(9));
      fixture.wal.createGroup(3).reset(7, 1, fixture.newPayload(3));
      fixture.wal.dropGroup(3);
      fixture.sync();
    }
  }

  private static void damageRecord(WalFixture fixture) throws IOException {
    RandomGenerator random = fixture.random;
    List<Path> segments = fixture.listSegments();
    Path path = segments.get(random.nextInt(segments.size()));
    byte[] content = fixture.disk.readFile(path);
    long salt = SegmentHeader.decode(Arrays.copyOf(content, SegmentHeader.SIZE)).computeSalt();
    List<Integer> starts = new ArrayList<>();
    for (int start = SegmentHeader.SIZE;
        start + RecordFormat.HEADER_SIZE <= content.length
            && RecordFormat.hasValidTag(content, start, salt, start);
        start += RecordFormat.getLength(content, start)) {
      starts.add(start);
    }
    if (starts.isEmpty()) {
      return;
    }
    int start = starts.get(random.nextInt(starts.size()));
    int length = RecordFormat.getLength(content, start);
    if (random.nextInt(6) == 0) {
      length = random.nextInt(RecordFormat.HEADER_SIZE, Math.min(length, 50) + 1);
      Bytes.putInt(content, start + LENGTH_OFFSET, length);
    }
    do {
      int position =
          start
              + random.nextInt(
                  LENGTH_OFFSET + 4, Math.min(length, RecordFormat.LOG_START_HEADER_SIZE));
      content[position] = (byte) (random.nextBoolean() ? random.nextInt(12) : random.nextInt());
    } while (random.nextInt(3) == 0);
    var checksum = new CRC32C();
    checksum.update(content, start + LENGTH_OFFSET, length - LENGTH_OFFSET);
    Bytes.putInt(content, start + CHECKSUM_OFFSET, (int) checksum.getValue() ^ (int) (salt >>> 32));
    try (DiskFile file = fixture.disk.openFile(path)) {
      file.write(0, content, 0, content.length);
    }
  }
}
