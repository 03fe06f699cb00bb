package io.lodestar.client.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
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

  /** Changes from cold history. */
  record Batches(Schema schema, List<OffsetRange> ranges, List<ChangeBatch> batches, long byteCount)
      implements Delivery {
    static Batches of(Schema schema, List<ChangeBatch> batches) {
      List<OffsetRange> ranges = new ArrayList<>();
      long byteCount = 0;
      long startOffset = batches.isEmpty() ? 0 : batches.get(0).baseOffset();
      for (int i = 0; i < batches.size(); i++) {
        ChangeBatch batch = batches.get(i);
        ChangeBatch next = i + 1 < batches.size() ? batches.get(i + 1) : null;
        byteCount += batch.byteCount() + 64;
        if (next == null
            || next.bucket() != batch.bucket()
            || next.baseOffset() != batch.getEndOffset()) {
          ranges.add(new OffsetRange(batch.bucket(), startOffset, batch.getEndOffset()));
          startOffset = next == null ? 0 : next.baseOffset();
        }
      }
      return new Batches(schema, ranges, batches, byteCount);
    }
  }
}
