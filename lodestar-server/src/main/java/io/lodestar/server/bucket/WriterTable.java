package io.lodestar.server.bucket;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriterToken;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's replicated {@link FencedWriter}s. Eviction admits no stale write, because the tokens
 * of an unknown writer are not current.
 */
final class WriterTable {
  static final int MAX_WRITER_COUNT = 256;
  static final int MAX_TOKEN_COUNT = WriterToken.MAX_SUBTASK_COUNT;

  /** By writer id, the least recently used first. */
  private final SequencedMap<Long, FencedWriter> writers = new LinkedHashMap<>();

  private int tokenCount;

  /** The end of the evicted writers' changes that a checkpoint could lack. */
  private long evictedEndOffset;

  @Nullable FencedWriter find(long writerId) {
    return writers.get(writerId);
  }

  void apply(WriterRecord record) {
    switch (record) {
      case WriterRecord.Changes changes -> touchWriter(changes.writerId()).addChanges(changes);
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
    write(encoded);
    return read(new ByteReader(encoded.toByteArray()));
  }

  void write(ByteWriter output) {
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

  static WriterTable read(ByteReader input) {
    var table = new WriterTable();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      long id = input.readLong();
      FencedWriter writer = FencedWriter.read(input);
      table.writers.put(id, writer);
      table.tokenCount += writer.getSubtaskCount();
    }
    table.evictedEndOffset = table.writers.isEmpty() ? 0 : input.readVarLong();
    return table;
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
