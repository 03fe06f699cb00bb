package io.lodestar.storage.index.rocks;

import static java.util.Objects.requireNonNull;

import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowIterator;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * A key range of a {@link RocksStore}. Every native call holds the lock that delays its closing.
 */
record RocksPartition(RocksEngine engine, RocksStore store, long id, long groupId)
    implements IndexEngine.Partition {

  @Override
  public long estimateRowCount() {
    return 0;
  }

  @Override
  public boolean mayContain(long sortKey, byte[] key, int keyOffset, int keyLength) {
    // keyMayExist took 48 µs of the event loop once the filters outgrew the block cache.
    return true;
  }

  byte @Nullable [] readRow(long sortKey, byte[] key) throws IOException {
    byte[] storedKey = RocksStore.encodeKey(id, sortKey, key, 0, key.length);
    byte[] storedValue = engine.callStore(store, () -> store.getDatabase().get(storedKey));
    return storedValue == null ? null : RocksStore.decodeRow(storedKey, storedValue);
  }

  @Override
  public RowIterator openIterator(long minSortKey, long maxSortKey) {
    RangeIterator iterator = new RangeIterator(minSortKey, maxSortKey);
    engine.getUsageLock().lock();
    try {
      if (!store.isClosed()) {
        iterator.snapshot = store.getDatabase().getSnapshot();
        store.getIterators().add(iterator);
      }
    } finally {
      engine.getUsageLock().unlock();
    }
    return iterator;
  }

  private final class RangeIterator extends RowIterator {
    private final long minSortKey;
    private final long maxSortKey;
    private @Nullable Snapshot snapshot;
    private @Nullable ReadOptions readOptions;
    private @Nullable RocksIterator iterator;

    RangeIterator(long minSortKey, long maxSortKey) {
      this.minSortKey = minSortKey;
      this.maxSortKey = maxSortKey;
    }

    @Override
    public boolean advance() throws IOException {
      byte[] row = engine.callStore(store, this::readNextRow);
      if (row != null) {
        setRow(row, 0);
      }
      return row != null;
    }

    @Override
    public void close() {
      engine.getUsageLock().lock();
      try {
        if (store.getIterators().remove(this)) {
          if (iterator != null) {
            iterator.close();
            requireNonNull(readOptions).close();
          }
          store.getDatabase().releaseSnapshot(snapshot);
        }
      } finally {
        engine.getUsageLock().unlock();
      }
    }

    private byte @Nullable [] readNextRow() throws RocksDBException {
      if (iterator == null) {
        readOptions = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
        iterator = store.getDatabase().newIterator(readOptions);
        iterator.seek(RocksStore.encodeKeyPrefix(id, minSortKey));
      } else if (iterator.isValid()) {
        iterator.next();
      }
      if (!iterator.isValid()) {
        iterator.status();
        return null;
      }
      byte[] storedKey = iterator.key();
      return RocksStore.getPartitionId(storedKey) == id
              && RocksStore.getSortKey(storedKey) <= maxSortKey
          ? RocksStore.decodeRow(storedKey, iterator.value())
          : null;
    }
  }
}
