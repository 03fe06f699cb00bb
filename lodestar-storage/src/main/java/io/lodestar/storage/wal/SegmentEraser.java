package io.lodestar.storage.wal;

import io.lodestar.core.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of {@link SegmentCollector} that serves {@link Wal#startErasure}.
 *
 * <p>A recycled file keeps its old bytes, also once it is a segment again. So an erasure first
 * deletes the spare files, and only then notes the active segment as its last one. The segments up
 * to that one are deleted instead of recycled.
 */
final class SegmentEraser {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentEraser.class);
  private static final int UNKNOWN_SEQUENCE = Integer.MAX_VALUE;

  private static final class Erasure implements WalErasure {
    int lastSequence = UNKNOWN_SEQUENCE;
    boolean isExpedited;
    boolean isDone;

    @Override
    public boolean isDone() {
      return isDone;
    }

    @Override
    public void expedite() {
      isExpedited = true;
    }
  }

  private final SegmentLog log;
  private final SegmentFiles files;
  private final GroupCommitter committer;
  private final EventLoop loop;
  private final List<Erasure> erasures = new ArrayList<>();
  private long retryNanos;

  SegmentEraser(SegmentLog log, SegmentFiles files, GroupCommitter committer, EventLoop loop) {
    this.log = log;
    this.files = files;
    this.committer = committer;
    this.loop = loop;
    retryNanos = loop.getNanoTime();
  }

  WalErasure startErasure() {
    erasures.add(new Erasure());
    return erasures.getLast();
  }

  /** Returns whether the file of {@code segment} may become a spare file. */
  boolean mayRecycle(WalSegment segment) {
    return erasures.stream().allMatch(erasure -> segment.header.sequence() > erasure.lastSequence);
  }

  /** Returns whether the live records of {@code segment} must be moved, however many they are. */
  boolean isExpedited(WalSegment segment) {
    return erasures.stream()
        .anyMatch(
            erasure ->
                erasure.isExpedited
                    && erasure.lastSequence != UNKNOWN_SEQUENCE
                    && segment.header.sequence() <= erasure.lastSequence);
  }

  /**
   * Starts a step if one is due, and runs {@code continuation} after it. The collector removes no
   * segment meanwhile.
   *
   * @param hasSpace whether the disk has room for another segment
   */
  boolean tryRunStep(boolean hasSpace, Runnable continuation) {
    if (erasures.isEmpty() || loop.getNanoTime() - retryNanos < 0) {
      return false;
    }
    List<Erasure> started = listErasures(erasure -> erasure.lastSequence == UNKNOWN_SEQUENCE);
    int oldestSequence = log.getOldestSegment().header.sequence();
    List<Erasure> finished = listErasures(erasure -> erasure.lastSequence < oldestSequence);
    if (!finished.isEmpty()) {
      // The collector has waited for the deletions, and each has synced the directory.
      finished.forEach(erasure -> erasure.isDone = true);
      erasures.removeIf(Erasure::isDone);
      loop.execute(continuation);
    } else if (!started.isEmpty()) {
      // A flush whose new segment has failed returns its spare file, and takes it again.
      deleteSpares(
          () -> committer.sync(() -> noteLastSegment(started, continuation)), continuation);
    } else if (hasSpace && isExpedited(log.getActiveSegment())) {
      log.endActiveSegment();
      SegmentCollector.appendFirstSegmentRecord(log, oldestSequence);
      committer.sync(continuation);
    } else {
      return false;
    }
    return true;
  }

  private List<Erasure> listErasures(Predicate<Erasure> filter) {
    return erasures.stream().filter(filter).toList();
  }

  private void noteLastSegment(List<Erasure> started, Runnable continuation) {
    log.discardSymbols();
    started.forEach(erasure -> erasure.lastSequence = log.getActiveSegment().header.sequence());
    continuation.run();
  }

  private void deleteSpares(Runnable onSuccess, Runnable onFailure) {
    files
        .getExecutor()
        .execute(
            () -> {
              try {
                files.deleteSpares(0);
                loop.execute(onSuccess);
              } catch (IOException e) {
                LOG.warn("Cannot delete the spare WAL files; retrying: {}", e.toString());
                loop.execute(
                    () -> {
                      retryNanos = loop.getNanoTime() + TimeUnit.SECONDS.toNanos(1);
                      onFailure.run();
                    });
              }
            });
  }
}
