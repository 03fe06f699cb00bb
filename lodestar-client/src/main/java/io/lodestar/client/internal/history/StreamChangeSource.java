package io.lodestar.client.internal.history;

import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.PositionVerifier;
import io.lodestar.client.internal.stream.ReadAhead;
import io.lodestar.client.internal.stream.SessionStream;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.ChangeSource;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a scan the changes that its plan lacks. A stream reads them, whether they are still hot or
 * were tiered meanwhile.
 */
final class StreamChangeSource implements ChangeSource {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  private final ChangeStream stream;
  private Iterator<ChangeBatch> batches = Collections.emptyIterator();
  private long remainingCount;

  /** The stream verifies {@code scanEnd}, which makes the lower start offsets valid too. */
  StreamChangeSource(
      TableContext table,
      Schema schema,
      List<OffsetRange> ranges,
      TablePosition scanEnd,
      @Nullable BitSet columns,
      ReadAhead readAhead) {

    Function<Function<OffsetRange, Long>, TablePosition> toPosition =
        getOffset ->
            scanEnd
                .withOffsets(
                    ranges.stream().collect(Collectors.toMap(OffsetRange::bucket, getOffset)))
                .selectBuckets(ranges.stream().map(OffsetRange::bucket).toList());
    StreamOptions options =
        StreamOptions.DEFAULT
            .withStart(
                new StreamStart.AtOffsets(
                    PositionVerifier.markPublished(toPosition.apply(OffsetRange::startOffset))))
            .withEnd(new StreamEnd.AtOffsets(toPosition.apply(OffsetRange::endOffset)))
            // A backfill is encoded with its own columns, and yields to live readers.
            .withPreferHistory(true)
            .withFixedSchema(schema)
            .withColumns(
                columns == null
                    ? null
                    : columns.stream()
                        .mapToObj(column -> schema.getColumn(column).name())
                        .toList());
    stream =
        SessionStream.awaitOpening(
            table.getClient(), () -> SessionStream.open(table, options, readAhead));
    remainingCount = ranges.stream().mapToLong(OffsetRange::countChanges).sum();
  }

  @Override
  public @Nullable ChangeBatch readBatch() {
    while (!batches.hasNext()) {
      if (remainingCount == 0) {
        return null;
      }
      // A closed stream is finished too, and must not pass for a complete one.
      if (stream.isFinished()) {
        throw ClientContext.newClosedException();
      }
      batches = stream.pollBatches(POLL_TIMEOUT).iterator();
    }
    ChangeBatch batch = batches.next();
    remainingCount -= batch.changeCount();
    return batch;
  }

  @Override
  public void close() {
    stream.close();
  }
}
