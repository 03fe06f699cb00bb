package io.lodestar.storage.index.rocks;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.RowLookup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a shard in one RocksDB database. A commit is one ingested table file, so it is atomic and
 * needs neither RocksDB's WAL nor its memtable. Files span buckets, so corruption discards them
 * all.
 */
public final class RocksEngine implements IndexEngine {
  /** A native call. */
  interface Call<T> {
    @Nullable T run() throws RocksDBException, IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RocksEngine.class);
  private static final String INGESTED_FILE_NAME = "flush.tmp";
  private static final int MAX_LEVEL0_FILE_COUNT = 24;

  private final Path path;
  private final long blockCacheBytes;
  private final boolean usesDirectIo;
  private final ReadWriteLock storeLock = new ReentrantReadWriteLock();
  private final Set<RocksPartition> partitions = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastPartitionId = new AtomicLong();
  private final AtomicLong flushedBytes = new AtomicLong();
  private volatile @Nullable RocksStore currentStore;
  private volatile CorruptionListener listener = (partition, cause) -> {};
  private volatile boolean isBacklogged;
  private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(0);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(0);

  public RocksEngine(Path path, long blockCacheBytes, boolean usesDirectIo) {
    this.usesDirectIo = usesDirectIo;
    this.path = path;
    this.blockCacheBytes = blockCacheBytes;
  }

  @Override
  public List<StoredBucket> recoverBuckets(CorruptionListener corruptionListener)
      throws IOException {
    listener = corruptionListener;
    Files.createDirectories(path);
    try {
      currentStore = new RocksStore(path, blockCacheBytes, usesDirectIo);
      return readBuckets(getStore());
    } catch (RocksDBException e) {
      // RocksDB reports a missing file as an I/O error.
      if (!isCorruption(e) && !String.valueOf(e.getMessage()).contains("No such file")) {
        throw new IOException("cannot open the index in " + path, e);
      }
      LOG.error("Discarding the index in {}: {}", path, e.getMessage());
      recreateStore();
      return List.of();
    }
  }

  @Override
  public Partition createPartition(long groupId) {
    RocksPartition partition =
        new RocksPartition(this, getStore(), lastPartitionId.incrementAndGet(), groupId);
    partitions.add(partition);
    return partition;
  }

  @Override
  public void commit(List<Update> updates, List<Partition> droppedPartitions) throws IOException {
    RocksStore store = getStore();
    // Partitions of a discarded store have been reported as corrupt, and are skipped.
    TreeMap<Long, Update> updatesById = new TreeMap<>();
    TreeMap<Long, byte[]> statesById = new TreeMap<>();
    for (Update update : updates) {
      if (update.partition() instanceof RocksPartition partition
          && partition.store().equals(store)) {
        updatesById.put(partition.id(), update);
        statesById.put(
            partition.id(),
            ByteBuffer.allocate(Long.BYTES + update.state().length)
                .putLong(partition.groupId())
                .put(update.state())
                .array());
      }
    }
    droppedPartitions.forEach(each -> statesById.put(((RocksPartition) each).id(), new byte[0]));
    if (!statesById.isEmpty()) {
      callStore(
          store,
          () -> {
            ingestTable(store, updatesById, statesById);
            for (Partition partition : droppedPartitions) {
              long id = ((RocksPartition) partition).id();
              deletePartitions(store, id, id + 1);
              partitions.remove(partition);
            }
            return null;
          });
    }
    resumeMerges();
  }

  @Override
  public int getMaxLookupCount() {
    // The Java binding's multiGet does not overlap its reads.
    return 1;
  }

  @Override
  public void readRows(List<RowLookup> lookups) {
    for (RowLookup lookup : lookups) {
      try {
        lookup.setRow(
            ((RocksPartition) lookup.getPartition()).readRow(lookup.getSortKey(), lookup.getKey()));
      } catch (IOException e) {
        lookup.setFailure(e);
      }
    }
  }

  @Override
  public boolean isBacklogged() {
    return isBacklogged;
  }

  @Override
  public void resumeMerges() {
    isBacklogged = getProperty("rocksdb.num-files-at-level0") > MAX_LEVEL0_FILE_COUNT;
  }

  @Override
  public Statistics getStatistics() {
    return new Statistics(
        getProperty("rocksdb.block-cache-usage"),
        getProperty("rocksdb.total-sst-files-size"),
        0,
        flushedBytes.get(),
        0);
  }

  @Override
  public void close() {
    storeLock.writeLock().lock();
    try {
      RocksStore store = currentStore;
      if (store != null) {
        store.close();
      }
    } finally {
      storeLock.writeLock().unlock();
    }
  }

  /** Returns the lock that keeps the store from being closed. */
  Lock getUsageLock() {
    return storeLock.readLock();
  }

  /** Runs {@code call} if {@code store} is open, and discards the store if it proves corrupt. */
  @CanIgnoreReturnValue
  <T> @Nullable T callStore(RocksStore store, Call<T> call) throws IOException {
    RocksDBException failure;
    getUsageLock().lock();
    try {
      if (store.isClosed()) {
        throw new IOException("the index in " + path + " was closed or discarded");
      }
      return call.run();
    } catch (RocksDBException e) {
      failure = e;
    } finally {
      getUsageLock().unlock();
    }
    if (isCorruption(failure)) {
      discardStore(store, failure);
    }
    throw new IOException("RocksDB failed in " + path + ": " + failure.getMessage(), failure);
  }

  private RocksStore getStore() {
    return requireNonNull(currentStore);
  }

  private long getProperty(String name) {
    RocksStore store = getStore();
    try {
      return Long.parseLong(
          requireNonNull(callStore(store, () -> store.getDatabase().getProperty(name))));
    } catch (IOException e) {
      LOG.debug("Cannot read property {}", name, e);
      return 0;
    }
  }

  private static boolean isCorruption(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
  }

  private void discardStore(RocksStore store, Throwable cause) throws IOException {
    storeLock.writeLock().lock();
    try {
      if (!store.isClosed()) {
        try {
          recreateStore();
        } finally {
          for (RocksPartition partition : partitions) {
            if (partition.store().equals(store)) {
              listener.onCorruption(partition, cause);
            }
          }
        }
      }
    } finally {
      storeLock.writeLock().unlock();
    }
  }

  private void recreateStore() throws IOException {
    close();
    MoreFiles.deleteDirectoryContents(path, RecursiveDeleteOption.ALLOW_INSECURE);
    try {
      currentStore = new RocksStore(path, blockCacheBytes, usesDirectIo);
    } catch (RocksDBException e) {
      throw new IOException("cannot create the index in " + path, e);
    }
  }

  private List<StoredBucket> readBuckets(RocksStore store) throws RocksDBException {
    List<StoredBucket> buckets = new ArrayList<>();
    try (RocksIterator states = store.getDatabase().newIterator()) {
      states.seek(RocksStore.encodeKeyPrefix(RocksStore.STATE_PARTITION_ID, 0));
      for (; states.isValid(); states.next()) {
        long id = RocksStore.getSortKey(states.key());
        byte[] value = states.value();
        RocksPartition partition =
            new RocksPartition(this, store, id, ByteBuffer.wrap(value).getLong());
        partitions.add(partition);
        buckets.add(
            new StoredBucket(
                partition.groupId(),
                partition,
                Arrays.copyOfRange(value, Long.BYTES, value.length)));
        // Range deletions are not durable, so those of dropped partitions are repeated.
        deletePartitions(store, lastPartitionId.getAndSet(id) + 1, id);
      }
      states.status();
    }
    deletePartitions(store, lastPartitionId.get() + 1, RocksStore.STATE_PARTITION_ID);
    return buckets;
  }

  private static void deletePartitions(RocksStore store, long startId, long endId)
      throws RocksDBException {
    if (startId < endId) {
      try (WriteOptions options = new WriteOptions().setDisableWAL(true)) {
        store
            .getDatabase()
            .deleteRange(
                options,
                RocksStore.encodeKeyPrefix(startId, Long.MIN_VALUE),
                RocksStore.encodeKeyPrefix(endId, Long.MIN_VALUE));
      }
    }
  }

  /** Writes and ingests the rows and the states. An empty state deletes its partition. */
  private void ingestTable(
      RocksStore store, Map<Long, Update> updatesById, Map<Long, byte[]> statesById)
      throws RocksDBException, IOException {
    Path file = path.resolve(INGESTED_FILE_NAME);
    // A crash during ingestion can leave this name as a hard link to a live table file.
    Files.deleteIfExists(file);
    try (EnvOptions environmentOptions = new EnvOptions().setUseDirectWrites(usesDirectIo);
        SstFileWriter writer = new SstFileWriter(environmentOptions, store.getOptions());
        IngestExternalFileOptions ingestOptions = new IngestExternalFileOptions()) {
      writer.open(file.toString());
      for (Map.Entry<Long, Update> entry : updatesById.entrySet()) {
        try (RowIterator rows = entry.getValue().rows().get()) {
          while (rows.advance()) {
            writeRow(writer, entry.getKey(), rows);
          }
        }
      }
      for (Map.Entry<Long, byte[]> entry : statesById.entrySet()) {
        byte[] key = RocksStore.encodeKeyPrefix(RocksStore.STATE_PARTITION_ID, entry.getKey());
        if (entry.getValue().length == 0) {
          writer.delete(key);
        } else {
          writer.put(key, entry.getValue());
        }
      }
      writer.finish();
      flushedBytes.addAndGet(Files.size(file));
      store
          .getDatabase()
          .ingestExternalFile(List.of(file.toString()), ingestOptions.setMoveFiles(true));
    }
  }

  private void writeRow(SstFileWriter writer, long partitionId, RowIterator rows)
      throws RocksDBException {
    byte[] array = rows.getArray();
    int keyOffset = rows.getOffset() + RowLayout.HEADER_LENGTH;
    int keyLength = RowLayout.getKeyLength(array, rows.getOffset());
    if (rows.isTombstone()) {
      writer.delete(
          RocksStore.encodeKey(partitionId, rows.getSortKey(), array, keyOffset, keyLength));
      return;
    }
    if (valueBuffer.capacity() < rows.getLength()) {
      keyBuffer = ByteBuffer.allocateDirect(2 * rows.getLength());
      valueBuffer = ByteBuffer.allocateDirect(2 * rows.getLength());
    }
    RocksStore.putKeyPrefix(keyBuffer.clear(), partitionId, rows.getSortKey())
        .put(array, keyOffset, keyLength);
    valueBuffer
        .clear()
        .putLong(RowLayout.getVersion(array, rows.getOffset()))
        .put(array, keyOffset + keyLength, RowLayout.getValueLength(array, rows.getOffset()));
    writer.put(keyBuffer.flip(), valueBuffer.flip());
  }
}
