package io.lodestar.history.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.history.blob.MemoryFileIO;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkerTrackerTest {
  private static final UUID TABLE = new UUID(1, 1);
  private static final Duration LIFETIME = Duration.ofSeconds(10);

  private final MemoryFileIO io = new MemoryFileIO();
  private final HistoryStore store = new HistoryStore(io.openStore(), 1 << 20);
  private final TableStore table = store.getTable(TABLE);
  private long nowNanos;
  private final MarkerTracker tracker = new MarkerTracker(store, () -> nowNanos, LIFETIME);

  @Test
  void followsConsecutiveMarkersWithoutListing() {
    assertThat(tracker.findMarker(TABLE)).isNull();
    io.setFaultInjector((operation, _) -> operation == MemoryFileIO.Operation.LIST);
    long sequence = 0;
    for (int count = 1; count < 40; count++) {
      writeMarkers(sequence + 1, sequence + count);
      sequence += count;
      assertThat(tracker.findMarker(TABLE).sequence()).isEqualTo(sequence);
    }
  }

  @Test
  void overlappingProbesFindTheLastMarkerWhateverTheyExpect() {
    TableStore remote = new HistoryStore(io.openRemoteStore(Runnable::run), 0).getTable(TABLE);
    long sequence = 0;
    for (int count : new int[] {0, 1, 2, 46, 47, 48, 95, 1000}) {
      writeMarkers(sequence + 1, sequence + count);
      for (int expectedCount : new int[] {0, 1, 46, 47, 200, 5000}) {
        assertThat(remote.probeLatestSequence(sequence, expectedCount)).isEqualTo(sequence + count);
      }
      sequence += count;
    }
  }

  @Test
  void searchAfterLongIdleTimeSendsFewProbes() {
    TableStore remote = new HistoryStore(io.openRemoteStore(Runnable::run), 0).getTable(TABLE);
    writeMarkers(1, 1);
    var requestCount = new AtomicInteger();
    io.setFaultInjector((_, _) -> requestCount.incrementAndGet() < 0);

    assertThat(remote.probeLatestSequence(1, 600)).isEqualTo(1);
    assertThat(requestCount).hasValue(11);
  }

  @Test
  void listsAgainBeforeItsSuccessorCanBeCollected() {
    writeMarkers(1, 1);
    assertThat(tracker.findMarker(TABLE).sequence()).isEqualTo(1);
    writeMarkers(50, 60);
    nowNanos += LIFETIME.toNanos() / 2;
    assertThat(tracker.findMarker(TABLE).sequence()).isEqualTo(60);
  }

  @Test
  void listsAgainIfTheKnownMarkerWasCollected() {
    writeMarkers(1, 1);
    assertThat(tracker.findMarker(TABLE).sequence()).isEqualTo(1);
    writeMarkers(50, 60);
    table.delete(List.of(ObjectNames.getMarkerName(1)));
    assertThat(tracker.findMarker(TABLE).sequence()).isEqualTo(60);
  }

  @ParameterizedTest
  @CsvSource({"3, 4", "600, 60"})
  void findsMarkersAboveLostOnes(int repairSecond, int maxDelaySeconds) {
    var longTracker = new MarkerTracker(store, () -> nowNanos, Duration.ofHours(1));
    writeMarkers(1, 3);

    for (int second = 0; second < repairSecond + maxDelaySeconds; second++) {
      if (second == repairSecond) {
        writeMarkers(6, 7);
      }
      longTracker.findMarker(TABLE);
      nowNanos += Duration.ofSeconds(1).toNanos();
    }

    assertThat(longTracker.findMarker(TABLE).sequence()).isEqualTo(7);
  }

  @Test
  void skipsSingleLostMarkerAtOnce() {
    writeMarkers(1, 1);
    assertThat(tracker.findMarker(TABLE).sequence()).isEqualTo(1);
    writeMarkers(3, 5);

    assertThat(tracker.findMarker(TABLE).sequence()).isEqualTo(5);
  }

  @Test
  void ignoresAnUnfinishedMarker() {
    writeMarkers(1, 2);
    store
        .getBlobStore()
        .write(table.getBlobName(ObjectNames.getMarkerName(3) + ".a.tmp"), new byte[0]);
    assertThat(table.findLatestSequence()).isEqualTo(2);
  }

  private void writeMarkers(long first, long last) {
    for (long sequence = first; sequence <= last; sequence++) {
      table.writeMarker(new Marker(sequence, "head", new long[] {sequence}));
    }
  }
}
