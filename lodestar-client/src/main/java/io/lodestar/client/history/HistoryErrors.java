package io.lodestar.client.history;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.parquet.CorruptFileException;
import java.io.Closeable;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The failures that readers of cold history report. */
final class HistoryErrors {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryErrors.class);

  private HistoryErrors() {}

  /** A failure to close a file that was only read affects no result. */
  static void closeQuietly(Closeable reader) {
    try {
      reader.close();
    } catch (IOException e) {
      LOG.debug("cannot close a history file", e);
    }
  }

  static LodestarException newExpiredException(
      TableInfo table, HistoryPlan.BucketPlan bucket, String request) {
    return new LodestarException(
        ErrorCode.FAILED_PRECONDITION,
        String.format(
            "cannot read bucket %d of table '%s' %s: retention has removed its history below offset %d",
            bucket.bucket(), table.name(), request, bucket.earliestOffset()));
  }

  /**
   * Returns whether a new plan may help: the blob store failed, a URL expired, or compaction
   * replaced a file.
   */
  static boolean isRetriable(Throwable failure) {
    return failure instanceof IOException
        && !(failure instanceof CorruptFileException)
        && !Thread.currentThread().isInterrupted();
  }

  static LodestarException convertFailure(TableInfo table, Throwable failure) {
    if (failure instanceof LodestarException known) {
      return known;
    }
    return new LodestarException(
        failure instanceof IOException && !(failure instanceof CorruptFileException)
            ? ErrorCode.UNAVAILABLE
            : ErrorCode.INTERNAL,
        "cannot read the history of table '"
            + table.name()
            + "': "
            + (failure instanceof IOException ? failure.getMessage() : failure),
        failure);
  }
}
