package io.lodestar.flink;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import java.io.IOException;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.apache.flink.core.io.SimpleVersionedSerializer;

/**
 * Writes checkpoint state in {@code formatVersion}, and reads every version from 1 up to it.
 *
 * @param reader takes the version of its input
 */
public record StateSerializer<T>(
    int formatVersion, BiConsumer<T, ByteWriter> writer, BiFunction<Integer, ByteReader, T> reader)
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
    if (version < 1 || version > formatVersion) {
      throw new IOException(
          "the state has format version " + version + "; expected 1.." + formatVersion);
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
