package io.lodestar.storage.index.rocks;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** One open database with its native resources, and the encoding of its keys. */
final class RocksStore implements AutoCloseable {
  /** A row's key is a partition id, the sort key and the key, in bytewise order. */
  static final int KEY_PREFIX_LENGTH = 2 * Long.BYTES;

  /** The pseudo-partition, after all others, that maps partition ids to group id and state. */
  static final long STATE_PARTITION_ID = Long.MAX_VALUE;

  private static final int FILTER_BITS_PER_KEY = 10;

  private final Cache blockCache;
  private final Filter filter;
  private final Options options;
  private final RocksDB database;

  /** The iterators and snapshots that must be closed before the database. */
  private final Set<RowIterator> iterators = ConcurrentHashMap.newKeySet();

  private volatile boolean isClosed;

  RocksStore(Path path, long blockCacheBytes, boolean usesDirectIo) throws RocksDBException {
    RocksDB.loadLibrary();
    blockCache = new LRUCache(blockCacheBytes, -1, false, 0.8);
    filter = new org.rocksdb.BloomFilter(FILTER_BITS_PER_KEY);
    // The row cache holds the hot rows, so the block cache is mainly for indexes and filters.
    BlockBasedTableConfig tableConfig =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setFilterPolicy(filter)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true)
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tableConfig)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setMaxBytesForLevelBase(2L << 30)
            .setTargetFileSizeBase(128 << 20)
            .setMaxBackgroundJobs(2)
            .setUseDirectReads(usesDirectIo)
            .setUseDirectIoForFlushAndCompaction(usesDirectIo)
            .setBytesPerSync(16 << 20)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);
    try {
      database = RocksDB.open(options, path.toString());
    } catch (RocksDBException e) {
      closeOptions();
      throw e;
    }
  }

  static byte[] encodeKey(
      long partitionId, long sortKey, byte[] key, int keyOffset, int keyLength) {
    return putKeyPrefix(ByteBuffer.allocate(KEY_PREFIX_LENGTH + keyLength), partitionId, sortKey)
        .put(key, keyOffset, keyLength)
        .array();
  }

  static byte[] encodeKeyPrefix(long partitionId, long sortKey) {
    return putKeyPrefix(ByteBuffer.allocate(KEY_PREFIX_LENGTH), partitionId, sortKey).array();
  }

  @CanIgnoreReturnValue
  static ByteBuffer putKeyPrefix(ByteBuffer target, long partitionId, long sortKey) {
    return target.putLong(partitionId).putLong(sortKey ^ Long.MIN_VALUE);
  }

  static long getPartitionId(byte[] storedKey) {
    return ByteBuffer.wrap(storedKey).getLong(0);
  }

  static long getSortKey(byte[] storedKey) {
    return ByteBuffer.wrap(storedKey).getLong(Long.BYTES) ^ Long.MIN_VALUE;
  }

  /** Converts a stored key and value, which starts with the version, to {@link RowLayout}. */
  static byte[] decodeRow(byte[] storedKey, byte[] storedValue) {
    int keyLength = storedKey.length - KEY_PREFIX_LENGTH;
    int valueLength = storedValue.length - Long.BYTES;
    byte[] row = new byte[RowLayout.HEADER_LENGTH + keyLength + valueLength];
    long version = ByteBuffer.wrap(storedValue).getLong(0);
    RowLayout.writeHeader(row, 0, getSortKey(storedKey), version, keyLength, valueLength);
    System.arraycopy(storedKey, KEY_PREFIX_LENGTH, row, RowLayout.HEADER_LENGTH, keyLength);
    System.arraycopy(
        storedValue, Long.BYTES, row, RowLayout.HEADER_LENGTH + keyLength, valueLength);
    return row;
  }

  RocksDB getDatabase() {
    return database;
  }

  Options getOptions() {
    return options;
  }

  Set<RowIterator> getIterators() {
    return iterators;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      iterators.forEach(RowIterator::close);
      database.close();
      closeOptions();
    }
  }

  private void closeOptions() {
    options.close();
    filter.close();
    blockCache.close();
  }
}
