package io.lodestar.client.internal.query;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.internal.stream.NamedReaderClient;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.TablePosition;
import java.util.List;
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
    if (readerName != null && isDue) {
      TablePosition position = stream.getPositions();
      if (!position.equals(committedOffsets)) {
        commitPosition(readerName, position);
        committedOffsets = position;
        lastCommitNanos = nowNanos;
      }
    }
  }

  /** A killed predecessor's last commit can apply after this stream has resumed below it. */
  private void commitPosition(String name, TablePosition position) {
    try {
      if (committedOffsets == null) {
        // No leader may have seen the start offsets yet.
        table.getReaders().commitOffsets(name, position);
      } else {
        new NamedReaderClient(getContext(table)).commitProgress(name, position);
      }
    } catch (LodestarException e) {
      if (e.getCode() != ErrorCode.FAILED_PRECONDITION) {
        throw e;
      }
      TablePosition stored = table.getReaders().findOffsets(name);
      List<Integer> advancingBuckets =
          position.getBuckets().stream()
              .filter(
                  bucket ->
                      position.getOffset(bucket) >= stored.getOffsets().getOrDefault(bucket, 0L))
              .toList();
      if (stored.getGeneration() != position.getGeneration()
          || advancingBuckets.equals(position.getBuckets())) {
        throw e;
      }
      commitPosition(name, position.selectBuckets(advancingBuckets));
    }
  }
}
