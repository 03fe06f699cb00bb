package io.lodestar.server.erasure;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.Json;
import io.lodestar.server.replication.TableWatermark;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's {@link ErasureRecord}s in the hard state of a reserved WAL group. They are so
 * ordered with the entries that they describe, and are lost or restored together with those.
 */
final class ErasureLedger {
  private static final long GROUP_ID = GroupIds.getCompanion(TableWatermark.GROUP_ID);
  private static final int FORMAT_VERSION = 1;

  private record Content(int formatVersion, SortedMap<Integer, ErasureRecord> tables) {}

  private final Wal wal;
  private final SortedMap<Integer, ErasureRecord> records;
  private boolean hasChanges;
  private int unsyncedWriteCount;

  ErasureLedger(Wal wal) {
    this.wal = wal;
    GroupLog log = wal.getGroup(GROUP_ID);
    Content content =
        log == null || log.getHardState().length == 0
            ? new Content(FORMAT_VERSION, new TreeMap<>())
            : Json.decode(log.getHardState(), Content.class);
    checkState(
        content.formatVersion() == FORMAT_VERSION,
        "the erasure ledger has formatVersion=%s; expected %s",
        content.formatVersion(),
        FORMAT_VERSION);
    records = content.tables();
  }

  List<Integer> listTableIds() {
    return List.copyOf(records.keySet());
  }

  @Nullable ErasureRecord findRecord(int tableId) {
    return records.get(tableId);
  }

  void putRecord(int tableId, ErasureRecord record) {
    hasChanges |= !record.equals(records.put(tableId, record));
  }

  void removeRecord(int tableId) {
    hasChanges |= records.remove(tableId) != null;
  }

  /** Appends the changes to the WAL, before any later record, and starts a sync. */
  void writeChanges() {
    if (hasChanges) {
      hasChanges = false;
      GroupLog log = wal.getGroup(GROUP_ID);
      (log == null ? wal.createGroup(GROUP_ID) : log)
          .setHardState(Json.encode(new Content(FORMAT_VERSION, records)));
      unsyncedWriteCount++;
      wal.sync(() -> unsyncedWriteCount--);
    }
  }

  /** Runs {@code task} once the written changes are durable, which may be during this call. */
  void runWhenDurable(Runnable task) {
    if (unsyncedWriteCount == 0) {
      task.run();
    } else {
      wal.sync(task);
    }
  }
}
