package io.lodestar.client.internal.stream;

import io.lodestar.client.internal.history.BlockPool;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.DecodedBlock;
import java.util.List;

/** Changes that passed the contiguity check, on their way from the event loop to the reader. */
sealed interface Delivery {
  Schema schema();

  List<OffsetRange> ranges();

  long byteCount();

  /** A frame from the hot log, still compressed. If partial, it holds more than the ranges. */
  record Block(Schema schema, List<OffsetRange> ranges, byte[] frame, boolean isPartial)
      implements Delivery {
    @Override
    public long byteCount() {
      // The ranges of a small frame take more memory than the frame.
      return frame.length + 64L * ranges.size();
    }
  }

  /** Changes from cold history. The reader releases the block to the pool after its use. */
  record Decoded(DecodedBlock block, BlockPool pool) implements Delivery {
    @Override
    public Schema schema() {
      return block.getSchema();
    }

    @Override
    public List<OffsetRange> ranges() {
      return block.getRanges();
    }

    @Override
    public long byteCount() {
      return block.getRetainedBytes();
    }
  }
}
