package io.lodestar.flink.sink;

import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * What a subtask had written at a checkpoint, and under which identity.
 *
 * @param endOffsets the position of its {@link WrittenOffsets}
 * @param stoppedGeneration that of the {@link CompletedStop} from which the job has resumed, or 0
 */
public record WriterProgress(
    long writerId,
    long generation,
    int parallelism,
    TablePosition endOffsets,
    long stoppedGeneration) {
  static WriterProgress read(ByteReader input) {
    return new WriterProgress(
        input.readLong(),
        input.readLong(),
        input.readVarInt(),
        TablePosition.parse(input.readString()),
        input.readLong());
  }

  void write(ByteWriter output) {
    output.writeLong(writerId);
    output.writeLong(generation);
    output.writeVarInt(parallelism);
    output.writeString(endOffsets.toString());
    output.writeLong(stoppedGeneration);
  }
}
