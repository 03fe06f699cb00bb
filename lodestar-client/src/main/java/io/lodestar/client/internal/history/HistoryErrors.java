package io.lodestar.client.internal.history;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.parquet.CorruptFileException;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.UnreadableFileException;
import java.io.Closeable;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The failures that readers of cold history report. */
public final class HistoryErrors {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryErrors.class);

  private HistoryErrors() {}

  /** A failure to close a file that was only read affects no result. */
  public static void closeQuietly(Closeable reader) {
    try {
      reader.close();
    } catch (IOException e) {
      LOG.debug("cannot close a history file", e);
    }
  }

  static LodestarException newExpiredException(
      TableInfo table, HistoryPlan.BucketPlan bucket, String request) {
    return newExpiredException(table, bucket.bucket(), bucket.earliestOffset(), request);
  }

  public static LodestarException newExpiredException(
      TableInfo table, int bucket, long earliestOffset, String request) {
    return new LodestarException(
        ErrorCode.FAILED_PRECONDITION,
        String.format(
            "cannot read bucket %d of table '%s' %s: retention has removed its history below offset %d",
            bucket, table.name(), request, earliestOffset));
  }

  /**
   * Returns whether a new plan may help: the blob store failed, a URL expired, or compaction
   * replaced a file.
   */
  static boolean isRetriable(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return cause instanceof IOException
        && !(cause instanceof CorruptFileException)
        && !(cause instanceof LostBaseException);
  }

  /** Asks for the repair of the file that caused {@code failure}, if any, and does not wait. */
  static void reportUnreadableFile(TableContext table, Throwable failure) {
    if (unwrapFailure(failure) instanceof UnreadableFileException unreadable) {
      table
          .getClient()
          .call(
              HistoryRpcs.CHECK_FILE,
              new HistoryRpcs.CheckFile(
                  HistoryRpcs.TableReference.of(table.getInfo()), unreadable.getFileName()));
    }
  }

  public static LodestarException convertFailure(TableInfo table, Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof LodestarException known) {
      return known;
    }
    return new LodestarException(
        isRetriable(cause) ? ErrorCode.UNAVAILABLE : ErrorCode.INTERNAL,
        "cannot read the history of table '"
            + table.name()
            + "': "
            + (cause instanceof IOException ? cause.getMessage() : cause),
        cause);
  }
}
