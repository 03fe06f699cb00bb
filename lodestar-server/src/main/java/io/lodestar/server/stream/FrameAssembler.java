package io.lodestar.server.stream;

import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.SharedFrame;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Builds one frame per block and projection, for all that are sent it in one loop iteration. */
final class FrameAssembler {
  private record Key(SharedBlock block, BitSet projection) {}

  private final EventLoop loop;
  private final Map<Key, SharedFrame> frames = new HashMap<>();

  FrameAssembler(EventLoop loop) {
    this.loop = loop;
  }

  /** The result is valid during the current task. */
  SharedFrame assembleFrame(SharedBlock block, BitSet projection, Connection connection) {
    if (frames.isEmpty()) {
      loop.execute(this::closeFrames);
    }
    return frames.computeIfAbsent(
        new Key(block, projection),
        _ -> connection.newSharedFrame(block.block.listFrameParts(projection)));
  }

  private void closeFrames() {
    frames.values().forEach(SharedFrame::close);
    frames.clear();
  }
}
