package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.RowReader;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BaseFallback;
import io.lodestar.parquet.BucketHistory;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ClientHistory;
import io.lodestar.testkit.simulation.check.ClientHistory.ScanRecord;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.PromiseViolation;
import io.lodestar.testkit.simulation.check.VersionedItem;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads cold history as of an offset and records the rows. It uses the production planner and
 * reader directly, because the client's scan blocks its thread.
 */
final class HistoryScanner {
  private final Simulation simulation;
  private final Table table;
  private final ClientContext client;
  private final ClientHistory history;
  private BaseFallback fallback = new BaseFallback();

  HistoryScanner(Simulation simulation, Table table, ClientHistory history) {
    this.simulation = simulation;
    this.table = table;
    this.history = history;
    client = getContext(table).getClient();
  }

  CompletableFuture<long[]> fetchTieredOffsets() {
    return client
        .call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(table.getInfo()))
        .thenApply(HistoryRpcs.HistoryOffsets::tieredOffsets);
  }

  /**
   * Completes with false if the blob store failed or the answering node lacks {@code endOffset}.
   */
  CompletableFuture<Boolean> scan(int bucket, long endOffset) {
    var request =
        new HistoryRpcs.PlanRequest(
            HistoryRpcs.TableReference.of(table.getInfo()),
            List.of(new OffsetRange(bucket, 0, endOffset)),
            HistoryRpcs.MAX_SLICE_COUNT,
            fallback.getUnreadableBases());
    return client
        .call(HistoryRpcs.PLAN_SCAN, request)
        .thenApply(plan -> readPlan(plan, endOffset))
        .exceptionally(
            failure -> {
              RecordingClient.checkFailure(simulation, failure, Set.of(ErrorCode.UNAVAILABLE));
              return false;
            });
  }

  private boolean readPlan(HistoryPlan plan, long endOffset) {
    HistoryPlan.BucketPlan bucketPlan = plan.buckets().getFirst();
    if (bucketPlan.endOffset() < endOffset) {
      return false;
    }
    BucketHistory files = PlanSlices.getHistory(plan, bucketPlan, endOffset);
    Map<ItemKey, VersionedItem> rows = new TreeMap<>();
    var view = new RowReader(table.getSchema());
    try (var reader = new AsOfReader(client.getFileOpener(), table.getSchema(), List.of(files))) {
      while (reader.next()) {
        reader.readRow(view);
        Row row = Row.copyOf(view);
        var item = new VersionedItem(ItemTable.toItem(row), reader.getVersion());
        if (rows.put(ItemTable.toKey(row), item) != null) {
          throw new PromiseViolation("P4: history has two rows for %s", ItemTable.toKey(row));
        }
      }
    } catch (IOException e) {
      fallback.recordFailure(e, List.of(files));
      return false;
    }
    fallback = new BaseFallback();
    history.recordScan(new ScanRecord(bucketPlan.bucket(), endOffset, rows));
    return true;
  }
}
