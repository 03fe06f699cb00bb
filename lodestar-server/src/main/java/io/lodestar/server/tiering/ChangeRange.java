package io.lodestar.server.tiering;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.parquet.EncodedChanges;
import java.util.List;

/** Consecutive changes of one bucket on their way into a file. They end at an entry boundary. */
sealed interface ChangeRange {
  /** Changes in the encoding of the log. There are none if the replica may not tier them. */
  record Batches(List<ChangeBatch> batches) implements ChangeRange {}

  /** The buffer lacks the changes from {@code offset} on. */
  record Unbuffered(long offset) implements ChangeRange {}

  /** Changes of one day, whose row-wise size was {@code inputBytes}. */
  record Encoded(EncodedChanges changes, long inputBytes, long logChecksum)
      implements ChangeRange {}
}
