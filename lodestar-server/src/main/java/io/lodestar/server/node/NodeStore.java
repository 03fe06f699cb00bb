package io.lodestar.server.node;

import com.google.common.primitives.Longs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.MetadataDelta;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.version.Release;
import io.lodestar.server.controller.MetadataCodec;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that a node keeps beside its shards: its identity, the newest metadata that it has
 * seen, and the nodes that were declared lost. Blocking, and used by one thread at a time.
 */
final class NodeStore {
  static final String IDENTITY_FILE = "identity";

  private static final Logger LOG = LoggerFactory.getLogger(NodeStore.class);
  private static final String LOST_NODE_PREFIX = "lost-node-";

  /** Permanent, so that every release finds the version before it reads any other file. */
  private static final String CLUSTER_VERSION_PREFIX = "cluster-version-";

  private static final int FORMAT_VERSION = 2;
  private static final int MIN_REWRITE_BYTES = 64 << 10;
  static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  /** Which member of which cluster the data directory belongs to. */
  record Identity(UUID clusterId, int nodeId, Address address, int shardCount) {}

  private record LostNodes(List<Integer> nodeIds) {}

  private final Disk disk;
  private final Path directory;
  private final Path identityFile;
  private final Path metadataFile;
  private final Path versionFile;
  private final Path lostNodesFile;
  private final Path dataLossFile;

  private volatile boolean hasEverLostData;
  private int clusterVersion = Release.FIRST_VERSION;

  /**
   * No replica has acted on a later version of the metadata. A new directory may replace one that
   * has.
   */
  private volatile long highestVersion = UNKNOWN_VERSION;

  /** How many more bytes may be appended to the metadata file before it is rewritten. */
  private long appendBudgetBytes;

  NodeStore(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    identityFile = directory.resolve(IDENTITY_FILE);
    metadataFile = directory.resolve("metadata");
    versionFile = directory.resolve("metadata-version");
    lostNodesFile = directory.resolve("lost-nodes");
    dataLossFile = directory.resolve("data-loss");
  }

  /** Returns the highest required cluster version that was stored, or none for a new directory. */
  OptionalInt readClusterVersion() throws IOException {
    if (!disk.exists(identityFile)) {
      return OptionalInt.empty();
    }
    List<String> names = disk.listDirectory(directory);
    clusterVersion =
        streamFileNumbers(names, CLUSTER_VERSION_PREFIX).reduce(clusterVersion, Math::max);
    if (clusterVersion > Release.FIRST_VERSION) {
      // A killed process may have created the file without a sync.
      disk.syncDirectory(directory);
    }
    return OptionalInt.of(clusterVersion);
  }

  /** Stores the version in the name of an empty file, which needs no block and cannot be torn. */
  void raiseClusterVersion(int version) throws IOException {
    if (version > clusterVersion) {
      createFileIfAbsent(CLUSTER_VERSION_PREFIX + version);
      disk.syncDirectory(directory);
      clusterVersion = version;
    }
  }

  /** Returns null for a new data directory. */
  @Nullable Identity readIdentity() throws IOException {
    disk.createDirectories(directory);
    // A killed process may have renamed a file without a sync, and this start relies on it.
    disk.syncDirectory(directory);
    hasEverLostData = disk.exists(dataLossFile);
    List<byte[]> records = readRecords(identityFile);
    if (!records.isEmpty()) {
      return Json.decode(records.getFirst(), Identity.class);
    }
    // Replicas of an unknown node must never be taken for this one's.
    if (disk.exists(directory.resolve(Node.CONTROLLER_DIRECTORY))) {
      throw new IOException(
          identityFile
              + " is missing or damaged; delete "
              + directory
              + " to rebuild the node from its peers");
    }
    return null;
  }

  /** Changes nothing, so another process may call it while the node runs. */
  @Nullable UUID readClusterId() throws IOException {
    List<byte[]> records = readRecords(identityFile);
    return records.isEmpty() ? null : Json.decode(records.getFirst(), Identity.class).clusterId();
  }

  void writeIdentity(Identity identity) throws IOException {
    disk.writeFileAtomically(identityFile, encodeRecord(Json.encode(identity)));
  }

  /** Returns null if the file is absent or damaged; the metadata is then fetched again. */
  @Nullable ClusterMetadata readMetadata() throws IOException {
    List<byte[]> versions = readRecords(versionFile);
    highestVersion =
        versions.isEmpty() ? UNKNOWN_VERSION : Longs.fromByteArray(versions.getFirst());
    ClusterMetadata metadata = null;
    for (byte[] record : readRecords(metadataFile)) {
      MetadataDelta delta = MetadataCodec.decode(record);
      metadata = metadata == null ? ClusterMetadata.fromDelta(delta) : metadata.applyDelta(delta);
    }
    return metadata;
  }

  /**
   * Returns the highest version that may ever have been stored. It exceeds that of {@link
   * #readMetadata} after damage, which that file alone cannot tell from a torn tail. May be called
   * on any thread.
   */
  long getHighestVersion() {
    return highestVersion;
  }

  /** Overwrites in place, which needs no space. A torn write makes the version unknown. */
  void writeHighestVersion(long version) throws IOException {
    byte[] record = encodeRecord(Longs.toByteArray(version));
    // If this fails, the next metadata must not be stored without another attempt.
    highestVersion = 0;
    if (disk.exists(versionFile)) {
      try (DiskFile file = disk.openFile(versionFile)) {
        file.write(0, record, 0, record.length);
        file.sync();
      }
    } else {
      disk.writeFileAtomically(versionFile, record);
    }
    highestVersion = version;
  }

  void writeMetadata(ClusterMetadata metadata) throws IOException {
    raiseHighestVersion(metadata);
    byte[] record = encodeRecord(MetadataCodec.encode(metadata, 0));
    disk.writeFileAtomically(metadataFile, record);
    appendBudgetBytes = Math.max(MIN_REWRITE_BYTES, record.length);
  }

  /** Stores {@code metadata}, which is the stored metadata after {@code encodedDelta}. */
  void appendMetadata(ClusterMetadata metadata, byte[] encodedDelta) throws IOException {
    raiseHighestVersion(metadata);
    byte[] record = encodeRecord(encodedDelta);
    long remainingBytes = appendBudgetBytes - record.length;
    // After a failure, and after a restart, the tail may be torn: the next call rewrites the file.
    appendBudgetBytes = 0;
    if (remainingBytes < 0) {
      writeMetadata(metadata);
      return;
    }
    try (DiskFile file = disk.openFile(metadataFile)) {
      file.write(file.getSize(), record, 0, record.length);
      file.sync();
    }
    appendBudgetBytes = remainingBytes;
  }

  List<Integer> readLostNodes() throws IOException {
    Set<Integer> nodeIds = new TreeSet<>();
    for (byte[] record : readRecords(lostNodesFile)) {
      nodeIds.addAll(Json.decode(record, LostNodes.class).nodeIds());
    }
    streamFileNumbers(disk.listDirectory(directory), LOST_NODE_PREFIX).forEach(nodeIds::add);
    return List.copyOf(nodeIds);
  }

  /**
   * Falls back to an empty file per node, which needs no block. A full disk may get no space until
   * the declaration has restored its quorums.
   */
  void writeLostNodes(Collection<Integer> nodeIds) throws IOException {
    try {
      disk.writeFileAtomically(
          lostNodesFile, encodeRecord(Json.encode(new LostNodes(List.copyOf(nodeIds)))));
    } catch (IOException e) {
      LOG.warn("Cannot write {}; using empty files: {}", lostNodesFile, e.toString());
      for (int nodeId : nodeIds) {
        createFileIfAbsent(LOST_NODE_PREFIX + nodeId);
      }
      disk.syncDirectory(directory);
    }
  }

  /** Returns whether {@link #recordDataLoss} was ever called. May be called on any thread. */
  boolean hasEverLostData() {
    return hasEverLostData;
  }

  /**
   * Records that the directory lacks data that the node had stored. An empty file needs no block.
   */
  void recordDataLoss() throws IOException {
    if (!hasEverLostData) {
      disk.createFile(dataLossFile).close();
      disk.syncDirectory(directory);
      hasEverLostData = true;
    }
  }

  long getFreeBytes() throws IOException {
    return disk.getFreeBytes(directory);
  }

  private void createFileIfAbsent(String name) throws IOException {
    Path file = directory.resolve(name);
    if (!disk.exists(file)) {
      disk.createFile(file).close();
    }
  }

  private static IntStream streamFileNumbers(List<String> names, String prefix) {
    return names.stream()
        .filter(name -> name.matches(prefix + "\\d{1,9}"))
        .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())));
  }

  private void raiseHighestVersion(ClusterMetadata metadata) throws IOException {
    raiseClusterVersion(metadata.clusterVersion().required());
    if (metadata.version() > highestVersion) {
      writeHighestVersion(metadata.version());
    }
  }

  private static byte[] encodeRecord(byte[] payload) {
    var output = new ByteWriter();
    output.writeInt(FORMAT_VERSION);
    output.writeSizedBytes(payload);
    output.writeInt(Checksums.computeCrc32c(output.getArray(), 0, output.getLength()));
    return output.toByteArray();
  }

  /** Returns the payloads up to the first torn or damaged record. */
  private List<byte[]> readRecords(Path file) throws IOException {
    List<byte[]> payloads = new ArrayList<>();
    var input = new ByteReader(disk.exists(file) ? disk.readFile(file) : new byte[0]);
    try {
      while (input.hasRemaining()) {
        int start = input.getPosition();
        int formatVersion = input.readInt();
        byte[] payload = input.readSizedBytes();
        if (Checksums.computeCrc32c(input.getArray(), start, input.getPosition() - start)
            != input.readInt()) {
          throw new MalformedDataException("checksum mismatch");
        }
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
          throw new IOException(
              file + " has format version " + formatVersion + "; expected 1 to " + FORMAT_VERSION);
        }
        payloads.add(payload);
      }
    } catch (MalformedDataException e) {
      LOG.warn("Ignoring {} from record {} on: {}", file, payloads.size(), e.getMessage());
    }
    return payloads;
  }
}
