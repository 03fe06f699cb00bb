package io.lodestar.server.bucket.idempotency;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores a replica's full {@link KeyBlock}s once, in a WAL group of their own. The states that are
 * written with every index flush and log cut then name the blocks instead of repeating them.
 */
public final class KeyStore {
  /** Resolves the blocks that an encoded state names. */
  public interface BlockSource {
    List<KeyBlock> listBlocks(KeyManifest manifest);
  }

  /** The WAL keeps entries of this type in memory, and shares their arrays with the table. */
  private static final byte BLOCK_TYPE = GroupLog.DATA_TYPE + 1;

  /** The higher bits of a block number are random, and tell the group from an earlier one. */
  private static final int SEQUENCE_BITS = 36;

  private static final int INCARNATION_COUNT = 1 << 26;

  /** Fewer blocks cost less in a state than a sync of their own. */
  private static final int MIN_SYNC_BLOCK_COUNT = 4;

  private static final long BYTES_PER_RENEWAL = 32;
  private static final byte[] NO_SNAPSHOT = new byte[0];

  private final EventLoop loop;
  private final Wal wal;
  private final MemoryAccount memory;
  private final long groupId;
  private @Nullable GroupLog log;
  private long durableNumber;
  private long accountedBytes;
  private boolean syncing;
  private boolean suspended;

  public KeyStore(EventLoop loop, Wal wal, MemoryAccount memory, long bucketGroupId) {
    this.loop = loop;
    this.wal = wal;
    this.memory = memory;
    groupId = GroupIds.getCompanion(bucketGroupId);
    log = wal.getGroup(groupId);
    durableNumber = getLastNumber();
  }

  /** Returns false if {@code manifest} names a block that the disk has lost. */
  public boolean hasBlocks(KeyManifest manifest) {
    return manifest.numbers().longStream().allMatch(this::isStoredOrExpired);
  }

  /**
   * While suspended, no block is stored, so no number is assigned. States then include the new
   * blocks.
   */
  public void setSuspended(boolean isSuspended) {
    suspended = isSuspended;
  }

  public long getDurableNumber() {
    return durableNumber;
  }

  /** Omits the blocks that expired after the state was written. The log repeats their expiry. */
  public List<KeyBlock> listBlocks(KeyManifest manifest) {
    checkState(
        hasBlocks(manifest),
        "the state of group %s names a key block that is not stored",
        GroupIds.format(GroupIds.getCompanion(groupId)));
    return manifest
        .numbers()
        .longStream()
        .filter(number -> number > requireNonNull(log).getStartIndex())
        .mapToObj(this::getBlock)
        .toList();
  }

  /** Stores the new full blocks of {@code keys}, deletes expired ones, and counts their memory. */
  public void update(IdempotencyTable keys, int renewedCount) {
    accountMemory(keys.getMemoryBytes() + BYTES_PER_RENEWAL * renewedCount);
    if (suspended) {
      return;
    }
    List<KeyBlock> blocks = keys.getBlocks();
    int index = blocks.size();
    while (index > 0 && blocks.get(index - 1).number == KeyBlock.NOT_STORED) {
      index--;
    }
    for (; index < blocks.size() && blocks.get(index).isFull(); index++) {
      storeBlock(blocks.get(index));
    }
    if (log != null) {
      deleteExpiredBlocks(log, keys);
      requestSync();
    }
  }

  public void close() {
    accountMemory(0);
  }

  private void accountMemory(long byteCount) {
    memory.acquire(byteCount - accountedBytes);
    accountedBytes = byteCount;
  }

  private void storeBlock(KeyBlock block) {
    if (log == null) {
      log = wal.createGroup(groupId);
    }
    if (log.getLastIndex() == 0) {
      durableNumber = loop.getRandom().nextLong(1, INCARNATION_COUNT) << SEQUENCE_BITS;
      log.reset(durableNumber, 0, NO_SNAPSHOT);
    }
    block.number = log.getLastIndex() + 1;
    log.append(block.number, 0, BLOCK_TYPE, block.getArray());
  }

  private void deleteExpiredBlocks(GroupLog blocks, IdempotencyTable keys) {
    long number = blocks.getStartIndex();
    while (number < blocks.getLastIndex() && keys.hasExpired(getBlock(number + 1))) {
      number++;
    }
    if (number > blocks.getStartIndex()) {
      blocks.compact(number, NO_SNAPSHOT);
    }
  }

  private void requestSync() {
    long number = getLastNumber();
    if (!syncing && number - durableNumber >= MIN_SYNC_BLOCK_COUNT) {
      syncing = true;
      wal.sync(
          () -> {
            syncing = false;
            durableNumber = number;
          });
    }
  }

  private long getLastNumber() {
    return log == null ? 0 : log.getLastIndex();
  }

  private boolean isStoredOrExpired(long number) {
    return number <= getLastNumber() && number >> SEQUENCE_BITS == getLastNumber() >> SEQUENCE_BITS;
  }

  private KeyBlock getBlock(long number) {
    return new KeyBlock(requireNonNull(requireNonNull(log).getCachedPayload(number)), number);
  }
}
