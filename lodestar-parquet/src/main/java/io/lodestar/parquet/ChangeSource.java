package io.lodestar.parquet;

import io.lodestar.core.change.ChangeBatch;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A finite sequence of changes. The batches of one bucket are contiguous, and buckets may
 * interleave.
 */
public interface ChangeSource extends Closeable {
  /** Blocks until the next batch is available, or returns null after the last. */
  @Nullable ChangeBatch readBatch() throws IOException;
}
