package io.lodestar.server.stream;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.EditResult;
import io.lodestar.core.stream.ReaderRpcs.ReaderList;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.controller.ControllerModule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The controller's record of named readers. docs/formats/stream.md has its encoding. */
public final class ReaderRegistry implements ControllerModule {
  /** Bounds the snapshot, which the controller holds in memory and in its log. */
  static final int MAX_OFFSET_COUNT = 1_000_000;

  static final int MAX_READER_COUNT = 10_000;

  private static final int FORMAT_VERSION = 2;
  private static final int COMMIT = 1;
  private static final int DELETE = 2;
  private static final long NO_OFFSET = -1;

  /** By bucket: the offset, and the registry's version at its last change. */
  private record Reader(long[] offsets, long[] versions, long commitTimeMicros) {
    long countLag(Map<Integer, Long> endOffsets) {
      return endOffsets.entrySet().stream()
          .filter(end -> offsets[end.getKey()] != NO_OFFSET)
          .mapToLong(end -> Math.max(0, end.getValue() - offsets[end.getKey()]))
          .sum();
    }
  }

  private final TreeMap<Integer, TreeMap<String, Reader>> readersByTable = new TreeMap<>();
  private @Nullable ControllerContext context;
  private long version;
  private long lastDeletionVersion;

  @Override
  public String getName() {
    return "readers";
  }

  @Override
  public void start(ControllerContext newContext) {
    context = newContext;
    // A stale version would only cause a conflict, so this confirms no leadership.
    newContext.registerLeaderRpc(
        ReaderRpcs.GET_VERSION,
        (_, _) -> CompletableFuture.completedFuture(new ReaderRpcs.RegistryVersion(version)));
    newContext.registerLeaderRpc(ReaderRpcs.COMMIT, this::commitOffsets);
    newContext.registerLeaderRpc(ReaderRpcs.LIST, this::listReaders);
    newContext.registerLeaderRpc(ReaderRpcs.DELETE, this::deleteReader);
    newContext.registerLeaderRpc(
        ReaderRpcs.COMPUTE_LAGS,
        (request, _) -> CompletableFuture.completedFuture(computeLags(request)));
  }

  @Override
  public Object applyCommand(byte[] command) {
    return new EditResult(
        applyEdit(command, id -> getContext().getMetadata().findTable(id) != null));
  }

  @Override
  public void onMetadataChanged(ClusterMetadata previous, ClusterMetadata current) {
    readersByTable.keySet().removeIf(tableId -> current.findTable(tableId) == null);
  }

  @Override
  public byte[] createSnapshot() {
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
                  output.writeVarInt(reader.offsets().length);
                  output.writeLong(reader.commitTimeMicros());
                  for (int bucket = 0; bucket < reader.offsets().length; bucket++) {
                    output.writeVarLong(reader.offsets()[bucket] - NO_OFFSET);
                    output.writeVarLong(reader.versions()[bucket]);
                  }
                }));
    return output.toByteArray();
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    readersByTable.clear();
    version = 0;
    lastDeletionVersion = 0;
    if (snapshot.length == 0) {
      return;
    }
    var input = new ByteReader(snapshot);
    checkFormatVersion(input);
    version = input.readVarLong();
    lastDeletionVersion = input.readVarLong();
    while (input.hasRemaining()) {
      var readers = readersByTable.computeIfAbsent(input.readVarInt(), _ -> new TreeMap<>());
      String name = input.readString();
      int bucketCount = input.readCount();
      var reader = new Reader(new long[bucketCount], new long[bucketCount], input.readLong());
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        reader.offsets()[bucket] = input.readVarLong() + NO_OFFSET;
        reader.versions()[bucket] = input.readVarLong();
      }
      readers.put(name, reader);
    }
  }

  private CompletableFuture<EditResult> commitOffsets(ReaderRpcs.Commit request, RpcContext call) {
    TableInfo table = resolveTable(request.table(), call, Permission.READ);
    ReaderRpcs.checkReaderName(request.name());
    request
        .offsets()
        .forEach(
            (bucket, offset) -> {
              table.checkBucket(bucket);
              checkArgument(offset >= 0, "offset %s of bucket %s is negative", offset, bucket);
            });
    long nowMicros = getContext().getEventLoop().getCurrentTimeMicros();
    var reader = new ReaderOffsets(request.name(), request.offsets(), nowMicros);
    return getContext()
        .propose(
            encodeCommit(table.id(), table.bucketCount(), reader, request.baseVersion()),
            EditResult.class);
  }

  private CompletableFuture<ReaderList> listReaders(ReaderRpcs.Selection request, RpcContext call) {
    return getContext()
        .confirmLeadership()
        .thenApply(
            _ -> {
              TableInfo table = resolveTable(request.table(), call, Permission.READ);
              return new ReaderList(
                  readersByTable.getOrDefault(table.id(), new TreeMap<>()).entrySet().stream()
                      .filter(
                          entry -> request.name() == null || request.name().equals(entry.getKey()))
                      .map(entry -> describe(entry.getKey(), entry.getValue()))
                      .toList());
            });
  }

  private CompletableFuture<EditResult> deleteReader(ReaderRpcs.Deletion request, RpcContext call) {
    TableInfo table = resolveTable(request.table(), call, Permission.ADMIN);
    ReaderRpcs.checkReaderName(request.name());
    return getContext()
        .propose(
            encodeDeletion(table.id(), request.name(), request.baseVersion()), EditResult.class);
  }

  private ReaderRpcs.LagList computeLags(ReaderRpcs.EndOffsets request) {
    List<ReaderRpcs.Lag> lags = new ArrayList<>();
    readersByTable.forEach(
        (tableId, readers) -> {
          String tableName =
              requireNonNull(getContext().getMetadata().findTable(tableId)).info().name();
          Map<Integer, Long> endOffsets = request.tables().getOrDefault(tableId, Map.of());
          readers.forEach(
              (name, reader) ->
                  lags.add(new ReaderRpcs.Lag(tableName, name, reader.countLag(endOffsets))));
        });
    return new ReaderRpcs.LagList(lags);
  }

  /** Returns false if the command conflicts with one that was applied after its base version. */
  boolean applyEdit(byte[] command, IntPredicate tableExists) {
    var input = new ByteReader(command);
    checkFormatVersion(input);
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
      if (reader != null && Arrays.stream(reader.versions()).anyMatch(last -> last > baseVersion)) {
        return false;
      }
      readers.remove(name);
      lastDeletionVersion = ++version;
      return true;
    }
    int bucketCount = input.readVarInt();
    long commitTimeMicros = input.readLong();
    Map<Integer, Long> offsets = new TreeMap<>();
    for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
      offsets.put(input.readVarInt(), input.readVarLong());
    }
    Reader target = reader != null ? reader : createReader(bucketCount);
    if (offsets.keySet().stream().anyMatch(bucket -> target.versions()[bucket] > baseVersion)) {
      return false;
    }
    version++;
    offsets.forEach(
        (bucket, offset) -> {
          target.offsets()[bucket] = offset;
          target.versions()[bucket] = version;
        });
    readers.put(name, new Reader(target.offsets(), target.versions(), commitTimeMicros));
    return true;
  }

  /** A deleted reader leaves no record, so the last deletion may have been of this name. */
  private Reader createReader(int bucketCount) {
    checkCapacity(bucketCount);
    var reader = new Reader(new long[bucketCount], new long[bucketCount], 0);
    Arrays.fill(reader.offsets(), NO_OFFSET);
    Arrays.fill(reader.versions(), lastDeletionVersion);
    return reader;
  }

  private static void checkFormatVersion(ByteReader input) {
    int found = input.readByte();
    checkState(
        found == FORMAT_VERSION,
        "reader record version %s is not the supported %s",
        found,
        FORMAT_VERSION);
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

  private TableInfo resolveTable(TableReference reference, RpcContext call, Permission permission) {
    TableMetadata table = getContext().getMetadata().findTable(reference.id());
    if (table == null || !table.info().uuid().equals(reference.uuid())) {
      throw new RpcException(RpcError.NOT_FOUND, "table " + reference.uuid() + " does not exist");
    }
    call.checkPermission(permission, table.info().name());
    return table.info();
  }

  private ControllerContext getContext() {
    return requireNonNull(context);
  }

  private static ReaderOffsets describe(String name, Reader reader) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (int bucket = 0; bucket < reader.offsets().length; bucket++) {
      if (reader.offsets()[bucket] != NO_OFFSET) {
        offsets.put(bucket, reader.offsets()[bucket]);
      }
    }
    return new ReaderOffsets(name, offsets, reader.commitTimeMicros());
  }

  static byte[] encodeCommit(int tableId, int bucketCount, ReaderOffsets reader, long baseVersion) {
    ByteWriter output = startCommand(COMMIT, tableId, reader.name(), baseVersion);
    output.writeVarInt(bucketCount);
    output.writeLong(reader.commitTimeMicros());
    output.writeVarInt(reader.offsets().size());
    reader
        .offsets()
        .forEach(
            (bucket, offset) -> {
              output.writeVarInt(bucket);
              output.writeVarLong(offset);
            });
    return output.toByteArray();
  }

  static byte[] encodeDeletion(int tableId, String name, long baseVersion) {
    return startCommand(DELETE, tableId, name, baseVersion).toByteArray();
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
