package io.lodestar.core.history;

import io.lodestar.core.admin.IncompleteRestore;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The history calls of every node's control endpoint. A node answers them from the blob store, so
 * they need no controller majority. All are idempotent. They fail with {@code NOT_FOUND} for a
 * dropped table, and with {@code UNAVAILABLE} while the blob store fails or the node does not know
 * the table yet.
 */
public final class HistoryRpcs {
  /** The greatest number of changelog slices in one plan. */
  public static final int MAX_SLICE_COUNT = 10_000;

  /** Identifies a table. The UUID protects against an id from another cluster. */
  public record TableReference(int id, UUID uuid) {
    public static TableReference of(TableInfo table) {
      return new TableReference(table.id(), table.uuid());
    }
  }

  /**
   * Asks for at most {@code maxSliceCount} changelog slices for each of {@code ranges}.
   *
   * @param unreadableBases by bucket, the end offset of a base that the caller could not read. A
   *     scan is planned from an older one, unless retention has left none, and the cluster repairs
   *     the base.
   */
  public record PlanRequest(
      TableReference table,
      List<OffsetRange> ranges,
      int maxSliceCount,
      SortedMap<Integer, Long> unreadableBases) {
    public PlanRequest(TableReference table, List<OffsetRange> ranges, int maxSliceCount) {
      this(table, ranges, maxSliceCount, new TreeMap<>());
    }
  }

  /** Asks where the first change with a timestamp of at least {@code timestampMicros} is. */
  public record TimeRequest(TableReference table, List<Integer> buckets, long timestampMicros) {}

  /** Asks for about {@code splitCount} splits of the rows as of {@code endOffsets}, by bucket. */
  public record SplitRequest(
      TableReference table, SortedMap<Integer, Long> endOffsets, int splitCount) {}

  /** Every row is in one range, and a split has at most one range of a bucket. */
  public record SplitResponse(List<List<VersionRange>> splits) {}

  /** The bounds of cold history, indexed by bucket, its epochs, and each bucket's last terms. */
  public record HistoryOffsets(
      long[] earliestOffsets,
      long[] tieredOffsets,
      EpochHistory epochs,
      Map<Integer, TermLog> terms) {}

  public static final RpcMethod<TableReference, HistoryOffsets> GET_OFFSETS =
      declare("history.getOffsets", TableReference.class, HistoryOffsets.class);

  /** Asks for the first unexpired offsets of {@code buckets}. */
  public record EarliestRequest(TableReference table, List<Integer> buckets) {}

  /** The earliest offsets by bucket, where they are above 0. */
  public record EarliestOffsets(Map<Integer, Long> offsets) {}

  /** Unlike {@link #GET_OFFSETS}, it succeeds while the blob store is down. */
  public static final RpcMethod<EarliestRequest, EarliestOffsets> GET_EARLIEST_OFFSETS =
      declare("history.getEarliestOffsets", EarliestRequest.class, EarliestOffsets.class);

  /** Names a file of a plan, without the query of its URL. */
  public record CheckFile(TableReference table, String location) {}

  /** Has a changelog file repaired, if the node cannot read it either. */
  public static final RpcMethod<CheckFile, Empty> CHECK_FILE =
      declare("history.checkFile", CheckFile.class, Empty.class);

  /** Plans the tiered part of each range. An end offset may be {@link Long#MAX_VALUE}. */
  public static final RpcMethod<PlanRequest, HistoryPlan> PLAN_CHANGES =
      declare("history.planChanges", PlanRequest.class, HistoryPlan.class);

  /**
   * Plans the rows as of each range's end offset: the newest base at or below it, and the tiered
   * changes from there. The ranges' start offsets are ignored.
   */
  public static final RpcMethod<PlanRequest, HistoryPlan> PLAN_SCAN =
      declare("history.planScan", PlanRequest.class, HistoryPlan.class);

  /** Divides a scan into splits that read about the same number of rows and changes. */
  public static final RpcMethod<SplitRequest, SplitResponse> SPLIT_SCAN =
      declare("history.splitScan", SplitRequest.class, SplitResponse.class);

  /**
   * Narrows a time down to at most one slice per bucket. The offset of the first change at or after
   * the time is in {@code [startOffset, endOffset]}, and is found in the slice's timestamp column.
   * Without a slice it is {@code startOffset}; if that equals {@code tieredOffset}, all tiered
   * changes are older and the search continues in the hot log. {@code expired} means that the
   * offset is below {@code earliestOffset}.
   */
  public static final RpcMethod<TimeRequest, HistoryPlan> PLAN_TIME =
      declare("history.planTime", TimeRequest.class, HistoryPlan.class);

  /**
   * Asks for a new table {@code table} with a copy of another's history.
   *
   * @param source the UUID or the name of a table in the cluster's blob store
   * @param maxTimestampMicros the greatest timestamp of the changes to restore
   * @param replicaCount 0 for that of the source
   * @param baseVersion as in {@code AdminRpcs.CreateTable}
   * @param tieredOnly whether to leave out the changes of a live source that are not tiered
   * @param skipsOldHistory whether each bucket's history starts at its newest base
   * @param endOffsets for a live source, the offsets that the copy must reach, by bucket; null
   *     until a {@link RestoreStatus} has asked for them. Without a time, they are a cut unless
   *     {@code ignoresTransactions}.
   * @param ignoresTransactions whether the copy may have part of a transaction
   * @param cutId the published cut of a {@link RestorePlan}, or null to choose one
   */
  public record RestoreTable(
      UUID requestId,
      String table,
      String source,
      long maxTimestampMicros,
      int replicaCount,
      long baseVersion,
      boolean tieredOnly,
      boolean skipsOldHistory,
      long @Nullable [] endOffsets,
      boolean ignoresTransactions,
      @Nullable Long cutId) {
    /** Returns this request for the changes of {@code liveSource} below {@code newEndOffsets}. */
    public RestoreTable withEndOffsets(TableInfo liveSource, long[] newEndOffsets) {
      return new RestoreTable(
          requestId,
          table,
          liveSource.uuid().toString(),
          maxTimestampMicros,
          replicaCount,
          baseVersion,
          tieredOnly,
          skipsOldHistory,
          newEndOffsets,
          ignoresTransactions,
          cutId);
    }
  }

  /**
   * The state of a restore.
   *
   * @param table the restored table, or null while its current rows are being copied
   * @param liveSource if not null, nothing has started: the request must be repeated with the end
   *     offsets of this table
   */
  public record RestoreStatus(@Nullable TableInfo table, @Nullable TableInfo liveSource) {}

  /** Starts a restore, or reports on it. Unlike the other calls, it needs the controller. */
  public static final RpcMethod<RestoreTable, RestoreStatus> RESTORE_TABLE =
      RpcMethod.of(
          "history.restoreTable", RestoreTable.class, RestoreStatus.class, Permission.ADMIN);

  /** Asks at which cut to restore {@code sources}. The fields are those of {@link RestoreTable}. */
  public record PlanRestores(
      UUID requestId, List<String> sources, long maxTimestampMicros, boolean tieredOnly) {}

  /**
   * What the restores of several tables share. Both maps are by source.
   *
   * @param isReady if false, the call must be repeated
   * @param liveSources the tables of which the caller takes a cut itself
   * @param cutIds the published cut of each source that needs one
   */
  public record RestorePlan(
      boolean isReady, Map<String, TableInfo> liveSources, Map<String, Long> cutIds) {}

  /** It needs the controller, and changes nothing. */
  public static final RpcMethod<PlanRestores, RestorePlan> PLAN_RESTORES =
      RpcMethod.of("history.planRestores", PlanRestores.class, RestorePlan.class, Permission.ADMIN);

  /** The result of {@link #LIST_RESTORES}. */
  public record RestoreList(List<IncompleteRestore> restores) {}

  /** Lists the restores that do not own every file yet. It needs the controller. */
  public static final RpcMethod<Empty, RestoreList> LIST_RESTORES =
      RpcMethod.of("history.listRestores", Empty.class, RestoreList.class, Permission.ADMIN);

  /** Asks for the tables after {@code cursor}, which is empty at first. */
  public record ListRestorable(String cursor) {}

  /** Some tables, by name. {@code nextCursor} is null after the last. */
  public record RestorablePage(List<RestorableTable> tables, @Nullable String nextCursor) {}

  /** Lists the tables in the blob store, of any cluster. It needs the controller. */
  public static final RpcMethod<ListRestorable, RestorablePage> LIST_RESTORABLE =
      RpcMethod.of(
          "history.listRestorable", ListRestorable.class, RestorablePage.class, Permission.ADMIN);

  private HistoryRpcs() {}

  /** The handler checks the read permission, once it has resolved the table's name. */
  private static <Q, R> RpcMethod<Q, R> declare(String name, Class<Q> request, Class<R> response) {
    return RpcMethod.of(name, request, response, Permission.AUTHENTICATED);
  }
}
