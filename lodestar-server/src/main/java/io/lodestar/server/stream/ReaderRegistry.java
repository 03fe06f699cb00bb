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
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.core.stream.ReaderRpcs.ReaderList;
import io.lodestar.core.stream.ReaderRpcs.ReaderOffsets;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.controller.ControllerModule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The controller's record of named readers. A command is a version, a type, a table id and a name;
 * a commit adds a time and (bucket, offset) pairs. A snapshot is a sequence of commits.
 */
public final class ReaderRegistry implements ControllerModule {
  /** Bounds the snapshot, which the controller holds in memory and in its log. */
  static final int MAX_OFFSET_COUNT = 1_000_000;

  static final int MAX_READER_COUNT = 10_000;

  private static final int VERSION = 1;
  private static final int COMMIT = 1;
  private static final int DELETE = 2;
  private static final long NO_OFFSET = -1;

  /** {@code offsets} is indexed by bucket. */
  private record Reader(long[] offsets, long commitTimeMicros) {
    long countLag(Map<Integer, Long> endOffsets) {
      return endOffsets.entrySet().stream()
          .filter(end -> offsets[end.getKey()] != NO_OFFSET)
          .mapToLong(end -> Math.max(0, end.getValue() - offsets[end.getKey()]))
          .sum();
    }
  }

  private final TreeMap<Integer, TreeMap<String, Reader>> readersByTable = new TreeMap<>();
  private @Nullable ControllerContext context;

  @Override
  public String getName() {
    return "readers";
  }

  @Override
  public void start(ControllerContext newContext) {
    context = newContext;
    newContext.registerLeaderRpc(ReaderRpcs.COMMIT, this::commitOffsets);
    newContext.registerLeaderRpc(ReaderRpcs.LIST, this::listReaders);
    newContext.registerLeaderRpc(ReaderRpcs.DELETE, this::deleteReader);
    newContext.registerLeaderRpc(
        ReaderRpcs.COMPUTE_LAGS,
        (request, _) -> CompletableFuture.completedFuture(computeLags(request)));
  }

  @Override
  public Object applyCommand(byte[] command) {
    apply(new ByteReader(command), true);
    return Empty.INSTANCE;
  }

  @Override
  public void onMetadataChanged(ClusterMetadata previous, ClusterMetadata current) {
    readersByTable.keySet().removeIf(tableId -> current.findTable(tableId) == null);
  }

  @Override
  public byte[] createSnapshot() {
    var output = new ByteWriter();
    readersByTable.forEach(
        (tableId, readers) ->
            readers.forEach(
                (name, reader) ->
                    writeCommit(tableId, reader.offsets().length, describe(name, reader), output)));
    return output.toByteArray();
  }

  @Override
  public void installSnapshot(byte[] snapshot) {
    readersByTable.clear();
    for (var input = new ByteReader(snapshot); input.hasRemaining(); ) {
      apply(input, false);
    }
  }

  private CompletableFuture<Empty> commitOffsets(ReaderRpcs.Commit request, RpcContext call) {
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
    var command = new ByteWriter();
    writeCommit(
        table.id(),
        table.bucketCount(),
        new ReaderOffsets(request.name(), request.offsets(), nowMicros),
        command);
    return getContext().propose(command.toByteArray(), Empty.class);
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

  private CompletableFuture<Empty> deleteReader(ReaderRpcs.Selection request, RpcContext call) {
    TableInfo table = resolveTable(request.table(), call, Permission.ADMIN);
    String name = Objects.requireNonNullElse(request.name(), "");
    ReaderRpcs.checkReaderName(name);
    var command = new ByteWriter();
    writeHeader(DELETE, table.id(), name, command);
    return getContext().propose(command.toByteArray(), Empty.class);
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

  private void apply(ByteReader input, boolean isCommand) {
    int version = input.readByte();
    checkState(
        version == VERSION, "reader record version %s is not the supported %s", version, VERSION);
    int type = input.readByte();
    int tableId = input.readVarInt();
    String name = input.readString();
    if (isCommand && getContext().getMetadata().findTable(tableId) == null) {
      throw new RpcException(RpcError.NOT_FOUND, "the table of reader '" + name + "' was dropped");
    }
    TreeMap<String, Reader> readers = readersByTable.computeIfAbsent(tableId, _ -> new TreeMap<>());
    if (type == DELETE) {
      readers.remove(name);
      return;
    }
    int bucketCount = input.readVarInt();
    Reader previous = readers.get(name);
    long[] offsets = previous != null ? previous.offsets() : new long[bucketCount];
    if (previous == null) {
      if (isCommand) {
        checkCapacity(bucketCount);
      }
      Arrays.fill(offsets, NO_OFFSET);
    }
    readers.put(name, new Reader(offsets, input.readLong()));
    for (int remainingCount = input.readCount(); remainingCount > 0; remainingCount--) {
      offsets[input.readVarInt()] = input.readVarLong();
    }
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

  static void writeCommit(int tableId, int bucketCount, ReaderOffsets reader, ByteWriter output) {
    writeHeader(COMMIT, tableId, reader.name(), output);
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
  }

  private static void writeHeader(int type, int tableId, String name, ByteWriter output) {
    output.writeByte(VERSION);
    output.writeByte(type);
    output.writeVarInt(tableId);
    output.writeString(name);
  }
}
