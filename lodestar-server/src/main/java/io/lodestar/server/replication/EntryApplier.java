package io.lodestar.server.replication;

import io.lodestar.core.memory.MemoryGate;
import io.lodestar.raft.Entry;
import io.lodestar.raft.RaftReplica;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.WalEntry;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Feeds a replica's committed entries to its state machine, from memory or from disk. */
final class EntryApplier {
  /** The bytes that one group applies before other work on the loop gets a turn. */
  private static final int BATCH_BYTES = 32 << 10;

  private static final int READ_BYTES = 512 << 10;

  /** Counted for each entry besides its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  /** Receives each command. */
  interface CommandConsumer {
    void accept(long index, byte[] payload);
  }

  private final RaftReplica raft;
  private final GroupLog log;
  private final MemoryGate reads;
  private final Runnable onEntriesLoaded;
  private final ArrayDeque<WalEntry> loadedEntries = new ArrayDeque<>();
  private long loadedBytes;
  private boolean loading;

  EntryApplier(RaftReplica raft, GroupLog log, MemoryGate reads, Runnable onEntriesLoaded) {
    this.reads = reads;
    this.raft = raft;
    this.log = log;
    this.onEntriesLoaded = onEntriesLoaded;
  }

  /** Applies entries while {@code canApply} holds, and returns true if it stopped only to yield. */
  boolean applyBatch(BooleanSupplier canApply, CommandConsumer consumer) {
    long byteCount = 0;
    while (raft.getAppliedIndex() < raft.getApplicableIndex() && canApply.getAsBoolean()) {
      if (byteCount >= BATCH_BYTES) {
        return true;
      }
      long index = raft.getAppliedIndex() + 1;
      byte[] payload = findPayload(index);
      if (payload == null) {
        loadEntries(index, canApply);
        break;
      }
      raft.onApplied(index);
      if (log.getType(index) == Entry.COMMAND) {
        consumer.accept(index, payload);
      }
      byteCount += payload.length + ENTRY_OVERHEAD_BYTES;
    }
    // Entries that cannot be applied now must not keep other replicas from reading theirs.
    discardLoadedEntries();
    return false;
  }

  boolean hasLoadedEntries() {
    return loadedBytes > 0;
  }

  void discardLoadedEntries() {
    if (loadedBytes > 0) {
      long byteCount = loadedBytes;
      loadedBytes = 0;
      loadedEntries.clear();
      reads.release(byteCount);
    }
  }

  private byte @Nullable [] findPayload(long index) {
    WalEntry loaded = loadedEntries.poll();
    if (loaded != null) {
      if (loaded.index() == index) {
        return loaded.payload();
      }
      loadedEntries.clear();
    }
    return log.getCachedPayload(index);
  }

  private void loadEntries(long fromIndex, BooleanSupplier canApply) {
    if (loading) {
      return;
    }
    loading = true;
    long toIndex = raft.getApplicableIndex();
    long byteCount = log.countReadBytes(fromIndex, toIndex, READ_BYTES);
    reads.submit(
        byteCount,
        () ->
            log.readEntriesForCatchUp(
                fromIndex,
                canApply.getAsBoolean() ? toIndex : fromIndex - 1,
                READ_BYTES,
                entries -> {
                  loading = false;
                  discardLoadedEntries();
                  loadedEntries.addAll(entries);
                  loadedBytes = byteCount;
                  if (entries.isEmpty() || !canApply.getAsBoolean()) {
                    discardLoadedEntries();
                  }
                  onEntriesLoaded.run();
                }));
  }
}
