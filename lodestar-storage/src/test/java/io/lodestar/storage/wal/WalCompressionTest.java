package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WalCompressionTest {
  private static final int SEGMENT_SIZE = 64 << 10;
  private static final int ENTRY_COUNT = 2000;
  private static final int PAYLOAD_LENGTH = 1000;

  private final WalFixture fixture = new WalFixture(1, SEGMENT_SIZE, /* cacheSize= */ 0);
  private final List<byte[]> payloads = new ArrayList<>();

  WalCompressionTest() throws IOException {
    fixture.enableCompression();
    fixture.open();
    fixture.wal.markCurrent();
    GroupLog group = fixture.wal.createGroup(1);
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      payloads.add(fixture.newPayload(PAYLOAD_LENGTH));
      group.append(index, 1, GroupLog.DATA_TYPE, payloads.getLast());
      fixture.sync();
    }
  }

  @Test
  void storesFewerBytesButLimitsReadsByTheirDecodedLength() throws IOException {
    fixture.open();
    GroupLog group = fixture.wal.getGroup(1);

    assertThat(fixture.wal.getSizeBytes()).isLessThan(ENTRY_COUNT * PAYLOAD_LENGTH * 6 / 10);
    assertThat(group.countReadBytes(ENTRY_COUNT - 9, ENTRY_COUNT, Integer.MAX_VALUE))
        .isEqualTo(10 * (RecordFormat.INDEXED_HEADER_SIZE + PAYLOAD_LENGTH));
    assertThat(fixture.readEntries(group))
        .extracting(WalEntry::payload)
        .containsExactlyElementsOf(payloads);
  }

  @Test
  void damagedSymbolsCountAsLostData() throws IOException {
    long symbolOffset = SegmentHeader.SIZE + RecordFormat.HEADER_SIZE;
    fixture.disk.flipBit(fixture.listSegments().get(5), 8 * symbolOffset);

    fixture.open();

    assertThat(fixture.wal.hasLostData()).isTrue();
    assertThat(fixture.wal.getGroup(1)).isNull();
  }
}
