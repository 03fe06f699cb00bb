package io.lodestar.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.CompressedPayload;
import io.lodestar.core.bytes.MalformedDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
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
  void followerAdoptsTheLeadersCodecAndThenStoresItsBytes() throws IOException {
    var follower = new WalFixture(2, SEGMENT_SIZE, /* cacheSize= */ 0);
    follower.enableCompression();
    follower.open();
    follower.wal.markCurrent();
    GroupLog followerLog = follower.wal.createGroup(1);
    CompressedPayload sent = compressPayload();
    var wire = new ByteWriter();
    sent.codec().write(wire);
    var received =
        new CompressedPayload(
            EntryCodec.read(new ByteReader(wire.toByteArray())),
            sent.array(),
            sent.offset(),
            sent.length());
    byte[] payload = received.decode();
    assertThat(payload).isEqualTo(payloads.getLast());

    for (int index = 1; index <= 100; index++) {
      followerLog.append(index, 1, GroupLog.DATA_TYPE, payload, received);
    }

    assertThat(followerLog.copyLastCompressedPayload())
        .satisfies(
            stored -> {
              assertThat(stored.codec()).isEqualTo(sent.codec());
              assertThat(stored.array()).isEqualTo(sent.array());
            });
    follower.sync();
    follower.open();
    assertThat(follower.readEntries(follower.wal.getGroup(1)))
        .hasSize(100)
        .allSatisfy(entry -> assertThat(entry.payload()).isEqualTo(payload));
  }

  @Test
  void symbolsOfErasableGroupsCompressButReachNoPeer() {
    fixture.wal.setErasableGroups(groupId -> groupId == 1);
    fixture.wal.discardSymbols();
    GroupLog group = fixture.wal.getGroup(1);
    long startBytes = fixture.wal.getSizeBytes();

    for (int count = 0; count < ENTRY_COUNT; count++) {
      group.append(
          group.getLastIndex() + 1, 1, GroupLog.DATA_TYPE, fixture.newPayload(PAYLOAD_LENGTH));
      // The active segment keeps the earlier symbols.
      if (fixture.wal.getSizeBytes() - startBytes > 2 * SEGMENT_SIZE) {
        assertThat(group.copyLastCompressedPayload()).isNull();
      }
      fixture.sync();
    }

    assertThat(fixture.wal.getSizeBytes() - startBytes)
        .isLessThan(ENTRY_COUNT * PAYLOAD_LENGTH * 6 / 10);
  }

  @Test
  void damagedCompressedPayloadIsDecodedOrReportedAsMalformed() {
    CompressedPayload intact = compressPayload();
    int malformedCount = 0;
    for (int attempt = 0; attempt < 20_000; attempt++) {
      byte[] bytes = Arrays.copyOf(intact.array(), 1 + fixture.random.nextInt(intact.length()));
      bytes[fixture.random.nextInt(bytes.length)] = (byte) fixture.random.nextInt();
      try {
        byte[] unused = intact.codec().decode(bytes, 0, bytes.length);
      } catch (MalformedDataException e) {
        malformedCount++;
      }
    }

    assertThat(malformedCount).isPositive();
  }

  /** Appends payloads until one is compressed. */
  private CompressedPayload compressPayload() {
    GroupLog group = fixture.wal.getGroup(1);
    CompressedPayload compressed = null;
    while (compressed == null) {
      payloads.add(fixture.newPayload(PAYLOAD_LENGTH));
      group.append(group.getLastIndex() + 1, 1, GroupLog.DATA_TYPE, payloads.getLast());
      compressed = group.copyLastCompressedPayload();
    }
    return compressed;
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
