package io.lodestar.server.bucket.writer;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriterToken;
import io.lodestar.server.bucket.log.Entries;

/** A record of a log entry that changes the {@link WriterTable}. */
sealed interface WriterRecord {
  /** The token becomes its subtask's current one or, if it is released, its last. */
  record Token(WriterToken token, boolean isReleased) implements WriterRecord {
    static Token read(ByteReader input) {
      return new Token(WriterToken.read(input), input.readBoolean());
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(Entries.WRITER_TOKEN);
      token.write(output);
      output.writeBoolean(isReleased);
    }
  }

  /** The writer's current generation made all changes in {@code [startOffset, endOffset)}. */
  record Changes(long writerId, long startOffset, long endOffset, long maxCheckpointId)
      implements WriterRecord {
    static Changes read(ByteReader input) {
      return new Changes(
          input.readLong(), input.readVarLong(), input.readVarLong(), input.readVarLong());
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(Entries.WRITER_CHANGES);
      output.writeLong(writerId);
      output.writeVarLong(startOffset);
      output.writeVarLong(endOffset);
      output.writeVarLong(maxCheckpointId);
    }
  }

  /** The table has all writes of this checkpoint of the writer's current generation. */
  record Checkpoint(long writerId, long checkpointId) implements WriterRecord {
    static Checkpoint read(ByteReader input) {
      return new Checkpoint(input.readLong(), input.readVarLong());
    }

    @Override
    public void write(ByteWriter output) {
      output.writeByte(Entries.WRITER_CHECKPOINT);
      output.writeLong(writerId);
      output.writeVarLong(checkpointId);
    }
  }

  /** Writes the record's kind and its fields. */
  void write(ByteWriter output);
}
