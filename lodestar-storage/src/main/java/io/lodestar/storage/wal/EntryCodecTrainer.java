package io.lodestar.storage.wal;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.runs.SymbolTrainer;
import java.util.Arrays;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Samples a WAL's entries, and trains the codec of its later segments. Used on the loop. */
final class EntryCodecTrainer {
  /** Training on half of this takes about 20 ms of CPU time. */
  private static final int MAX_SAMPLE_LENGTH = 256 << 10;

  /** A sample takes at most this much of one entry, and skips entries, to cover many tables. */
  private static final int MAX_PART_LENGTH = 2 << 10;

  private static final int SAMPLING_INTERVAL = 4;
  private static final int SEGMENTS_PER_TRAINING = 16;

  private final Executor executor;
  private final int sampleLength;
  private @Nullable ByteWriter sample = new ByteWriter(0);
  private int entryCount;
  private int segmentCount;
  private volatile @Nullable EntryCodec codec;

  EntryCodecTrainer(Executor executor, int segmentSize) {
    this.executor = executor;
    // The symbols take no more space than half of the sample, and each segment stores them.
    sampleLength = Math.min(MAX_SAMPLE_LENGTH, segmentSize / 8);
  }

  void offerPayload(byte[] payload) {
    ByteWriter current = sample;
    if (current == null || ++entryCount % SAMPLING_INTERVAL != 0) {
      return;
    }
    current.writeBytes(payload, 0, Math.min(payload.length, MAX_PART_LENGTH));
    if (current.getLength() >= sampleLength) {
      sample = null;
      executor.execute(() -> codec = trainCodec(current.getArray()));
    }
  }

  /** Returns the codec of a new segment, or null if the entries are not worth compressing. */
  @Nullable EntryCodec startSegment() {
    if (++segmentCount % SEGMENTS_PER_TRAINING == 0 && sample == null) {
      sample = new ByteWriter(0);
    }
    return codec;
  }

  /** Trains on one half of the sample, and tests on the other. */
  private @Nullable EntryCodec trainCodec(byte[] bytes) {
    var candidate = new EntryCodec(SymbolTrainer.trainTable(bytes, sampleLength / 2));
    byte[] secondHalf = Arrays.copyOfRange(bytes, sampleLength / 2, sampleLength);
    return candidate.tryEncode(secondHalf, new ByteWriter()) ? candidate : null;
  }
}
