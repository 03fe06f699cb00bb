package io.lodestar.server.replication;

import io.lodestar.core.bytes.CompressedPayload;
import io.lodestar.core.memory.MemoryGate;
import io.lodestar.raft.Configuration;
import io.lodestar.raft.Entry;
import io.lodestar.raft.HardState;
import io.lodestar.raft.LogStart;
import io.lodestar.raft.RaftLog;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.WalEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link RaftLog} in a group's part of the shared WAL. */
final class WalRaftLog implements RaftLog {
  private final GroupLog log;
  private final MemoryGate reads;
  private final GroupBacklog backlog;
  private final Runnable onEntriesLoaded;

  /**
   * The leader's compressed entries until their first transmission. Later ones are not compressed.
   */
  private final List<Entry> unsentEntries = new ArrayList<>(0);

  WalRaftLog(GroupLog log, MemoryGate reads, GroupBacklog backlog, Runnable onEntriesLoaded) {
    this.reads = reads;
    this.log = log;
    this.backlog = backlog;
    this.onEntriesLoaded = onEntriesLoaded;
  }

  @Override
  public HardState getHardState() {
    return GroupStateCodec.decodeHardState(log.getHardState());
  }

  @Override
  public void setHardState(HardState hardState) {
    HardState stored = getHardState();
    if (!hardState.recovering()
        || hardState.term() != stored.term()
        || hardState.votedFor() != stored.votedFor()) {
      log.recordParticipation();
    }
    log.setHardState(GroupStateCodec.encodeHardState(hardState));
  }

  @Override
  public LogStart getStart() {
    return decodeStart(log);
  }

  static LogStart decodeStart(GroupLog log) {
    return GroupStateCodec.decodeLogStart(
        log.getStartIndex(), log.getStartTerm(), log.getSnapshot());
  }

  @Override
  public long getStartIndex() {
    return log.getStartIndex();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return log.getTerm(index);
  }

  @Override
  public List<Configuration> listConfigurations() {
    return listConfigurations(log);
  }

  static List<Configuration> listConfigurations(GroupLog log) {
    return log.listControlEntries().stream()
        .filter(entry -> entry.type() == Entry.CONFIGURATION)
        .map(entry -> convertEntry(entry).decodeConfiguration())
        .toList();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An entry that replaced a proposal has another array.
  public @Nullable Entry getCachedEntry(long index) {
    byte[] payload = log.getCachedPayload(index);
    for (int i = 0; i < unsentEntries.size(); i++) {
      if (unsentEntries.get(i).payload() == payload) {
        return unsentEntries.get(i);
      }
    }
    return payload == null ? null : new Entry(log.getTerm(index), log.getType(index), payload);
  }

  /** Keeps the compressed form of {@code payload}, which was just proposed, for the followers. */
  void retainCompressedProposal(long term, byte[] payload) {
    CompressedPayload compressed = log.copyLastCompressedPayload();
    if (compressed != null) {
      unsentEntries.add(new Entry(term, Entry.COMMAND, payload, compressed));
    }
  }

  void discardCompressedProposals() {
    unsentEntries.clear();
  }

  @Override
  public void loadEntries(
      int nodeId,
      long fromIndex,
      int maxBytes,
      boolean isUrgent,
      BooleanSupplier isNeeded,
      Consumer<List<Entry>> callback) {
    Consumer<List<Entry>> send =
        entries -> {
          callback.accept(entries);
          onEntriesLoaded.run();
        };
    if (isUrgent) {
      readEntries(fromIndex, maxBytes, isNeeded, send);
    } else {
      backlog.loadEntries(
          nodeId,
          maxBytes,
          (length, onRead) -> readEntries(fromIndex, length, isNeeded, onRead),
          send);
    }
  }

  private void readEntries(
      long fromIndex, int maxBytes, BooleanSupplier isNeeded, Consumer<List<Entry>> callback) {
    long lastIndex = log.getLastIndex();
    long byteCount = log.countReadBytes(fromIndex, lastIndex, maxBytes);
    reads.submit(
        byteCount,
        () ->
            // An empty range reads nothing, and calls back in a later task like any other.
            log.readEntriesForCatchUp(
                fromIndex,
                isNeeded.getAsBoolean() ? lastIndex : fromIndex - 1,
                maxBytes,
                entries -> {
                  callback.accept(entries.stream().map(WalRaftLog::convertEntry).toList());
                  reads.release(byteCount);
                }));
  }

  @Override
  public void append(long index, Entry entry) {
    log.recordParticipation();
    log.append(index, entry.term(), entry.type(), entry.payload(), entry.compressed());
    backlog.recordAppend(entry.payload().length);
  }

  @Override
  public void compact(LogStart start) {
    log.compact(start.snapshot().index(), GroupStateCodec.encodeLogStart(start));
  }

  @Override
  public void reset(LogStart start) {
    log.reset(start.snapshot().index(), start.term(), GroupStateCodec.encodeLogStart(start));
  }

  private static Entry convertEntry(WalEntry entry) {
    return new Entry(entry.term(), entry.type(), entry.payload());
  }
}
