package io.lodestar.server.bucket.writer;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's replicated {@link FencedWriter}s. Eviction admits no stale write, because the tokens
 * of an unknown writer are not current.
 */
public final class WriterTable implements BucketStateModule {
  static final int MAX_WRITER_COUNT = 256;
  static final int MAX_TOKEN_COUNT = WriterToken.MAX_SUBTASK_COUNT;

  /** By writer id, the least recently used first. */
  private final SequencedMap<Long, FencedWriter> writers = new LinkedHashMap<>();

  private int tokenCount;

  /** The end of the evicted writers' changes that a checkpoint could lack. */
  private long evictedEndOffset;

  public @Nullable FencedWriter find(long writerId) {
    return writers.get(writerId);
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.WRITER_TOKEN, Entries.WRITER_CHANGES, Entries.WRITER_CHECKPOINT};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    apply(
        switch (kind) {
          case Entries.WRITER_TOKEN -> WriterRecord.Token.read(input);
          case Entries.WRITER_CHANGES -> WriterRecord.Changes.read(input);
          default -> WriterRecord.Checkpoint.read(input);
        });
  }

  public void apply(WriterRecord record) {
    switch (record) {
      case WriterRecord.Changes changes -> touchWriter(changes.writerId()).addChanges(changes);
      case WriterRecord.Checkpoint(long writerId, long checkpointId) ->
          touchWriter(writerId).completeCheckpoint(checkpointId);
      case WriterRecord.Token(WriterToken token, boolean isReleased) -> {
        FencedWriter writer = touchWriter(token.writerId());
        tokenCount -= writer.getSubtaskCount();
        writer.setToken(token, isReleased);
        tokenCount += writer.getSubtaskCount();
        while (writers.size() > MAX_WRITER_COUNT || tokenCount > MAX_TOKEN_COUNT) {
          evictWriter();
        }
      }
    }
  }

  WriterTable copy() {
    var encoded = new ByteWriter();
    writeSnapshot(encoded);
    var copy = new WriterTable();
    copy.readSnapshot(new ByteReader(encoded.toByteArray()), STATE_VERSION);
    return copy;
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeVarInt(writers.size());
    writers.forEach(
        (id, writer) -> {
          output.writeLong(id);
          writer.write(output);
        });
    if (!writers.isEmpty()) {
      output.writeVarLong(evictedEndOffset);
    }
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    if (stateVersion < 5) {
      return;
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      long id = input.readLong();
      FencedWriter writer = FencedWriter.read(input, stateVersion);
      writers.put(id, writer);
      tokenCount += writer.getSubtaskCount();
    }
    evictedEndOffset = writers.isEmpty() ? 0 : input.readVarLong();
  }

  private FencedWriter touchWriter(long id) {
    FencedWriter writer = writers.computeIfAbsent(id, _ -> new FencedWriter(evictedEndOffset));
    writers.putLast(id, writer);
    return writer;
  }

  private void evictWriter() {
    Map.Entry<Long, FencedWriter> evicted =
        writers.entrySet().stream()
            .filter(entry -> entry.getValue().isFinished())
            .findFirst()
            .orElseGet(() -> requireNonNull(writers.firstEntry()));
    tokenCount -= evicted.getValue().getSubtaskCount();
    evictedEndOffset = Math.max(evictedEndOffset, evicted.getValue().getCheckpointedEndOffset());
    writers.remove(evicted.getKey());
  }
}
