package io.lodestar.server.shard;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.SlicedTask;
import java.util.ArrayDeque;

/** The write frames that have been read but not evaluated, so that lookups can overtake them. */
final class WriteBacklog {

  private record Frame(int byteCount, Runnable evaluation) {}

  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private final SlicedTask task;
  private final long maxBytes;
  private long byteCount;

  /**
   * Above {@code maxBytes}, frames are evaluated as they are read, which slows the clients down.
   */
  WriteBacklog(EventLoop loop, long maxBytes) {
    this.maxBytes = maxBytes;
    task = new SlicedTask(loop, this::evaluateNext);
  }

  void addFrame(int frameLength, Runnable evaluation) {
    frames.add(new Frame(frameLength, evaluation));
    byteCount += frameLength;
    while (byteCount > maxBytes) {
      boolean unused = evaluateNext();
    }
    task.request();
  }

  private boolean evaluateNext() {
    Frame frame = frames.poll();
    if (frame != null) {
      byteCount -= frame.byteCount();
      frame.evaluation().run();
    }
    return !frames.isEmpty();
  }
}
