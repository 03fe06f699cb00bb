package io.lodestar.parquet;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.schema.Schema;
import java.io.IOException;

/** Takes changes for changelog files. Buckets ascend, and the changes of each are contiguous. */
public interface ChangeSink {
  Schema getSchema();

  void append(ChangeBatch batch) throws IOException;

  /** {@code changes} must have been encoded with {@link #getSchema}. */
  void append(EncodedChanges changes) throws IOException;
}
