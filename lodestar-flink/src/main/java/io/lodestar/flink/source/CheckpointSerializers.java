package io.lodestar.flink.source;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.flink.StateSerializer;
import java.util.stream.Stream;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** The formats of the source's state in checkpoints and savepoints. */
final class CheckpointSerializers {
  private static final int FORMAT_VERSION = 2;

  static final SimpleVersionedSerializer<BucketSplit> SPLIT =
      new StateSerializer<>(
          FORMAT_VERSION, CheckpointSerializers::writeSplit, CheckpointSerializers::readSplit);

  static final SimpleVersionedSerializer<EnumeratorState> ENUMERATOR =
      new StateSerializer<>(
          FORMAT_VERSION,
          (state, output) -> {
            output.writeBoolean(state.planned());
            output.writeVarInt(state.unassignedSplits().size());
            state.unassignedSplits().forEach(split -> writeSplit(split, output));
          },
          (version, input) ->
              new EnumeratorState(
                  input.readBoolean(),
                  Stream.generate(() -> readSplit(version, input))
                      .limit(input.readCount())
                      .toList()));

  private CheckpointSerializers() {}

  private static void writeSplit(BucketSplit split, ByteWriter output) {
    StateSerializer.writeUuid(split.tableUuid(), output);
    output.writeVarInt(split.bucket());
    output.writeVarInt(split.epoch());
    output.writeVarLong(split.position());
    output.writeVarLong(split.snapshotEndOffset());
  }

  /** Version 1 has no epoch. Epoch 0 makes its offsets fail if any epoch began below them. */
  private static BucketSplit readSplit(int version, ByteReader input) {
    return new BucketSplit(
        StateSerializer.readUuid(input),
        input.readVarInt(),
        version == 1 ? 0 : input.readVarInt(),
        input.readVarLong(),
        input.readVarLong());
  }
}
