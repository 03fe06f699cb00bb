package io.lodestar.client.internal.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.UnknownColumnException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stream options, resolved against a table.
 *
 * @param end empty if the stream never ends
 * @param ranges one per bucket; a range that never ends has the end offset {@link Long#MAX_VALUE}
 * @param schema the one with which the stream starts
 * @param projection column indexes, or null for all
 */
record StreamPlan(
    StreamOptions options,
    TablePosition start,
    TablePosition end,
    List<OffsetRange> ranges,
    Schema schema,
    int @Nullable [] projection) {
  static CompletableFuture<StreamPlan> resolve(TableContext table, StreamOptions options) {
    try {
      List<Integer> buckets = selectBuckets(table.getInfo(), options);
      Schema fixedSchema = options.fixedSchema();
      Schema schema = fixedSchema != null ? fixedSchema : table.getInfo().schema();
      checkArgument(
          table.getInfo().schema().hasPrefix(schema.getId()),
          "fixedSchema=%s is no version of the schema of table '%s'",
          schema,
          table.getInfo().name());
      List<String> names = options.columns();
      int[] projection =
          names != null
              ? names.stream().mapToInt(schema::getColumnIndex).toArray()
              : fixedSchema != null ? schema.getColumnIndexes() : null;
      // The end is found second, so that it is not below a start at the latest change.
      return findStartOffsets(table, buckets, options.start(), options.prefersHistory())
          .thenCompose(
              starts ->
                  findEndOffsets(table, buckets, options.end())
                      .thenCompose(
                          ends ->
                              verifyEmptyRanges(table, starts, ends)
                                  .thenApply(
                                      verified ->
                                          new StreamPlan(
                                              options,
                                              verified,
                                              ends,
                                              toRanges(buckets, verified, ends, options.end()),
                                              schema,
                                              projection))));
    } catch (LodestarException e) {
      return CompletableFuture.failedFuture(e);
    } catch (IllegalArgumentException e) {
      if (e instanceof UnknownColumnException unknown
          && table.getDefinition().toUnknownColumnFailure(unknown)
              instanceof LodestarException failure) {
        return CompletableFuture.failedFuture(failure);
      }
      return CompletableFuture.failedFuture(
          new LodestarException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e));
    }
  }

  /** Returns the columns to subscribe to, which include future ones if all are requested. */
  BitSet getColumnSet() {
    var columns = new BitSet();
    if (projection == null) {
      columns.set(0, Limits.MAX_SCHEMA_VERSION);
    } else {
      Arrays.stream(projection).forEach(columns::set);
    }
    return columns;
  }

  /**
   * Returns the failure of a stream that reads a column which {@code later} has dropped, or null.
   */
  @Nullable LodestarException findDropFailure(Schema later) {
    // A scan has fixed its end before the drop, so its changes still have the column's values.
    if (projection == null
        || (options.fixedSchema() != null && options.end() instanceof StreamEnd.AtOffsets)) {
      return null;
    }
    for (int column : projection) {
      if (later.isDropped(column)) {
        return new LodestarException(
            ErrorCode.FAILED_PRECONDITION,
            "column '"
                + schema.getColumn(column).name()
                + "', which the stream reads, was dropped");
      }
    }
    return null;
  }

  BitSet getBucketSet() {
    var buckets = new BitSet();
    ranges.forEach(range -> buckets.set(range.bucket()));
    return buckets;
  }

  static LodestarException newBeyondEndException(int bucket, long offset, long endOffset) {
    return new LodestarException(
        ErrorCode.INVALID_ARGUMENT,
        "offset " + offset + " is beyond the end offset " + endOffset + " of bucket " + bucket);
  }

  private static List<Integer> selectBuckets(TableInfo table, StreamOptions options) {
    List<Integer> buckets = options.buckets();
    StreamStart initialStart =
        options.start() instanceof StreamStart.Committed committed
            ? committed.fallback()
            : options.start();
    if (initialStart instanceof StreamStart.AtOffsets start) {
      buckets = buckets != null ? buckets : start.offsets().bindToTable(table).getBuckets();
      checkCovered(start.offsets(), buckets, "start");
    } else if (buckets == null) {
      buckets = IntStream.range(0, table.bucketCount()).boxed().toList();
    }
    if (options.end() instanceof StreamEnd.AtOffsets end) {
      checkCovered(end.offsets(), buckets, "end");
    }
    buckets.forEach(table::checkBucket);
    return buckets;
  }

  private static void checkCovered(TablePosition position, List<Integer> buckets, String kind) {
    for (int bucket : buckets) {
      checkArgument(
          position.getOffsets().containsKey(bucket), "bucket %s has no %s offset", bucket, kind);
    }
  }

  private static CompletableFuture<TablePosition> findStartOffsets(
      TableContext table, List<Integer> buckets, StreamStart start, boolean prefersHistory) {
    var finder = new OffsetFinder(table);
    if (start instanceof StreamStart.Committed committed) {
      return new NamedReaderClient(table)
          .resumeReader(committed.readerName())
          .thenCompose(
              offsets -> {
                List<Integer> others =
                    buckets.stream()
                        .filter(bucket -> !offsets.getOffsets().containsKey(bucket))
                        .toList();
                return findStartOffsets(table, others, committed.fallback(), prefersHistory)
                    .thenApply(
                        fallbacks ->
                            fallbacks
                                .merge(offsets.selectBuckets(buckets))
                                .withGeneration(offsets.getGeneration()));
              });
    }
    if (start instanceof StreamStart.AtOffsets atOffsets) {
      return CompletableFuture.completedFuture(
          PositionVerifier.bindStart(table.getInfo(), atOffsets.offsets().selectBuckets(buckets)));
    }
    if (start instanceof StreamStart.AtTime atTime) {
      return finder.findOffsetsAt(buckets, Timestamps.toMicros(atTime.time()));
    }
    if (start instanceof StreamStart.Latest) {
      return finder.findEndOffsets(buckets);
    }
    return prefersHistory
        ? finder.findEarliestOffsetsInHistory(buckets)
        : finder.findEarliestOffsets(buckets);
  }

  private static CompletableFuture<TablePosition> findEndOffsets(
      TableContext table, List<Integer> buckets, StreamEnd end) {
    if (end instanceof StreamEnd.Current) {
      return new OffsetFinder(table).findEndOffsets(buckets);
    }
    TablePosition offsets =
        end instanceof StreamEnd.AtOffsets atOffsets
            ? atOffsets.offsets()
            : TablePosition.ofBareOffsets(Map.of());
    return CompletableFuture.completedFuture(offsets.bindToTable(table.getInfo()));
  }

  /** The session verifies only the buckets that it reads. */
  private static CompletableFuture<TablePosition> verifyEmptyRanges(
      TableContext table, TablePosition starts, TablePosition ends) {
    List<Integer> buckets = new ArrayList<>();
    for (int bucket : starts.getBuckets()) {
      if (starts.getOffset(bucket) >= ends.getOffsets().getOrDefault(bucket, Long.MAX_VALUE)
          && (haveDifferentValues(starts.getEpochs(), ends.getEpochs(), bucket)
              || haveDifferentValues(starts.getTerms(), ends.getTerms(), bucket))) {
        buckets.add(bucket);
      }
    }
    return PositionVerifier.verifyWithLeaders(table, starts, buckets);
  }

  private static boolean haveDifferentValues(
      Map<Integer, Integer> first, Map<Integer, Integer> second, int bucket) {
    Integer value = first.get(bucket);
    return value != null && !value.equals(second.getOrDefault(bucket, value));
  }

  private static List<OffsetRange> toRanges(
      List<Integer> buckets, TablePosition starts, TablePosition ends, StreamEnd end) {
    List<OffsetRange> ranges = new ArrayList<>();
    for (int bucket : buckets) {
      long startOffset = starts.getOffset(bucket);
      long endOffset = ends.getOffsets().getOrDefault(bucket, Long.MAX_VALUE);
      if (startOffset > endOffset && end instanceof StreamEnd.Current) {
        throw newBeyondEndException(bucket, startOffset, endOffset);
      }
      ranges.add(new OffsetRange(bucket, startOffset, Math.max(startOffset, endOffset)));
    }
    return ranges;
  }
}
