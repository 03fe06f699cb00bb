package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The replicated offsets of named readers, with the commands that edit them. docs/formats/stream.md
 * has the encoding.
 */
final class ReaderState {
  /** Bounds the snapshot, which the controller holds in memory and in its log. */
  static final int MAX_OFFSET_COUNT = 1_000_000;

  static final int MAX_READER_COUNT = 10_000;

  /** A listed offset takes about 200 B of heap on each side of the call. */
  private static final int PAGE_OFFSET_COUNT = 4096;

  private static final int FORMAT_VERSION = 3;

  /**
   * The version of release 0.2.0. Its readers have no owner, and their offsets count as those of
   * epoch 0.
   */
  private static final int LEGACY_FORMAT_VERSION = 2;

  private static final int COMMIT = 1;
  private static final int DELETE = 2;
  private static final int SET_OWNER = 3;
  private static final long NO_OFFSET = -1;
  private static final int NO_EPOCH = -1;

  /** By bucket: the offset, its epoch, and the registry's version at its last change. */
  private record Reader(
      String owner, long[] offsets, int[] epochs, long[] versions, long commitTimeMicros) {
    boolean hasChangedSince(long baseVersion) {
      return Arrays.stream(versions).anyMatch(last -> last > baseVersion);
    }

    long countLag(Map<Integer, Long> endOffsets) {
      return endOffsets.entrySet().stream()
          .filter(end -> offsets[end.getKey()] != NO_OFFSET)
          .mapToLong(end -> Math.max(0, end.getValue() - offsets[end.getKey()]))
          .sum();
    }
  }

  private final TreeMap<Integer, TreeMap<String, Reader>> readersByTable = new TreeMap<>();
  private long version;
  private long lastDeletionVersion;

  long getVersion() {
    return version;
  }

  Optional<ReaderOffsets> findReader(int tableId, String name) {
    return Optional.ofNullable(readersByTable.get(tableId))
        .map(readers -> readers.get(name))
        .map(reader -> describeReader(name, reader));
  }

  /** Returns whether the offsets of {@code commit} were stored after its base version. */
  boolean hasApplied(ReaderRpcs.Commit commit) {
    Reader reader =
        readersByTable.getOrDefault(commit.table().id(), new TreeMap<>()).get(commit.name());
    return reader != null
        && commit.offsets().keySet().stream()
            .allMatch(
                bucket ->
                    reader.versions()[bucket] > commit.baseVersion()
                        && commit.offsets().getOrDefault(bucket, NO_OFFSET)
                            == reader.offsets()[bucket]
                        && commit.epochs().getOrDefault(bucket, NO_EPOCH)
                            == reader.epochs()[bucket]);
  }

  /** Lists one page of a table's readers: those after {@code afterName}, unless that is null. */
  List<ReaderOffsets> listReaders(int tableId, @Nullable String afterName) {
    TreeMap<String, Reader> readers = readersByTable.getOrDefault(tableId, new TreeMap<>());
    List<ReaderOffsets> page = new ArrayList<>();
    int offsetCount = 0;
    for (var entry : (afterName == null ? readers : readers.tailMap(afterName, false)).entrySet()) {
      page.add(describeReader(entry.getKey(), entry.getValue()));
      offsetCount += entry.getValue().offsets().length;
      if (offsetCount >= PAGE_OFFSET_COUNT) {
        break;
      }
    }
    return page;
  }

  List<ReaderRpcs.Lag> computeLags(ReaderRpcs.EndOffsets request, ClusterMetadata metadata) {
    List<ReaderRpcs.Lag> lags = new ArrayList<>();
    readersByTable.forEach(
        (tableId, readers) -> {
          TableMetadata table = metadata.findTable(tableId);
          if (table == null) {
            // The readers of a dropped table remain until the drop is fenced.
            return;
          }
          String tableName = table.info().name();
          Map<Integer, Long> endOffsets = request.tables().getOrDefault(tableId, Map.of());
          readers.forEach(
              (name, reader) ->
                  lags.add(new ReaderRpcs.Lag(tableName, name, reader.countLag(endOffsets))));
        });
    return lags;
  }

  void removeTablesIf(IntPredicate isDropped) {
    readersByTable.keySet().removeIf(isDropped::test);
  }

  byte[] createSnapshot() {
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeVarLong(version);
    output.writeVarLong(lastDeletionVersion);
    readersByTable.forEach(
        (tableId, readers) ->
            readers.forEach(
                (name, reader) -> {
                  output.writeVarInt(tableId);
                  output.writeString(name);
                  output.writeString(reader.owner());
                  output.writeVarInt(reader.offsets().length);
                  output.writeLong(reader.commitTimeMicros());
                  for (int bucket = 0; bucket < reader.offsets().length; bucket++) {
                    output.writeVarLong(reader.offsets()[bucket] - NO_OFFSET);
                    output.writeVarLong(reader.versions()[bucket]);
                    output.writeVarInt(reader.epochs()[bucket] - NO_EPOCH);
                  }
                }));
    return output.toByteArray();
  }

  void installSnapshot(byte[] snapshot) {
    readersByTable.clear();
    version = 0;
    lastDeletionVersion = 0;
    if (snapshot.length == 0) {
      return;
    }
    var input = new ByteReader(snapshot);
    int formatVersion = readFormatVersion(input);
    version = input.readVarLong();
    lastDeletionVersion = input.readVarLong();
    while (input.hasRemaining()) {
      var readers = readersByTable.computeIfAbsent(input.readVarInt(), _ -> new TreeMap<>());
      String name = input.readString();
      String owner =
          formatVersion == LEGACY_FORMAT_VERSION ? Committer.NO_OWNER : input.readString();
      int bucketCount = input.readCount();
      var reader =
          new Reader(
              owner,
              new long[bucketCount],
              new int[bucketCount],
              new long[bucketCount],
              input.readLong());
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        reader.offsets()[bucket] = input.readVarLong() + NO_OFFSET;
        reader.versions()[bucket] = input.readVarLong();
        reader.epochs()[bucket] = readEpoch(input, formatVersion);
      }
      readers.put(name, reader);
    }
  }

  /** Returns false if the command conflicts with one that was applied after its base version. */
  boolean applyEdit(byte[] command, IntPredicate tableExists) {
    var input = new ByteReader(command);
    int formatVersion = readFormatVersion(input);
    int type = input.readByte();
    int tableId = input.readVarInt();
    String name = input.readString();
    long baseVersion = input.readVarLong();
    if (!tableExists.test(tableId)) {
      throw new RpcException(RpcError.NOT_FOUND, "the table of reader '" + name + "' was dropped");
    }
    TreeMap<String, Reader> readers = readersByTable.computeIfAbsent(tableId, _ -> new TreeMap<>());
    Reader reader = readers.get(name);
    if (type == DELETE) {
      if (reader != null && reader.hasChangedSince(baseVersion)) {
        return false;
      }
      readers.remove(name);
      lastDeletionVersion = ++version;
      return true;
    }
    if (type == SET_OWNER) {
      return setOwner(readers, name, input.readString(), baseVersion);
    }
    Committer committer =
        formatVersion == LEGACY_FORMAT_VERSION ? Committer.LEGACY : Committer.read(input);
    if (reader != null) {
      committer.checkAccess(name, reader.owner());
    }
    int bucketCount = input.readVarInt();
    long commitTimeMicros = input.readLong();
    Map<Integer, Long> offsets = new TreeMap<>();
    Map<Integer, Integer> epochs = new TreeMap<>();
    for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
      int bucket = input.readVarInt();
      offsets.put(bucket, input.readVarLong());
      epochs.put(bucket, readEpoch(input, formatVersion));
    }
    Reader target = reader != null ? reader : createReader(committer.getOwnerName(), bucketCount);
    if (offsets.keySet().stream().anyMatch(bucket -> target.versions()[bucket] > baseVersion)) {
      return false;
    }
    version++;
    offsets.forEach(
        (bucket, offset) -> {
          target.offsets()[bucket] = offset;
          target.versions()[bucket] = version;
        });
    epochs.forEach((bucket, epoch) -> target.epochs()[bucket] = epoch);
    readers.put(
        name,
        new Reader(
            target.owner(),
            target.offsets(),
            target.epochs(),
            target.versions(),
            commitTimeMicros));
    return true;
  }

  private boolean setOwner(
      Map<String, Reader> readers, String name, String owner, long baseVersion) {
    Reader reader = readers.get(name);
    if (reader == null) {
      throw new RpcException(RpcError.NOT_FOUND, "reader '" + name + "' does not exist");
    }
    if (reader.hasChangedSince(baseVersion)) {
      return false;
    }
    Arrays.fill(reader.versions(), ++version);
    readers.put(
        name,
        new Reader(
            owner,
            reader.offsets(),
            reader.epochs(),
            reader.versions(),
            reader.commitTimeMicros()));
    return true;
  }

  static byte[] encodeCommit(
      ReaderRpcs.Commit commit, int bucketCount, Committer committer, long nowMicros) {
    ByteWriter output =
        startCommand(COMMIT, commit.table().id(), commit.name(), commit.baseVersion());
    committer.write(output);
    output.writeVarInt(bucketCount);
    output.writeLong(nowMicros);
    output.writeVarInt(commit.offsets().size());
    commit
        .offsets()
        .forEach(
            (bucket, offset) -> {
              output.writeVarInt(bucket);
              output.writeVarLong(offset);
              output.writeVarInt(commit.epochs().getOrDefault(bucket, NO_EPOCH) - NO_EPOCH);
            });
    return output.toByteArray();
  }

  static byte[] encodeOwnerChange(ReaderRpcs.OwnerChange change) {
    ByteWriter output =
        startCommand(SET_OWNER, change.table().id(), change.name(), change.baseVersion());
    output.writeString(change.owner());
    return output.toByteArray();
  }

  static byte[] encodeDeletion(int tableId, String name, long baseVersion) {
    return startCommand(DELETE, tableId, name, baseVersion).toByteArray();
  }

  /** A deleted reader leaves no record, so the last deletion may have been of this name. */
  private Reader createReader(String owner, int bucketCount) {
    checkCapacity(bucketCount);
    var reader =
        new Reader(owner, new long[bucketCount], new int[bucketCount], new long[bucketCount], 0);
    Arrays.fill(reader.offsets(), NO_OFFSET);
    Arrays.fill(reader.versions(), lastDeletionVersion);
    return reader;
  }

  private void checkCapacity(int addedOffsetCount) {
    var offsetCounts =
        readersByTable.values().stream()
            .flatMap(readers -> readers.values().stream())
            .mapToInt(reader -> reader.offsets().length)
            .summaryStatistics();
    if (offsetCounts.getCount() >= MAX_READER_COUNT
        || offsetCounts.getSum() + addedOffsetCount > MAX_OFFSET_COUNT) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "the cluster has %d named readers with %d offsets; the limits are %d and %d"
              .formatted(
                  offsetCounts.getCount(),
                  offsetCounts.getSum(),
                  MAX_READER_COUNT,
                  MAX_OFFSET_COUNT));
    }
  }

  private static ReaderOffsets describeReader(String name, Reader reader) {
    Map<Integer, Long> offsets = new TreeMap<>();
    Map<Integer, Integer> epochs = new TreeMap<>();
    for (int bucket = 0; bucket < reader.offsets().length; bucket++) {
      if (reader.offsets()[bucket] != NO_OFFSET) {
        offsets.put(bucket, reader.offsets()[bucket]);
        if (reader.epochs()[bucket] != NO_EPOCH) {
          epochs.put(bucket, reader.epochs()[bucket]);
        }
      }
    }
    return new ReaderOffsets(name, reader.owner(), offsets, epochs, reader.commitTimeMicros());
  }

  private static int readEpoch(ByteReader input, int formatVersion) {
    return formatVersion == LEGACY_FORMAT_VERSION ? 0 : input.readVarInt() + NO_EPOCH;
  }

  private static int readFormatVersion(ByteReader input) {
    int found = input.readByte();
    checkState(
        found == LEGACY_FORMAT_VERSION || found == FORMAT_VERSION,
        "reader record version %s is outside the supported %s..%s",
        found,
        LEGACY_FORMAT_VERSION,
        FORMAT_VERSION);
    return found;
  }

  private static ByteWriter startCommand(int type, int tableId, String name, long baseVersion) {
    checkArgument(baseVersion >= 0, "baseVersion=%s is negative", baseVersion);
    var output = new ByteWriter();
    output.writeByte(FORMAT_VERSION);
    output.writeByte(type);
    output.writeVarInt(tableId);
    output.writeString(name);
    output.writeVarLong(baseVersion);
    return output;
  }
}
