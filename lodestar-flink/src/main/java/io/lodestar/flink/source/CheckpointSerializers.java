package io.lodestar.flink.source;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import java.io.IOException;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/** The formats of the source's state in checkpoints and savepoints. */
final class CheckpointSerializers {
  private static final int FORMAT_VERSION = 1;

  static final SimpleVersionedSerializer<BucketSplit> SPLIT =
      new Serializer<>(CheckpointSerializers::writeSplit, CheckpointSerializers::readSplit);

  static final SimpleVersionedSerializer<EnumeratorState> ENUMERATOR =
      new Serializer<>(
          (state, output) -> {
            output.writeBoolean(state.planned());
            output.writeVarInt(state.unassignedSplits().size());
            state.unassignedSplits().forEach(split -> writeSplit(split, output));
          },
          input ->
              new EnumeratorState(
                  input.readBoolean(),
                  Stream.generate(() -> readSplit(input)).limit(input.readCount()).toList()));

  private CheckpointSerializers() {}

  private static void writeSplit(BucketSplit split, ByteWriter output) {
    output.writeLong(split.tableUuid().getMostSignificantBits());
    output.writeLong(split.tableUuid().getLeastSignificantBits());
    output.writeVarInt(split.bucket());
    output.writeVarLong(split.position());
    output.writeVarLong(split.snapshotEndOffset());
  }

  private static BucketSplit readSplit(ByteReader input) {
    return new BucketSplit(
        new UUID(input.readLong(), input.readLong()),
        input.readVarInt(),
        input.readVarLong(),
        input.readVarLong());
  }

  private record Serializer<T>(BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader)
      implements SimpleVersionedSerializer<T> {
    @Override
    public int getVersion() {
      return FORMAT_VERSION;
    }

    @Override
    public byte[] serialize(T value) {
      var output = new ByteWriter();
      writer.accept(value, output);
      return output.toByteArray();
    }

    @Override
    public T deserialize(int version, byte[] bytes) throws IOException {
      if (version != FORMAT_VERSION) {
        throw new IOException(
            "the state has format version " + version + "; expected " + FORMAT_VERSION);
      }
      return reader.apply(new ByteReader(bytes));
    }
  }
}
