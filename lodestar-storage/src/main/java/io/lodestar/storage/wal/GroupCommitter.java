package io.lodestar.storage.wal;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.disk.DiskFile;
import java.io.IOException;
import java.io.SyncFailedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and syncs the buffered records, one flush at a time, on a thread of its own. */
final class GroupCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCommitter.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A write that fails this long although the disk has space stops the node. */
  private static final long MAX_WRITE_ERROR_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Some file systems run out of space while they still report this much. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  private static final int PAGE_SIZE = 4096;

  /** A follower that catches up flushes tens of megabytes, which would block the other WALs. */
  private static final int MAX_WRITE_LENGTH = 2 << 20;

  private record Flush(
      List<SegmentLog.Chunk> chunks,
      long endPosition,
      boolean updatesWitness,
      List<Runnable> callbacks) {}

  private final SegmentLog log;
  private final SegmentFiles files;
  private final Witness witness;
  private final EventLoop loop;
  private final Executor executor;
  private final LongSupplier cpuDemandNanos;
  private final BiConsumer<String, Throwable> failureHandler;
  private final Runnable flushListener;
  private List<Runnable> waitingCallbacks = new ArrayList<>();
  private boolean witnessEnabled;
  private boolean witnessOutdated;
  private boolean flushing;
  private boolean writeFailing;
  private long flushStartNanos;
  private long writeErrorStartNanos;
  private volatile long lastSyncNanos;

  GroupCommitter(
      SegmentLog log,
      SegmentFiles files,
      Witness witness,
      EventLoop loop,
      Executor executor,
      LongSupplier cpuDemandNanos,
      BiConsumer<String, Throwable> failureHandler,
      Runnable flushListener) {
    this.log = log;
    this.files = files;
    this.witness = witness;
    this.loop = loop;
    this.executor = executor;
    this.cpuDemandNanos = cpuDemandNanos;
    this.failureHandler = failureHandler;
    this.flushListener = flushListener;
  }

  void sync(Runnable callback) {
    waitingCallbacks.add(callback);
    if (!flushing) {
      startFlush();
    }
  }

  /** Makes the flushes that start from now on update the witness. */
  void enableWitness() {
    witnessOutdated |= !witnessEnabled;
    witnessEnabled = true;
  }

  boolean isWitnessEnabled() {
    return witnessEnabled;
  }

  boolean isWriteFailing() {
    return writeFailing;
  }

  long getStallNanos() {
    return flushing ? loop.getNanoTime() - flushStartNanos : 0;
  }

  long getLastSyncNanos() {
    return lastSyncNanos;
  }

  private void startFlush() {
    flushing = true;
    flushStartNanos = loop.getNanoTime();
    var flush = new Flush(log.takeChunks(), log.getEndPosition(), witnessEnabled, waitingCallbacks);
    waitingCallbacks = new ArrayList<>();
    if (flush.chunks().isEmpty() && !witnessOutdated) {
      lastSyncNanos = 0;
      loop.execute(() -> completeFlush(flush));
    } else {
      witnessOutdated = false;
      submitFlush(flush, 0);
    }
  }

  private void submitFlush(Flush flush, int firstChunkIndex) {
    long submitNanos = loop.getNanoTime();
    long startId = log.getActiveSegment().header.startId();
    executor.execute(
        () -> {
          int chunkIndex = firstChunkIndex;
          try {
            for (; chunkIndex < flush.chunks().size(); chunkIndex++) {
              SegmentLog.Chunk chunk = flush.chunks().get(chunkIndex);
              files.getReserve().runWrite(chunk.records().getLength(), () -> writeChunk(chunk));
            }
            // Busy cores must not look like a slow disk, since a handover would overload the peers.
            long elapsedNanos = loop.getNanoTime() - submitNanos;
            lastSyncNanos = Math.max(1, elapsedNanos - cpuDemandNanos.getAsLong());
            if (flush.updatesWitness()) {
              witness.write(new Witness.State(startId, flush.endPosition()));
            }
            loop.execute(() -> completeFlush(flush));
          } catch (SyncFailedException | RuntimeException e) {
            failureHandler.accept("the WAL could not be synced", e);
          } catch (IOException e) {
            int failedChunkIndex = chunkIndex;
            boolean lacksSpace = isLackOfSpace(e);
            loop.execute(() -> scheduleRetry(flush, failedChunkIndex, e, lacksSpace));
          }
        });
  }

  /** Each segment is synced before the next exists, so only the last can have a torn tail. */
  private void writeChunk(SegmentLog.Chunk chunk) throws IOException {
    WalSegment segment = chunk.segment();
    if (segment.file == null) {
      segment.file = files.createSegment(segment.header);
    }
    ByteWriter records = chunk.records();
    int length = records.getLength();
    RecordFormat.sealRecords(records.getArray(), length, segment.salt, chunk.offset());
    // Writing part of an uncached page would make the kernel read it first.
    records.writeZeros(-(chunk.offset() + length) & (PAGE_SIZE - 1));
    int paddedLength = records.getLength();
    records.truncate(length);
    DiskFile file = segment.getFile();
    for (int offset = 0; offset < paddedLength; offset += MAX_WRITE_LENGTH) {
      if (offset > 0) {
        file.writeBack();
      }
      int partLength = Math.min(MAX_WRITE_LENGTH, paddedLength - offset);
      file.write((long) chunk.offset() + offset, records.getArray(), offset, partLength);
    }
    SegmentFiles.syncFile(file);
  }

  /** Java exposes no error number, and the text may be translated, so the free space counts too. */
  private boolean isLackOfSpace(IOException error) {
    String text = error.toString().toLowerCase(Locale.ROOT);
    if (text.contains("read-only file system")) {
      return false;
    }
    try {
      return text.contains("no space left")
          || text.contains("quota exceeded")
          || files.getFreeBytes() < MIN_FREE_BYTES;
    } catch (IOException e) {
      error.addSuppressed(e);
      return false;
    }
  }

  private void scheduleRetry(Flush flush, int chunkIndex, IOException cause, boolean lacksSpace) {
    if (lacksSpace || !writeFailing) {
      writeErrorStartNanos = loop.getNanoTime();
    } else if (loop.getNanoTime() - writeErrorStartNanos > MAX_WRITE_ERROR_NANOS) {
      failureHandler.accept("the WAL cannot be written, although its disk is not full", cause);
      return;
    }
    if (!writeFailing) {
      LOG.error("Cannot write the WAL; refusing writes and retrying: {}", cause.toString());
      writeFailing = true;
    }
    loop.schedule(RETRY_DELAY_NANOS, () -> submitFlush(flush, chunkIndex));
  }

  private void completeFlush(Flush flush) {
    if (writeFailing) {
      LOG.info("The WAL is writable again");
      writeFailing = false;
    }
    log.completeFlush(flush.chunks(), flush.endPosition());
    flushStartNanos = loop.getNanoTime();
    // The callbacks run before the next flush starts, so that it includes what they append.
    flush.callbacks().forEach(Runnable::run);
    flushing = false;
    if (!waitingCallbacks.isEmpty()) {
      startFlush();
    }
    flushListener.run();
  }
}
