package io.lodestar.storage.wal;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees segments, oldest first, after moving the few records that pin them. It also prepares the
 * next segment's file and watches the free space. One step runs at a time.
 */
final class SegmentCollector {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCollector.class);
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A WAL that starts no segment for this long returns its surplus spare files. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int IDLE_SPARE_COUNT = 2;
  private static final int MAX_MOVED_BYTES_PER_STEP = 1 << 20;

  /** Writes are refused below this much free space, which is left for compaction and followers. */
  private static final int RESERVED_SEGMENT_COUNT = 4;

  private static final int START_RESERVE_BYTES = 1 << 20;

  private final WalConfig config;
  private final SegmentLog log;
  private final SegmentFiles files;
  private final Collection<SharedGroupLog> groups;
  private final GroupCommitter committer;
  private final SegmentEraser eraser;
  private final EventLoop loop;
  private final Executor executor;
  private final BiConsumer<String, Throwable> failureHandler;
  private @Nullable Runnable stopCallback;
  private EventLoop.@Nullable Timer timer;
  private int pendingMoveCount;
  private boolean lowOnSpace;
  private volatile boolean spaceScarce;

  /** Why the last measurement or the filling of the reserve failed, or null. */
  private volatile @Nullable String spaceFailure;

  /** The free space and the spare files at the last measurement. */
  private volatile long usableBytes;

  /** The log's appended bytes that were on disk before that measurement. */
  private long measuredLogBytes;

  private int lastActiveSequence;
  private long lastRollNanos;

  SegmentCollector(
      WalConfig config,
      SegmentLog log,
      SegmentFiles files,
      Collection<SharedGroupLog> groups,
      GroupCommitter committer,
      EventLoop loop,
      Executor executor,
      BiConsumer<String, Throwable> failureHandler) {
    this.config = config;
    this.log = log;
    this.files = files;
    this.groups = groups;
    this.committer = committer;
    this.loop = loop;
    this.executor = executor;
    this.failureHandler = failureHandler;
    eraser = new SegmentEraser(log, files, committer, loop);
  }

  WalErasure startErasure() {
    return eraser.startErasure();
  }

  /** Estimates the space for further records, without the reserve. */
  long getRemainingBytes() {
    return usableBytes - (log.getAppendedBytes() - measuredLogBytes);
  }

  SpacePressure getSpacePressure() {
    if (getRemainingBytes() < config.segmentSize()
        || files.getReserve().isDepleted()
        || committer.isWriteFailing()) {
      return SpacePressure.RESERVE_ONLY;
    }
    if (lowOnSpace) {
      return SpacePressure.DISK_FULL;
    }
    long sizeBytes = log.getSizeBytes();
    if (sizeBytes > config.maxSize()) {
      return SpacePressure.MAX_SIZE;
    }
    return spaceScarce || sizeBytes > config.maxSize() / 4 * 3
        ? SpacePressure.SCARCE
        : SpacePressure.NONE;
  }

  String describeSpaceLimit() {
    if (committer.isWriteFailing()) {
      return "the write-ahead log cannot be written; its disk has " + usableBytes + " bytes free";
    }
    String failure = spaceFailure;
    if (failure != null) {
      return "the write-ahead log cannot reserve space; its disk has %d bytes free: %s"
          .formatted(usableBytes, failure);
    }
    return getSpacePressure() == SpacePressure.MAX_SIZE
        ? "the shard's write-ahead log has %d bytes; its share of wal.max-size is %d"
            .formatted(log.getSizeBytes(), config.maxSize())
        : "the disk is full: it has %d bytes free, and writes need %d"
            .formatted(usableBytes, (long) RESERVED_SEGMENT_COUNT * config.segmentSize());
  }

  /** Blocks to measure the free space, which decides whether anything may be appended or moved. */
  void start() throws IOException {
    usableBytes = files.getFreeBytes() + files.getSpareBytes();
    measuredLogBytes = log.getAppendedBytes();
    loop.execute(() -> maintainFiles(this::runStep));
  }

  /** Runs {@code callback} when the step in progress has ended, and starts no further step. */
  void stop(Runnable callback) {
    stopCallback = callback;
    if (timer != null) {
      timer.cancel();
      runStep();
    }
  }

  /** Records that the segments before {@code sequence} may be missing. */
  static void appendFirstSegmentRecord(SegmentLog log, int sequence) {
    var body = new ByteWriter();
    body.writeInt(sequence);
    log.appendRecord(RecordFormat.FIRST_SEGMENT, 0, 0, body.toByteArray());
  }

  void runStep() {
    timer = null;
    if (stopCallback != null) {
      stopCallback.run();
      return;
    }
    if (eraser.tryRunStep(hasSpaceForErasure(), this::runStep)) {
      return;
    }
    List<WalSegment> obsoleteSegments = new ArrayList<>();
    for (WalSegment segment : log.getSegments()) {
      if (!isSealed(segment) || segment.liveBytes > 0 || segment.readerCount > 0) {
        // The records that made them obsolete must be durable first.
        if (!obsoleteSegments.isEmpty()) {
          appendFirstSegmentRecord(log, segment.header.sequence());
          committer.sync(() -> recycleSegments(obsoleteSegments));
        } else if (isSealed(segment) && segment.liveBytes > 0 && shouldRelocate(segment)) {
          moveRecords(segment.header.sequence());
        } else {
          maintainFiles(() -> timer = loop.schedule(INTERVAL_NANOS, this::runStep));
        }
        return;
      }
      obsoleteSegments.add(segment);
    }
  }

  private boolean hasSpaceForErasure() {
    return !getSpacePressure().isAtLeast(SpacePressure.DISK_FULL);
  }

  private boolean isSealed(WalSegment segment) {
    return segment.header.sequence() < WalSegment.getSequence(log.getSyncedPosition());
  }

  /**
   * A segment that is mostly live is normally about to be compacted, so copying it would be wasted,
   * unless it holds back much garbage behind it.
   */
  private boolean shouldRelocate(WalSegment segment) {
    if (segment.liveBytes <= config.segmentSize() / 8
        || (eraser.isExpedited(segment) && hasSpaceForErasure())) {
      return true;
    }
    SpacePressure pressure = getSpacePressure();
    if (pressure == SpacePressure.RESERVE_ONLY) {
      // The copy would use up the reserve.
      return false;
    }
    long liveBytes = 0;
    for (WalSegment other : log.getSegments()) {
      liveBytes += other.liveBytes;
    }
    long garbageBytes = log.getSizeBytes() - liveBytes - 2L * config.segmentSize();
    return garbageBytes
        > (pressure.isAtLeast(SpacePressure.MAX_SIZE) ? liveBytes / 4 : 4 * liveBytes);
  }

  private void moveRecords(int segmentSequence) {
    int remainingBytes = MAX_MOVED_BYTES_PER_STEP;
    pendingMoveCount = 1;
    for (SharedGroupLog group : groups) {
      group.moveState(segmentSequence);
      int byteCount = group.moveEntries(segmentSequence, remainingBytes, this::completeMove);
      remainingBytes -= byteCount;
      pendingMoveCount += byteCount > 0 ? 1 : 0;
    }
    completeMove();
  }

  private void completeMove() {
    if (--pendingMoveCount == 0) {
      committer.sync(this::runStep);
    }
  }

  private void recycleSegments(List<WalSegment> segments) {
    segments.forEach(log::removeSegment);
    for (WalSegment segment : segments) {
      boolean mayRecycle = eraser.mayRecycle(segment);
      executor.execute(
          () -> {
            try {
              if (mayRecycle) {
                files.recycleSegment(segment);
              } else {
                files.deleteSegment(segment);
              }
            } catch (IOException | RuntimeException e) {
              failureHandler.accept("a WAL segment could not be deleted", e);
            }
          });
    }
    maintainFiles(this::runStep);
  }

  private void maintainFiles(Runnable continuation) {
    // A small WAL never needs a second file, and a busy one fills its segment before the next step.
    boolean needsSpare = log.getSizeBytes() > config.segmentSize() / 8;
    int activeSequence = log.getActiveSegment().header.sequence();
    if (activeSequence != lastActiveSequence) {
      lastActiveSequence = activeSequence;
      lastRollNanos = loop.getNanoTime();
    }
    boolean isIdle = loop.getNanoTime() - lastRollNanos > IDLE_NANOS;
    long syncedLogBytes = log.getAppendedBytes() - log.getBytesAfter(log.getSyncedPosition());
    executor.execute(
        () -> {
          boolean isLow = !prepareSpace(needsSpare, isIdle);
          files.setSpareNeeded(needsSpare && !isLow);
          loop.execute(
              () -> {
                if (isLow != lowOnSpace) {
                  LOG.warn(
                      "The disk of {} {}",
                      config.directory(),
                      isLow ? "is nearly full; refusing writes" : "has free space again");
                }
                lowOnSpace = isLow;
                measuredLogBytes = syncedLogBytes;
                (stopCallback != null ? stopCallback : continuation).run();
              });
        });
  }

  /** Returns whether the disk has enough space. Blocks. */
  private boolean prepareSpace(boolean needsSpare, boolean isIdle) {
    long reservedBytes = (long) RESERVED_SEGMENT_COUNT * config.segmentSize();
    try {
      // Other shards and the index share the volume, and cannot use this WAL's spare files.
      spaceScarce = files.getFreeBytes() < 2 * reservedBytes;
      if (isIdle || spaceScarce) {
        files.deleteSpares(IDLE_SPARE_COUNT);
      }
      usableBytes = files.getFreeBytes() + files.getSpareBytes();
      long availableBytes = usableBytes - reservedBytes;
      // A small WAL has no segment to free, and needs its reserve only to start.
      long reserveBytes =
          needsSpare
              ? 2L * config.segmentSize()
              : Math.min(config.segmentSize(), START_RESERVE_BYTES);
      files.getReserve().fill(reserveBytes, availableBytes);
      spaceFailure = null;
      return availableBytes >= 0 && !files.getReserve().isDepleted();
    } catch (IOException e) {
      if (spaceFailure == null) {
        LOG.warn("Cannot reserve space in {}: {}", config.directory(), e.toString());
      }
      spaceFailure = e.toString();
      return false;
    }
  }
}
