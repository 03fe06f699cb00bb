package io.lodestar.server.replication;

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
  private final Runnable onEntriesLoaded;
  private final ArrayDeque<WalEntry> loadedEntries = new ArrayDeque<>();
  private boolean loading;

  EntryApplier(RaftReplica raft, GroupLog log, Runnable onEntriesLoaded) {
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
        loadEntries(index);
        break;
      }
      raft.onApplied(index);
      if (log.getType(index) == Entry.COMMAND) {
        consumer.accept(index, payload);
      }
      byteCount += payload.length + ENTRY_OVERHEAD_BYTES;
    }
    return false;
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

  private void loadEntries(long fromIndex) {
    if (loading) {
      return;
    }
    loading = true;
    log.readEntriesForCatchUp(
        fromIndex,
        raft.getApplicableIndex(),
        READ_BYTES,
        entries -> {
          loading = false;
          loadedEntries.clear();
          loadedEntries.addAll(entries);
          onEntriesLoaded.run();
        });
  }
}
