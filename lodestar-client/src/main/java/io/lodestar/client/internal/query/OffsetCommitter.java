package io.lodestar.client.internal.query;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.Table;
import io.lodestar.client.internal.stream.NamedReaderClient;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.TablePosition;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Commits a stream's positions under a reader name, at a limited rate and at the stream's end. */
final class OffsetCommitter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Table table;
  private final @Nullable String readerName;
  private final ChangeStream stream;
  private @Nullable TablePosition committedOffsets;
  private long lastCommitNanos;

  /** Without a {@code readerName}, nothing is committed. */
  OffsetCommitter(Table table, @Nullable String readerName, ChangeStream stream) {
    this.table = table;
    this.readerName = readerName;
    this.stream = stream;
  }

  /** Requires that every change that the stream has returned is processed. */
  void commitIfDue() {
    long nowNanos = getContext(table).getClient().getLoop().getNanoTime();
    boolean isDue =
        committedOffsets == null
            || stream.isFinished()
            || nowNanos - lastCommitNanos >= INTERVAL_NANOS;
    if (readerName != null && isDue && !stream.getPositions().equals(committedOffsets)) {
      if (committedOffsets == null) {
        // No leader may have seen the start offsets yet.
        table.getReaders().commitOffsets(readerName, stream.getPositions());
      } else {
        new NamedReaderClient(getContext(table)).commitProgress(readerName, stream.getPositions());
      }
      committedOffsets = stream.getPositions();
      lastCommitNanos = nowNanos;
    }
  }
}
