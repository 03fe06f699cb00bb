package io.lodestar.flink;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import java.io.IOException;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/**
 * Writes checkpoint state in {@code formatVersion}, and reads every version from {@code
 * minVersion}, which release 0.3.0 wrote.
 *
 * @param reader takes the version of its input
 */
public record StateSerializer<T>(
    int minVersion,
    int formatVersion,
    BiConsumer<T, ByteWriter> writer,
    BiFunction<Integer, ByteReader, T> reader)
    implements SimpleVersionedSerializer<T> {
  @Override
  public int getVersion() {
    return formatVersion;
  }

  @Override
  public byte[] serialize(T value) {
    var output = new ByteWriter();
    writer.accept(value, output);
    return output.toByteArray();
  }

  @Override
  public T deserialize(int version, byte[] bytes) throws IOException {
    if (version < minVersion) {
      throw new InvalidJobStateException(
          "the state has format version %d, from before Lodestar 0.3.0; run the job without its state, into an empty table"
              .formatted(version),
          null);
    }
    if (version > formatVersion) {
      throw new IOException(
          "the state has format version "
              + version
              + "; expected "
              + minVersion
              + ".."
              + formatVersion);
    }
    return reader.apply(version, new ByteReader(bytes));
  }

  public static void writeUuid(UUID uuid, ByteWriter output) {
    output.writeLong(uuid.getMostSignificantBits());
    output.writeLong(uuid.getLeastSignificantBits());
  }

  public static UUID readUuid(ByteReader input) {
    return new UUID(input.readLong(), input.readLong());
  }
}
