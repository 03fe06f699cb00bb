package io.lodestar.server.bucket.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlayTest {
  private record Change(byte key, boolean isDelete, byte value) {}

  private final Overlay overlay = new Overlay();
  private final TreeMap<Long, Change> model = new TreeMap<>();

  /** Few hashes make keys collide, and rare removals make the ring grow and shrink. */
  @ParameterizedTest
  @ValueSource(ints = {5, 100, 3000})
  void findsTheNewestUnappliedChange(int stepsPerRemoval) {
    var random = new SplittableRandom(stepsPerRemoval);
    long endOffset = 1L << 33;
    for (int step = 0; step < 20_000; step++) {
      if (random.nextInt(stepsPerRemoval) == 0) {
        long appliedOffset =
            endOffset - (random.nextBoolean() ? 0 : random.nextInt(model.size() + 1));
        overlay.removeApplied(appliedOffset);
        model.headMap(appliedOffset).clear();
      } else if (random.nextInt(20) == 0) {
        endOffset -= random.nextInt(Math.min(model.size(), 5) + 1);
        overlay.rollBack(endOffset);
        model.tailMap(endOffset).clear();
      } else {
        addChange(
            endOffset++,
            new Change((byte) random.nextInt(100), random.nextInt(5) == 0, (byte) step));
      }
      checkKey((byte) random.nextInt(100));
    }
  }

  private void addChange(long offset, Change change) {
    var encoded = new ByteWriter();
    encoded.writeZeros(3);
    encoded.writeSizedBytes(new byte[] {change.key()});
    encoded.writeSizedBytes(new byte[] {change.value()});
    overlay.add(hashKey(change.key()), offset, change.isDelete(), encoded.getArray(), 3);
    model.put(offset, change);
  }

  private void checkKey(byte key) {
    Map.Entry<Long, Change> expected =
        model.reversed().entrySet().stream()
            .filter(entry -> entry.getValue().key() == key)
            .findFirst()
            .orElse(null);
    var row = new RowImage();

    assertThat(overlay.find(hashKey(key), new byte[] {key}, 0, 1, row)).isEqualTo(expected != null);
    if (expected != null) {
      assertThat(row.version)
          .isEqualTo(expected.getValue().isDelete() ? RowImage.ABSENT : expected.getKey());
      assertThat(row.array[row.valueOffset]).isEqualTo(expected.getValue().value());
    }
  }

  private static long hashKey(byte key) {
    return key % 37 * 0x9e37_79b9_7f4a_7c15L;
  }
}
