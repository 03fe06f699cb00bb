package io.lodestar.server.stream;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.ReaderLookup;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import io.lodestar.server.stream.ReaderCommand.Commit;
import io.lodestar.server.stream.ReaderCommand.Deletion;
import io.lodestar.server.stream.ReaderCommand.OwnerChange;
import io.lodestar.server.stream.ReaderCommand.Reset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated offsets and generations of named readers. docs/reference/formats/stream.md has the
 * encoding.
 */
final class ReaderState {
  /** Bounds the snapshot, which the controller holds in memory and in its log. */
  static final int MAX_OFFSET_COUNT = 1_000_000;

  static final int MAX_READER_COUNT = 10_000;

  /** A listed offset takes about 200 B of heap on each side of the call. */
  private static final int PAGE_OFFSET_COUNT = 4096;

  private record ReaderKey(int tableId, String name) {}

  private final TreeMap<Integer, TreeMap<String, StoredReader>> readersByTable = new TreeMap<>();

  /**
   * The generations of the last {@link #MAX_READER_COUNT} deleted readers, oldest first, which keep
   * their workers from creating them again. Any other unknown name has generation 0.
   */
  private final SequencedMap<ReaderKey, Long> deletedGenerations = new LinkedHashMap<>();

  /** Numbers the generations of all readers, so that no name has one twice. */
  private long version;

  /** For commands before format version 4. */
  private long lastDeletionVersion;

  ReaderLookup findReader(int tableId, String name) {
    var key = new ReaderKey(tableId, name);
    StoredReader reader = getReader(key);
    return new ReaderLookup(getGeneration(key), reader == null ? null : reader.describe(name));
  }

  /** Lists one page of a table's readers: those after {@code afterName}, unless that is null. */
  List<ReaderOffsets> listReaders(int tableId, @Nullable String afterName) {
    TreeMap<String, StoredReader> readers = readersByTable.getOrDefault(tableId, new TreeMap<>());
    List<ReaderOffsets> page = new ArrayList<>();
    int offsetCount = 0;
    for (var entry : (afterName == null ? readers : readers.tailMap(afterName, false)).entrySet()) {
      page.add(entry.getValue().describe(entry.getKey()));
      offsetCount += entry.getValue().getBucketCount();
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
    deletedGenerations.keySet().removeIf(key -> isDropped.test(key.tableId()));
  }

  byte[] createSnapshot() {
    var output = new ByteWriter();
    output.writeByte(ReaderCommand.FORMAT_VERSION);
    output.writeVarLong(version);
    output.writeVarLong(lastDeletionVersion);
    output.writeVarInt(deletedGenerations.size());
    deletedGenerations.forEach(
        (key, generation) -> {
          output.writeVarInt(key.tableId());
          output.writeString(key.name());
          output.writeVarLong(generation);
        });
    readersByTable.forEach(
        (tableId, readers) ->
            readers.forEach(
                (name, reader) -> {
                  output.writeVarInt(tableId);
                  output.writeString(name);
                  reader.write(output);
                }));
    return output.toByteArray();
  }

  void installSnapshot(byte[] snapshot) {
    readersByTable.clear();
    deletedGenerations.clear();
    version = 0;
    lastDeletionVersion = 0;
    if (snapshot.length == 0) {
      return;
    }
    var input = new ByteReader(snapshot);
    int formatVersion = ReaderCommand.readFormatVersion(input);
    version = input.readVarLong();
    lastDeletionVersion = input.readVarLong();
    for (int count = formatVersion >= 4 ? input.readCount() : 0; count > 0; count--) {
      deletedGenerations.put(
          new ReaderKey(input.readVarInt(), input.readString()), input.readVarLong());
    }
    while (input.hasRemaining()) {
      putReader(
          new ReaderKey(input.readVarInt(), input.readString()),
          StoredReader.read(input, formatVersion));
    }
  }

  /** Throws {@link RpcException} if the command is refused, in which case nothing has changed. */
  void applyEdit(ReaderCommand command, IntPredicate tableExists) {
    var key = new ReaderKey(command.tableId(), command.name());
    if (!tableExists.test(key.tableId())) {
      throw new RpcException(
          RpcError.NOT_FOUND, "the table of reader '" + key.name() + "' was dropped");
    }
    if (command.formatVersion() < 4) {
      replayVersionedEdit(key, command.edit(), command.generation());
    } else {
      switch (command.edit()) {
        case Commit commit -> applyCommit(key, command.generation(), commit);
        case Reset reset -> applyReset(key, command.generation(), reset);
        case OwnerChange change -> applyOwnerChange(key, command.generation(), change);
        case Deletion _ -> applyDeletion(key, command.generation());
      }
    }
  }

  private void applyCommit(ReaderKey key, long generation, Commit commit) {
    StoredReader reader = getOrCreateReader(key, commit);
    commit.committer().checkAccess(key.name(), reader.getOwner());
    checkGeneration(key, generation);
    reader.checkAdvance(key.name(), commit.offsets());
    reader.setOffsets(commit.offsets(), commit.timeMicros());
    putReader(key, reader);
  }

  private void applyReset(ReaderKey key, long generation, Reset reset) {
    Commit commit = reset.commit();
    StoredReader reader = getOrCreateReader(key, commit);
    if (!commit.committer().isAdmin()) {
      commit.committer().checkAccess(key.name(), reader.getOwner());
    }
    if (!reader.isGenerationStartedBy(reset.requestId())) {
      checkGeneration(key, generation);
      reader.startGeneration(++version, reset.requestId());
      reader.setOffsets(commit.offsets(), commit.timeMicros());
      putReader(key, reader);
    }
  }

  private void applyOwnerChange(ReaderKey key, long generation, OwnerChange change) {
    StoredReader reader = getReader(key);
    if (reader == null) {
      throw new RpcException(RpcError.NOT_FOUND, "reader '" + key.name() + "' does not exist");
    }
    if (!reader.isGenerationStartedBy(change.requestId())) {
      checkGeneration(key, generation);
      reader.startGeneration(++version, change.requestId());
      reader.setOwner(change.owner());
    }
  }

  private void applyDeletion(ReaderKey key, long generation) {
    if (getReader(key) != null) {
      checkGeneration(key, generation);
      removeReader(key);
      deletedGenerations.putLast(key, ++version);
      if (deletedGenerations.size() > MAX_READER_COUNT) {
        deletedGenerations.pollFirstEntry();
      }
    }
  }

  /**
   * Replays a command of format version 2 or 3 as its release applied it: not at all if one of its
   * buckets has changed since {@code baseVersion}.
   */
  private void replayVersionedEdit(ReaderKey key, ReaderCommand.Edit edit, long baseVersion) {
    StoredReader reader = getReader(key);
    if (edit instanceof Commit commit) {
      StoredReader target = getOrCreateReader(key, commit);
      commit.committer().checkAccess(key.name(), target.getOwner());
      if (reader == null) {
        target.setVersions(listBuckets(target), lastDeletionVersion);
      }
      var buckets = commit.offsets().offsets().keySet();
      if (!target.hasChangedSince(buckets, baseVersion)) {
        target.setOffsets(commit.offsets(), commit.timeMicros());
        target.setVersions(buckets, ++version);
        putReader(key, target);
      }
    } else if (reader == null || !reader.hasChangedSince(listBuckets(reader), baseVersion)) {
      if (edit instanceof Deletion) {
        removeReader(key);
        lastDeletionVersion = ++version;
      } else if (reader != null && edit instanceof OwnerChange change) {
        reader.setOwner(change.owner());
        reader.setVersions(listBuckets(reader), ++version);
      }
    }
  }

  private static List<Integer> listBuckets(StoredReader reader) {
    return IntStream.range(0, reader.getBucketCount()).boxed().toList();
  }

  private void checkGeneration(ReaderKey key, long generation) {
    if (generation != getGeneration(key)) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          ("reader '%s' is in generation %d, but the request is from generation %d: the reader was"
                  + " fenced, reset, deleted or given to another owner; resume it again")
              .formatted(key.name(), getGeneration(key), generation));
    }
  }

  private long getGeneration(ReaderKey key) {
    StoredReader reader = getReader(key);
    return reader != null ? reader.getGeneration() : deletedGenerations.getOrDefault(key, 0L);
  }

  private @Nullable StoredReader getReader(ReaderKey key) {
    TreeMap<String, StoredReader> readers = readersByTable.get(key.tableId());
    return readers == null ? null : readers.get(key.name());
  }

  /** A new reader is not stored until {@link #putReader}. */
  private StoredReader getOrCreateReader(ReaderKey key, Commit commit) {
    StoredReader reader = getReader(key);
    if (reader != null) {
      return reader;
    }
    checkCapacity(commit.bucketCount());
    return new StoredReader(
        commit.committer().getOwnerName(), commit.bucketCount(), getGeneration(key));
  }

  private void putReader(ReaderKey key, StoredReader reader) {
    readersByTable.computeIfAbsent(key.tableId(), _ -> new TreeMap<>()).put(key.name(), reader);
    deletedGenerations.remove(key);
  }

  private void removeReader(ReaderKey key) {
    readersByTable.computeIfAbsent(key.tableId(), _ -> new TreeMap<>()).remove(key.name());
  }

  private void checkCapacity(int addedOffsetCount) {
    var offsetCounts =
        readersByTable.values().stream()
            .flatMap(readers -> readers.values().stream())
            .mapToInt(StoredReader::getBucketCount)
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
}
