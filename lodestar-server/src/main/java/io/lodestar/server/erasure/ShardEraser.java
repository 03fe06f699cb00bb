package io.lodestar.server.erasure;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.ErasureOption;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.IndexRecovery;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link TableEraser} for each table with a retention, whether or not the shard hosts it
 * now. Used on the shard's loop. See journal/erasure.md.
 */
public final class ShardEraser implements ChangelogListener {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeContext node;
  private final ErasureLedger ledger;
  private final SortedMap<Integer, TableEraser> tables = new TreeMap<>();
  private @Nullable Shard shard;
  private long metadataVersion = -1;

  /** {@link #attachShard} must follow, before any bucket opens. */
  public ShardEraser(NodeContext node, Wal wal) {
    this.node = node;
    ledger = new ErasureLedger(wal);
  }

  /** Returns a recovery that first records that it may bring older values, and their symbols. */
  public IndexRecovery wrapRecovery(IndexRecovery recovery) {
    return target -> {
      TableEraser table = tables.get(target.getChangelog().getTable().id());
      if (table == null) {
        recovery.startRecovery(target);
        return;
      }
      table.invalidate(getNowMicros());
      ledger.writeChanges();
      ledger.runWhenDurable(
          () -> {
            if (target.isActive()) {
              recovery.startRecovery(target);
            }
          });
    };
  }

  public void attachShard(Shard newShard) {
    shard = newShard;
    for (int tableId : ledger.listTableIds()) {
      tables.put(tableId, new TableEraser(newShard, ledger, tableId));
    }
    if (newShard.getWal().hasLostData()) {
      tables.values().forEach(table -> table.invalidate(getNowMicros()));
      ledger.writeChanges();
    }
    newShard
        .getWal()
        .setErasableGroups(groupId -> tables.containsKey(GroupIds.getTableId(groupId)));
    newShard.addChangelogListener(this);
    newShard.getLoop().schedule(POLL_INTERVAL_NANOS, this::poll);
  }

  /** Returns nothing if the files hold no more than the history that {@code request} describes. */
  Optional<ErasureBound> findBound(ShardInspector.InspectionRequest request) {
    TableEraser table = tables.get(request.tableId());
    return table == null
        ? Optional.of(new ErasureBound(0, "has not learned of the table's retention"))
        : table.findBound(request);
  }

  @Override
  public void onOpen(Changelog changelog) {
    updateTables();
    TableEraser table = tables.get(changelog.getTable().id());
    if (table != null) {
      table.addBucket(
          requireNonNull(getShard().findBucket(changelog.getGroupId())), getNowMicros());
    }
    ledger.writeChanges();
  }

  @Override
  public void onClose(Changelog changelog) {
    TableEraser table = tables.get(changelog.getTable().id());
    if (table != null && !getShard().isClosed()) {
      table.removeBucket(changelog.getBucket(), getNowMicros());
      ledger.writeChanges();
    }
  }

  private void poll() {
    if (getShard().isClosed()) {
      return;
    }
    getShard().getLoop().schedule(POLL_INTERVAL_NANOS, this::poll);
    // A starting node has no open bucket, and its cluster time is 0.
    if (!getShard().hasMetadata() || getNowMicros() == 0) {
      return;
    }
    updateTables();
    long nowMicros = getNowMicros();
    Supplier<Set<Integer>> unopenedTableIds = Suppliers.memoize(this::findTablesOfUnopenedReplicas);
    for (int tableId : List.copyOf(tables.keySet())) {
      TableEraser table = requireNonNull(tables.get(tableId));
      table.poll(nowMicros, () -> unopenedTableIds.get().contains(tableId));
      if (table.isFinished()) {
        removeTable(tableId);
      }
    }
    ledger.writeChanges();
  }

  /** A node keeps a former replica until it is sure that its metadata is current. */
  private Set<Integer> findTablesOfUnopenedReplicas() {
    LongStream logGroupIds =
        getShard().getWal().listGroups().stream()
            .filter(log -> log.getLastIndex() > 0)
            .mapToLong(GroupLog::getGroupId);
    return LongStream.concat(logGroupIds, Arrays.stream(getShard().getIndex().getGroupIds()))
        .filter(groupId -> getShard().findBucket(groupId) == null)
        .mapToObj(GroupIds::getTableId)
        .collect(Collectors.toSet());
  }

  private void updateTables() {
    ClusterMetadata metadata = node.metadata().get();
    if (metadata.version() == metadataVersion) {
      return;
    }
    metadataVersion = metadata.version();
    for (TableMetadata table : metadata.tables().values()) {
      TableInfo info = table.info();
      if (ErasureOption.getMicros(info) == RetentionOption.FOREVER_MICROS) {
        removeTable(info.id());
      } else {
        if (!tables.containsKey(info.id())) {
          addTable(info);
        }
        requireNonNull(tables.get(info.id())).setTable(info);
      }
    }
    tables.forEach(
        (tableId, table) -> {
          if (metadata.isTableRemoved(tableId)) {
            table.markRemoved();
          }
        });
  }

  /** The table may be older than its retention, and have left values anywhere. */
  private void addTable(TableInfo info) {
    ledger.putRecord(
        info.id(), ErasureRecord.ofUnknown(ErasureOption.getMicros(info), Long.MAX_VALUE));
    var table = new TableEraser(getShard(), ledger, info.id());
    tables.put(info.id(), table);
    table.invalidate(getNowMicros());
    for (Bucket bucket : getShard().getBuckets()) {
      if (bucket.getTable().id() == info.id()) {
        table.addBucket(bucket, getNowMicros());
      }
    }
    getShard().getWal().discardSymbols();
  }

  private void removeTable(int tableId) {
    TableEraser table = tables.remove(tableId);
    if (table != null) {
      table.abortSweep();
      ledger.removeRecord(tableId);
    }
  }

  private Shard getShard() {
    return requireNonNull(shard);
  }

  private long getNowMicros() {
    return node.clock().readTime().micros();
  }
}
