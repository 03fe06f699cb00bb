package io.lodestar.storage.index.runs;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.storage.index.engine.ValueFilter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The compressors of a shard's tables, whose buckets share their symbols. Thread-safe. */
final class TableCompressors {
  private final boolean isEnabled;
  private final AtomicLong lastErasureNumber = new AtomicLong();
  private final Map<Integer, TableCompressor> compressorsByTableId = new ConcurrentHashMap<>();

  /** The tables that had runs at the last call of {@link #removeDroppedTables}. */
  private Set<Integer> storedTableIds = Set.of();

  TableCompressors(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  TableCompressor getCompressor(long groupId) {
    return compressorsByTableId.computeIfAbsent(
        GroupIds.getTableId(groupId),
        _ -> new TableCompressor(isEnabled, lastErasureNumber.get(), /* filter= */ null));
  }

  long getLastErasureNumber() {
    return lastErasureNumber.get();
  }

  /** Starts the table's symbols anew for an erasure, and returns the number of that. */
  long replaceCompressor(int tableId, @Nullable ValueFilter filter) {
    long erasureNumber = lastErasureNumber.incrementAndGet();
    compressorsByTableId.put(tableId, new TableCompressor(isEnabled, erasureNumber, filter));
    return erasureNumber;
  }

  /** Continues with the newest of the recovered symbols, unless compression is off. */
  void adoptSymbols(long groupId, long fileId, StoredSymbols symbols) {
    if (isEnabled) {
      getCompressor(groupId).adoptSymbols(fileId, symbols);
    }
  }

  /** Forgets the tables whose last partition has gone. Confined to the merge executor. */
  void removeDroppedTables(List<RunPartition> partitions) {
    Set<Integer> tableIds =
        partitions.stream()
            .map(partition -> GroupIds.getTableId(partition.getGroupId()))
            .collect(Collectors.toSet());
    compressorsByTableId
        .keySet()
        .removeIf(id -> storedTableIds.contains(id) && !tableIds.contains(id));
    storedTableIds = tableIds;
  }
}
