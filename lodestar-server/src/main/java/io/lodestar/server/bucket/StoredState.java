package io.lodestar.server.bucket;

import com.google.common.primitives.Bytes;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.bucket.idempotency.LegacyKeyReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket stores atomically with its index: a restart replays only the log after it.
 *
 * @param indexedOffset the offset that the stored rows reflect, or {@link IndexTarget#INCOMPLETE}
 * @param loadProgress null unless the rows are those of an unfinished load
 */
record StoredState(
    LogState logState,
    HotLogIndex hotLogIndex,
    long indexedOffset,
    @Nullable LoadProgress loadProgress) {
  static StoredState ofEmptyBucket() {
    LogState logState = new LogState();
    return new StoredState(logState, new HotLogIndex(logState.getPosition()), 0, null);
  }

  /** Returns the encoding of the state as it is now; see {@link LogState#capture}. */
  Supplier<byte[]> capture() {
    Supplier<byte[]> encodedLogState = logState.capture();
    var trailer = new ByteWriter();
    hotLogIndex.write(trailer);
    trailer.writeLong(indexedOffset);
    if (loadProgress != null) {
      trailer.writeVarLong(loadProgress.endOffset());
      trailer.writeVarLong(loadProgress.nextVersion());
    }
    return () -> Bytes.concat(encodedLogState.get(), trailer.toByteArray());
  }

  static StoredState decode(byte[] encoded, LegacyKeyReader.BlockSource keyBlocks) {
    ByteReader input = new ByteReader(encoded);
    return new StoredState(
        LogState.read(input, keyBlocks),
        HotLogIndex.read(input),
        input.readLong(),
        input.getRemaining() == 0
            ? null
            : new LoadProgress(input.readVarLong(), input.readVarLong()));
  }
}
