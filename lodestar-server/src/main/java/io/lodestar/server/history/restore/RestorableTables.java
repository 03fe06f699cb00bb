package io.lodestar.server.history.restore;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import io.lodestar.core.admin.RestorableTable;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.HistoryRpcs.RestorablePage;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.PartialHeads;
import io.lodestar.history.metadata.Segment;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.NodeHistory;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.repair.FinalMarkerRepairer;
import io.lodestar.server.history.state.RetainedTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lists the tables in the blob store, on the controller's leader. It first writes the lost newest
 * markers of this cluster's tables again, on which the runbook's backup relies.
 */
public final class RestorableTables {
  /** Each table takes about four blob requests. */
  private static final int PAGE_SIZE = 16;

  private final LeaderContext context;
  private final IntFunction<TablePublisher> publishers;

  public RestorableTables(LeaderContext context, IntFunction<TablePublisher> publishers) {
    this.context = context;
    this.publishers = publishers;
  }

  public CompletableFuture<RestorablePage> listTables(HistoryRpcs.ListRestorable request) {
    checkArgument(request.cursor() != null, "the request has no cursor");
    NodeHistory service = context.getService();
    // A listing does not bind a new cluster to its store, whose location may still be mistyped.
    HistoryStore store =
        context.getState().findStoreId() == null
            ? new HistoryStore(service.getUncheckedBlobStore(), 0)
            : service.getReader().getStore();
    Map<UUID, RetainedTable> retainedTables = Map.copyOf(context.getState().getRetainedTables());
    Map<UUID, Marker> liveMarkers = new HashMap<>();
    context
        .getController()
        .getMetadata()
        .tables()
        .forEach(
            (id, table) ->
                liveMarkers.put(table.info().uuid(), publishers.apply(id).getLastMarker()));
    return service
        .readBlobStore(() -> readPage(store, request.cursor(), retainedTables, liveMarkers))
        .thenCompose(
            page -> context.getController().confirmLeadership().thenApply(_ -> addStates(page)));
  }

  private static RestorablePage readPage(
      HistoryStore store,
      String cursor,
      Map<UUID, RetainedTable> retainedTables,
      Map<UUID, Marker> liveMarkers) {
    List<String> registrations =
        store.listRegistrations().stream()
            .filter(registration -> registration.compareTo(cursor) > 0)
            .limit(PAGE_SIZE)
            .toList();
    List<RestorableTable> tables = new ArrayList<>();
    for (String registration : registrations) {
      int separator = registration.indexOf('/');
      UUID uuid = UUID.fromString(registration.substring(separator + 1));
      String name = registration.substring(0, separator);
      RetainedTable retained = retainedTables.get(uuid);
      FinalMarkerRepairer.repairMarker(store, uuid, retained);
      long minChangeCount = retained == null ? 0 : retained.changeCount();
      Marker liveMarker = liveMarkers.get(uuid);
      if (liveMarker != null) {
        FinalMarkerRepairer.writeMissingMarker(store, uuid, liveMarker);
        minChangeCount = liveMarker.countChanges();
      }
      Head head;
      try {
        if (store.isUnregistered(uuid)) {
          continue;
        }
        head = store.getTable(uuid).withPrivateCache(0).findLatestHead();
      } catch (RuntimeException e) {
        if (!DamagedObjects.isDamage(e)) {
          throw e;
        }
        tables.add(createDamagedTable(name, uuid, e.getMessage()));
        continue;
      }
      long changeCount = head == null ? 0 : Arrays.stream(head.tiered().offsets()).sum();
      if (changeCount < minChangeCount) {
        tables.add(
            createDamagedTable(
                name,
                uuid,
                "the blob store lacks the newest markers: found %d changes; expected %d"
                    .formatted(changeCount, minChangeCount)));
      } else if (head != null && !PartialHeads.isPartial(head, name)) {
        long lastTimestamp = Longs.max(head.tiered().timestamps());
        tables.add(
            new RestorableTable(
                name,
                uuid,
                RestorableTable.State.EXTERNAL,
                lastTimestamp == 0 ? null : lastTimestamp,
                head.segments().stream().mapToLong(Segment::byteCount).sum(),
                head.countBorrowedBytes(),
                null));
      }
    }
    return new RestorablePage(
        tables, registrations.size() < PAGE_SIZE ? null : registrations.getLast());
  }

  private static RestorableTable createDamagedTable(
      String name, UUID uuid, @Nullable String error) {
    return new RestorableTable(name, uuid, RestorableTable.State.EXTERNAL, null, 0, 0, error);
  }

  private RestorablePage addStates(RestorablePage page) {
    List<RestorableTable> tables = new ArrayList<>();
    for (RestorableTable table : page.tables()) {
      RestorableTable.State state = findState(table.uuid());
      if (state != null) {
        tables.add(
            new RestorableTable(
                table.name(),
                table.uuid(),
                state,
                table.lastChangeMicros(),
                table.changelogBytes(),
                table.borrowedBytes(),
                table.error()));
      }
    }
    return new RestorablePage(tables, page.nextCursor());
  }

  /** Returns null for a table that is being purged. */
  private RestorableTable.@Nullable State findState(UUID uuid) {
    if (context.getState().isPurged(uuid)) {
      return null;
    }
    TableMetadata table = context.findTable(uuid);
    if (table != null) {
      TableDrop drop = table.drop();
      if (drop == null) {
        return RestorableTable.State.LIVE;
      }
      return drop.purge() ? null : RestorableTable.State.DROPPED;
    }

    return context.getState().getRetainedTables().containsKey(uuid)
        ? RestorableTable.State.DROPPED
        : RestorableTable.State.EXTERNAL;
  }
}
