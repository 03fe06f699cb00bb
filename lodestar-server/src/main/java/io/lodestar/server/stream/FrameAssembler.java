package io.lodestar.server.stream;

import io.lodestar.core.bytes.ByteWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Builds the frame of a block for a projection, and reuses it for consecutive equal requests. */
final class FrameAssembler {
  private static final int MAX_IDLE_FRAME_BYTES = 2 << 20;

  private final ByteWriter frame = new ByteWriter();
  private @Nullable SharedBlock lastBlock;
  private BitSet lastProjection = new BitSet();

  /** The result is valid until the next call. */
  ByteWriter assembleFrame(SharedBlock block, BitSet projection) {
    if (block != lastBlock || !projection.equals(lastProjection)) {
      frame.clearAndTrim(MAX_IDLE_FRAME_BYTES);
      block.block.writeFrame(projection, frame);
      lastBlock = block;
      lastProjection = projection;
    }
    return frame;
  }
}
