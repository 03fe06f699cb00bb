package io.lodestar.server.bucket.idempotency;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.Wal;
import io.lodestar.storage.wal.WalEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a replica's {@link KeySegment}s, as the entries of a WAL group of their own. A
 * page's number is its entry's index.
 */
public final class KeyPages {
  /** The higher bits of a page number are random, and tell the group from an earlier one. */
  private static final int SEQUENCE_BITS = 36;

  private static final int INCARNATION_COUNT = 1 << 26;
  private static final byte[] NO_SNAPSHOT = new byte[0];

  private final EventLoop loop;
  private final Wal wal;
  private final long groupId;
  private @Nullable GroupLog log;

  /** The callbacks of the reads in progress, by their pages. */
  private final Map<NumberRange, List<Consumer<List<byte[]>>>> readers = new HashMap<>();

  private record NumberRange(long firstNumber, long lastNumber) {}

  public KeyPages(EventLoop loop, Wal wal, long bucketGroupId) {
    this.loop = loop;
    this.wal = wal;
    groupId = GroupIds.getCompanion(bucketGroupId);
    log = wal.getGroup(groupId);
  }

  /** Returns false if {@code manifest} names a page that the disk has lost. */
  public boolean hasPages(KeyManifest manifest) {
    long lastNumber = getLastNumber();
    return manifest
        .numbers()
        .longStream()
        .allMatch(
            number ->
                number <= lastNumber && number >> SEQUENCE_BITS == lastNumber >> SEQUENCE_BITS);
  }

  /** Returns a page if the WAL has it in memory, as it has every key block of format version 1. */
  public byte @Nullable [] findCachedPage(long number) {
    return isDeleted(number) ? null : requireNonNull(log).getCachedPayload(number);
  }

  boolean isDeleted(long number) {
    return log == null || number <= log.getStartIndex();
  }

  long getLastNumber() {
    return log == null ? 0 : log.getLastIndex();
  }

  long getSizeBytes() {
    return log == null ? 0 : log.getSizeBytes();
  }

  /** Returns the number of the last of {@code pages}. */
  long appendPages(List<byte[]> pages) {
    if (log == null) {
      log = wal.createGroup(groupId);
    }
    if (log.getLastIndex() == 0) {
      log.reset(loop.getRandom().nextLong(1, INCARNATION_COUNT) << SEQUENCE_BITS, 0, NO_SNAPSHOT);
    }
    for (byte[] page : pages) {
      log.append(log.getLastIndex() + 1, 0, GroupLog.DATA_TYPE, page);
    }
    return log.getLastIndex();
  }

  void syncPages(Runnable onSynced) {
    wal.sync(onSynced);
  }

  void deletePages(long lastNumber) {
    if (!isDeleted(lastNumber)) {
      requireNonNull(log).compact(lastNumber, NO_SNAPSHOT);
    }
  }

  /**
   * Gives the pages in a later task, or none if the first is deleted. Equal reads share their I/O.
   */
  void readPages(long firstNumber, long lastNumber, Consumer<List<byte[]>> callback) {
    var range = new NumberRange(firstNumber, lastNumber);
    List<Consumer<List<byte[]>>> callbacks = readers.computeIfAbsent(range, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      requireNonNull(log)
          .readEntries(
              firstNumber,
              lastNumber,
              Integer.MAX_VALUE,
              entries -> {
                List<byte[]> pages = entries.stream().map(WalEntry::payload).toList();
                requireNonNull(readers.remove(range)).forEach(reader -> reader.accept(pages));
              });
    }
  }
}
