package io.lodestar.flink.source;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.flink.StateSerializer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** The formats of the source's state in checkpoints and savepoints. */
final class CheckpointSerializers {
  /** Both states have it, so that the splits in an enumerator's state are read by its version. */
  private static final int VERSION = 6;

  static final SimpleVersionedSerializer<BucketSplit> SPLIT =
      new StateSerializer<>(
          /* minVersion= */ 4,
          VERSION,
          CheckpointSerializers::writeSplit,
          CheckpointSerializers::readSplit);

  static final SimpleVersionedSerializer<EnumeratorState> ENUMERATOR =
      new StateSerializer<>(
          /* minVersion= */ 5,
          VERSION,
          (state, output) -> {
            output.writeBoolean(state.planned());
            output.writeVarInt(state.unassignedSplits().size());
            state.unassignedSplits().forEach(split -> writeSplit(split, output));
            output.writeString(state.keyDigest());
            writeStateColumns(state.stateColumns(), output);
          },
          (version, input) ->
              new EnumeratorState(
                  input.readBoolean(),
                  Stream.generate(() -> readSplit(version, input))
                      .limit(input.readCount())
                      .toList(),
                  input.readString(),
                  readStateColumns(input)));

  private CheckpointSerializers() {}

  private static void writeStateColumns(StateColumns columns, ByteWriter output) {
    output.writeVarInt(columns.namesByEdge().size());
    columns
        .namesByEdge()
        .forEach(
            (edge, names) -> {
              output.writeString(edge);
              output.writeVarInt(names.size());
              names.forEach(output::writeString);
            });
  }

  private static StateColumns readStateColumns(ByteReader input) {
    Map<String, List<String>> namesByEdge = new TreeMap<>();
    for (int count = input.readCount(); count > 0; count--) {
      namesByEdge.put(
          input.readString(), Stream.generate(input::readString).limit(input.readCount()).toList());
    }
    return new StateColumns(namesByEdge);
  }

  private static void writeSplit(BucketSplit split, ByteWriter output) {
    StateSerializer.writeUuid(split.tableUuid(), output);
    output.writeVarInt(split.bucket());
    output.writeVarInt(split.epoch());
    output.writeInt(split.term());
    output.writeVarLong(split.position());
    output.writeVarLong(split.snapshotEndOffset());
    output.writeVarLong(split.startOffset());
  }

  private static BucketSplit readSplit(int version, ByteReader input) {
    return new BucketSplit(
        StateSerializer.readUuid(input),
        input.readVarInt(),
        input.readVarInt(),
        version < 6 ? TermLog.UNKNOWN : input.readInt(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong());
  }
}
