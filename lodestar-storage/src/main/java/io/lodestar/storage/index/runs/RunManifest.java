package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.storage.index.engine.CorruptIndexException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The encoding of the file that lists each bucket's runs, newest first. */
final class RunManifest {
  /** "LIDX" in little-endian order. */
  private static final int MAGIC = 0x5844494c;

  /** Also the version of new run files. A manifest may name runs of earlier versions. */
  private static final int FORMAT_VERSION = 4;

  /** A bucket has at most one partition that serves reads, and one staging area. */
  record PartitionId(long groupId, boolean isStaged) {}

  private RunManifest() {}

  static byte[] encode(Map<RunPartition, List<Run>> runsByPartition) {
    ByteWriter output = new ByteWriter();
    output.writeInt(MAGIC);
    output.writeInt(FORMAT_VERSION);
    output.writeVarInt(runsByPartition.size());
    runsByPartition.forEach(
        (partition, runs) -> {
          output.writeLong(partition.getGroupId());
          output.writeBoolean(partition.isStaged());
          output.writeVarInt(runs.size());
          runs.forEach(run -> run.getDescriptor().writeTo(output));
        });
    output.writeInt(Checksums.computeCrc32c(output.getArray(), 0, output.getLength()));
    return output.toByteArray();
  }

  /** Returns the runs by partition. Throws a plain {@link IOException} for an unknown version. */
  static Map<PartitionId, List<RunDescriptor>> decode(Path path, byte[] content)
      throws IOException {
    int length = content.length - Integer.BYTES;
    if (length < 2 * Integer.BYTES
        || Bytes.getInt(content, 0) != MAGIC
        || Bytes.getInt(content, length) != Checksums.computeCrc32c(content, 0, length)) {
      throw new CorruptIndexException("checksum mismatch in " + path);
    }
    ByteReader input = new ByteReader(content, Integer.BYTES, length - Integer.BYTES);
    int version = input.readInt();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          path
              + " has format version "
              + version
              + ", but this release reads 1 to "
              + FORMAT_VERSION);
    }
    Map<PartitionId, List<RunDescriptor>> runsByPartition = new LinkedHashMap<>();
    for (int bucketCount = input.readCount(); bucketCount > 0; bucketCount--) {
      List<RunDescriptor> runs = new ArrayList<>();
      runsByPartition.put(
          new PartitionId(input.readLong(), version >= 3 && input.readBoolean()), runs);
      for (int runCount = input.readCount(); runCount > 0; runCount--) {
        runs.add(RunDescriptor.readFrom(input, version));
      }
    }
    return runsByPartition;
  }
}
