package io.lodestar.server.audit;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.core.rpc.Json;
import io.lodestar.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Stores a shard's audit progress. Losing it costs only a repetition of the audits. Blocks. */
record AuditFile(Disk disk, Path path) {
  /** Also the version of the row hash, since checksums are stored and sent to peers. */
  static final int FORMAT_VERSION = 1;

  private static final int HEADER_LENGTH = 2 * Integer.BYTES;

  private record Content(Map<Long, ReplicaAudit> replicas) {}

  /** Returns the audits by group id. Throws {@link IOException} for a damaged file too. */
  Map<Long, ReplicaAudit> readAudits() throws IOException {
    if (!disk.exists(path)) {
      return Map.of();
    }
    byte[] bytes = disk.readFile(path);
    int jsonLength = bytes.length - HEADER_LENGTH;
    if (jsonLength < 0
        || Bytes.getInt(bytes, 0) != FORMAT_VERSION
        || Bytes.getInt(bytes, Integer.BYTES)
            != Checksums.computeCrc32c(bytes, HEADER_LENGTH, jsonLength)) {
      throw new IOException(path + " is damaged, or its format version is not " + FORMAT_VERSION);
    }
    return Json.decode(bytes, HEADER_LENGTH, jsonLength, Content.class).replicas();
  }

  void writeAudits(Map<Long, ReplicaAudit> audits) throws IOException {
    byte[] json = Json.encode(new Content(audits));
    var output = new ByteWriter();
    output.writeInt(FORMAT_VERSION);
    output.writeInt(Checksums.computeCrc32c(json, 0, json.length));
    output.writeBytes(json, 0, json.length);
    disk.writeFileAtomically(path, output.toByteArray());
  }
}
