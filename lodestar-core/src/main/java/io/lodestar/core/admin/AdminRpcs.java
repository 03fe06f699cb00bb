package io.lodestar.core.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The routing and administration calls, which the control endpoint of every node serves. All can be
 * retried: a call that changes a table carries a random {@code requestId}, and its repetition gets
 * the original result.
 *
 * <p>An attempt can arrive long after its caller has moved on. A change therefore also carries what
 * {@link #GET_GENERATION} returned before its first attempt, and is refused if its {@code
 * tableUuid} was dropped, or if another call has changed the same subject after {@code
 * baseVersion}.
 */
public final class AdminRpcs {
  /**
   * Asks where the buckets of a table are.
   *
   * @param knownVersion the {@link TableRouting#version} that the caller has, or 0
   * @param fresh whether the node first fetches the controller's newest metadata, if it can reach
   *     the controller; use it to open a table or to look for a new column, not after each refusal
   * @param query null to open the table, which returns all buckets of a small table and a few of a
   *     large one
   * @param tableUuid if a live table has it, selects that one, even if it was renamed
   */
  public record GetRouting(
      String table,
      long knownVersion,
      boolean fresh,
      @Nullable PlacementQuery query,
      @Nullable UUID tableUuid) {
    private static final int MAX_SMALL_BUCKET_COUNT = 256;
    private static final int SAMPLE_BUCKET_COUNT = 4;

    public static GetRouting forOpening(String table) {
      return forOpening(table, null);
    }

    public static GetRouting forOpening(String table, @Nullable UUID tableUuid) {
      return new GetRouting(table, 0, /* fresh= */ true, null, tableUuid);
    }

    /** Returns what to answer, given that the name now belongs to {@code current}. */
    public PlacementQuery getQuery(TableInfo current) {
      if (query != null && query.tableId() == current.id()) {
        return query;
      }
      return new PlacementQuery(
          current.id(),
          0,
          current.bucketCount() <= MAX_SMALL_BUCKET_COUNT
              ? null
              : IntStream.range(0, SAMPLE_BUCKET_COUNT).boxed().toList());
    }
  }

  /**
   * Selects those of {@code buckets}, or for null of all buckets, whose placement changed after
   * {@code baseVersion}.
   */
  public record PlacementQuery(int tableId, long baseVersion, @Nullable List<Integer> buckets) {
    /** Returns the selected numbers, after checking them against {@code bucketCount}. */
    public int[] listBuckets(int bucketCount) {
      if (buckets == null) {
        return IntStream.range(0, bucketCount).toArray();
      }
      for (Integer bucket : buckets) {
        checkArgument(
            bucket != null && bucket >= 0 && bucket < bucketCount,
            "bucket %s is outside 0..%s",
            bucket,
            bucketCount - 1);
      }
      return buckets.stream().mapToInt(Integer::intValue).toArray();
    }
  }

  /**
   * Asks whether a replica leads its bucket.
   *
   * @param namedSchemaVersion null, or a schema version since which the table must not have been
   *     renamed
   */
  public record ProbeBucket(UUID tableUuid, long groupId, @Nullable Integer namedSchemaVersion) {}

  /**
   * Resolves a name for an administration call.
   *
   * @param table a table's name, or {@code *} for a change to a node
   * @param elapsedNanos a lower bound of the time since the call began
   */
  public record GetGeneration(String table, long elapsedNanos) {}

  /**
   * What a name refers to.
   *
   * @param version the metadata's version when the call began
   * @param tableUuid null if the name is free
   * @param retentionMicros that table's retention, of which other nodes may know an older value
   */
  public record Generation(
      long version, @Nullable UUID tableUuid, boolean createdDuringCall, long retentionMicros) {
    public Generation(long version, @Nullable UUID tableUuid) {
      this(version, tableUuid, /* createdDuringCall= */ false, RetentionOption.FOREVER_MICROS);
    }
  }

  /** {@code requestId} becomes the table's UUID. */
  public record CreateTable(
      UUID requestId,
      String table,
      Schema schema,
      int bucketCount,
      int replicaCount,
      Map<String, String> options,
      long baseVersion) {}

  /** {@code purge} deletes the history too, instead of keeping it for a restore. */
  public record DropTable(UUID requestId, String table, UUID tableUuid, boolean purge) {}

  /**
   * Applies one schema change.
   *
   * @param baseVersion ignored for an added column, which refers to no existing one
   * @param knownSchemaId the schema that the client knew before the call, or 0. If the table still
   *     has it, no change overlaps the call, which a restarted controller cannot otherwise tell.
   */
  public record AlterColumns(
      UUID requestId,
      String table,
      UUID tableUuid,
      long baseVersion,
      SchemaChange change,
      int knownSchemaId) {
    public AlterColumns(
        UUID requestId, String table, UUID tableUuid, long baseVersion, SchemaChange change) {
      this(requestId, table, tableUuid, baseVersion, change, 0);
    }
  }

  public record RenameTable(
      UUID requestId, String table, UUID tableUuid, long baseVersion, String newName) {}

  /** Sets the named options and keeps the others. An empty value removes its option. */
  public record SetTableOptions(
      UUID requestId,
      String table,
      UUID tableUuid,
      long baseVersion,
      Map<String, String> options) {}

  /** Asks for the tables whose names follow {@code cursor}, which is empty at first. */
  public record ListTables(String cursor) {}

  /**
   * Some tables that the caller may describe, by name. {@code nextCursor} is null after the last.
   */
  public record TableList(List<TableInfo> tables, @Nullable String nextCursor) {}

  /** The names that the caller may describe, in order; {@code unconfirmed} as in a routing. */
  public record TableNames(List<String> names, boolean unconfirmed) {}

  /** The dropped tables that the caller may describe, oldest first. */
  public record DroppedTableList(List<DroppedTable> tables) {}

  public record PurgeTable(String table, UUID tableUuid) {}

  /** {@code cancel} returns a draining node to service. */
  public record DrainNode(UUID requestId, int nodeId, boolean cancel, long baseVersion) {}

  /**
   * {@code lost} declares that the node and its disk will never return, which needs no controller
   * majority. Otherwise the node must hold no replica.
   */
  public record RemoveNode(int nodeId, boolean lost) {}

  /**
   * Needs the controller only for a table that the node has never known. Fails with {@code
   * NOT_FOUND} if the table does not exist, and with {@code UNAVAILABLE} if the node cannot tell.
   */
  public static final RpcMethod<GetRouting, TableRouting> GET_ROUTING =
      RpcMethod.of(
          "admin.getRouting", GetRouting.class, TableRouting.class, Permission.AUTHENTICATED);

  /**
   * Served by a bucket's shard. Succeeds only if a majority proves that the bucket has no fence.
   */
  public static final RpcMethod<ProbeBucket, Empty> PROBE_BUCKET =
      RpcMethod.of("admin.probeBucket", ProbeBucket.class, Empty.class, Permission.AUTHENTICATED);

  /** Reflects every acknowledged change, and so needs the controller. */
  public static final RpcMethod<ListTables, TableList> LIST_TABLES =
      RpcMethod.of("admin.listTables", ListTables.class, TableList.class, Permission.AUTHENTICATED);

  /** Needs no controller. */
  public static final RpcMethod<Empty, TableNames> LIST_TABLE_NAMES =
      RpcMethod.of("admin.listTableNames", Empty.class, TableNames.class, Permission.AUTHENTICATED);

  /** Reflects every change that was acknowledged before the call. */
  public static final RpcMethod<GetGeneration, Generation> GET_GENERATION =
      RpcMethod.ofTable(
          "admin.getGeneration",
          GetGeneration.class,
          Generation.class,
          Permission.ADMIN,
          GetGeneration::table);

  public static final RpcMethod<CreateTable, TableInfo> CREATE_TABLE =
      RpcMethod.ofTable(
          "admin.createTable",
          CreateTable.class,
          TableInfo.class,
          Permission.ADMIN,
          CreateTable::table);

  /** Returns the table as it was, once no bucket can serve and the name is free. */
  public static final RpcMethod<DropTable, TableInfo> DROP_TABLE =
      RpcMethod.ofTable(
          "admin.dropTable", DropTable.class, TableInfo.class, Permission.ADMIN, DropTable::table);

  public static final RpcMethod<Empty, DroppedTableList> LIST_DROPPED_TABLES =
      RpcMethod.of(
          "admin.listDroppedTables", Empty.class, DroppedTableList.class, Permission.AUTHENTICATED);

  /** Deletes a dropped table permanently. Does nothing to any other table. */
  public static final RpcMethod<PurgeTable, Empty> PURGE_TABLE =
      RpcMethod.ofTable(
          "admin.purgeTable", PurgeTable.class, Empty.class, Permission.ADMIN, PurgeTable::table);

  public static final RpcMethod<AlterColumns, TableInfo> ALTER_COLUMNS =
      RpcMethod.ofTable(
          "admin.alterColumns",
          AlterColumns.class,
          TableInfo.class,
          Permission.ADMIN,
          AlterColumns::table);

  /** The caller needs the same permission on the new name. */
  public static final RpcMethod<RenameTable, TableInfo> RENAME_TABLE =
      RpcMethod.ofTable(
          "admin.renameTable",
          RenameTable.class,
          TableInfo.class,
          Permission.ADMIN,
          RenameTable::table);

  public static final RpcMethod<SetTableOptions, TableInfo> SET_TABLE_OPTIONS =
      RpcMethod.ofTable(
          "admin.setTableOptions",
          SetTableOptions.class,
          TableInfo.class,
          Permission.ADMIN,
          SetTableOptions::table);

  /** Lists the nodes and their health. Needs no controller. */
  public static final RpcMethod<Empty, ClusterStatus> GET_CLUSTER_STATUS =
      RpcMethod.of(
          "admin.getClusterStatus", Empty.class, ClusterStatus.class, Permission.AUTHENTICATED);

  /** Starts to move all replicas off a node. {@link #GET_CLUSTER_STATUS} shows the progress. */
  public static final RpcMethod<DrainNode, Empty> DRAIN_NODE =
      RpcMethod.of("admin.drainNode", DrainNode.class, Empty.class, Permission.ADMIN);

  public static final RpcMethod<RemoveNode, Empty> REMOVE_NODE =
      RpcMethod.of("admin.removeNode", RemoveNode.class, Empty.class, Permission.ADMIN);

  private AdminRpcs() {}
}
