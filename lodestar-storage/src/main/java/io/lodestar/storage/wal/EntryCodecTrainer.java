package io.lodestar.storage.wal;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.SymbolTable;
import io.lodestar.storage.index.runs.SymbolTrainer;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Samples a WAL's entries, and trains the codec of its later segments. It adopts a peer's newer
 * codec, because a follower can store the leader's compressed bytes only if both use the same. Used
 * on the loop.
 */
final class EntryCodecTrainer {
  /** Training on half of this takes about 20 ms of CPU time. */
  private static final int MAX_SAMPLE_LENGTH = 256 << 10;

  /** A sample takes at most this much of one entry, and skips entries, to cover many tables. */
  private static final int MAX_PART_LENGTH = 2 << 10;

  private static final int SAMPLING_INTERVAL = 4;
  private static final int SEGMENTS_PER_TRAINING = 64;

  private record Training(EntryCodec codec, boolean isWorthwhile) {}

  private final Executor executor;
  private final int sampleLength;
  private @Nullable ByteWriter sample = new ByteWriter(0);

  /** Fills beside {@link #sample}, from the erasable groups. The one that is full first is used. */
  private ByteWriter privateSample = new ByteWriter(0);

  private int entryCount;
  private int segmentCount;
  private long lastGeneration;
  private long minGeneration;
  private boolean prefersPrivateCodec;
  private LongPredicate erasableGroups = _ -> false;
  private @Nullable EntryCodec codec;

  /** A finished training that {@link #startSegment} has not taken yet. */
  private final AtomicReference<@Nullable Training> training = new AtomicReference<>();

  EntryCodecTrainer(Executor executor, int segmentSize) {
    this.executor = executor;
    // The symbols take no more space than half of the sample, and each segment stores them.
    sampleLength = Math.min(MAX_SAMPLE_LENGTH, segmentSize / 8);
  }

  void setErasableGroups(LongPredicate groupIds) {
    erasableGroups = groupIds;
  }

  /** Forgets the codec, the sample and any training in progress, and starts a new sample. */
  void discardCodec() {
    codec = null;
    minGeneration = ++lastGeneration;
    startSample();
  }

  void offerPayload(long groupId, byte[] payload) {
    if (sample == null || ++entryCount % SAMPLING_INTERVAL != 0) {
      return;
    }
    boolean isPrivate = erasableGroups.test(groupId);
    ByteWriter current = isPrivate ? privateSample : sample;
    current.writeBytes(payload, 0, Math.min(payload.length, MAX_PART_LENGTH));
    if (current.getLength() >= sampleLength) {
      sample = null;
      prefersPrivateCodec = isPrivate;
      long generation = ++lastGeneration;
      executor.execute(() -> training.set(trainCodec(current.getArray(), generation, isPrivate)));
    }
  }

  /** Takes the codec of an entry that a leader has compressed. */
  void offerCodec(EntryCodec offered) {
    if (sample == null ? prefersPrivateCodec : privateSample.getLength() > sample.getLength()) {
      return;
    }
    if (codec == null ? offered.getGeneration() >= lastGeneration : offered.supersedes(codec)) {
      codec = offered;
      lastGeneration = Math.max(lastGeneration, offered.getGeneration());
      segmentCount = 0;
      sample = null;
      prefersPrivateCodec = false;
    }
  }

  /** Returns the codec of a new segment, or null if the entries are not worth compressing. */
  @Nullable EntryCodec startSegment() {
    Training finished = training.getAndSet(null);
    if (finished != null
        && finished.codec().getGeneration() >= minGeneration
        && (codec == null || finished.codec().supersedes(codec))) {
      codec = finished.isWorthwhile() ? finished.codec() : null;
    }
    if (++segmentCount % SEGMENTS_PER_TRAINING == 0 && sample == null) {
      startSample();
    }
    return codec;
  }

  private void startSample() {
    sample = new ByteWriter(0);
    privateSample = new ByteWriter(0);
  }

  /** Trains on one half of the sample, and tests on the other. */
  private Training trainCodec(byte[] bytes, long generation, boolean isPrivate) {
    SymbolTable table = SymbolTrainer.trainTable(bytes, sampleLength / 2);
    var candidate =
        isPrivate
            ? EntryCodec.createPrivate(table, generation)
            : EntryCodec.create(table, generation);
    byte[] secondHalf = Arrays.copyOfRange(bytes, sampleLength / 2, sampleLength);
    return new Training(candidate, candidate.tryEncode(secondHalf, new ByteWriter()));
  }
}
