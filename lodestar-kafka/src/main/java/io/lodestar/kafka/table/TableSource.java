package io.lodestar.kafka.table;

import static io.lodestar.kafka.table.KafkaPositions.toPosition;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Table;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.BucketStatus;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.client.internal.stream.ReadAhead;
import io.lodestar.client.internal.stream.SessionStream;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One table, addressed by Kafka's offsets. Thread-safe. Its methods fail with {@link
 * LodestarException}.
 */
public final class TableSource {
  private static final Logger LOG = LoggerFactory.getLogger(TableSource.class);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration NAME_REFRESH_INTERVAL = Duration.ofSeconds(5);
  private static final ReadAhead RANGE_READ_AHEAD = new ReadAhead(2 << 20, 1);
  private static final ReadAhead LIVE_READ_AHEAD = new ReadAhead(8 << 20, 1);

  private final TableContext context;
  private final OffsetFinder finder;
  private final ObservedTerms terms;
  private final Map<Integer, Integer> knownEpochs = new ConcurrentHashMap<>();

  private volatile long lastRefreshNanos;
  private CompletableFuture<?> epochRefresh = CompletableFuture.completedFuture(Map.of());

  public TableSource(Table table, ObservedTerms terms) {
    this.terms = terms;
    context = ClientInternals.getContext(table);
    finder = new OffsetFinder(context);
    lastRefreshNanos = context.getClient().getLoop().getNanoTime();
  }

  public TableInfo getInfo() {
    return context.getInfo();
  }

  /** Compares the last known name, which is refreshed in the background while this is called. */
  public boolean hasName(String name) {
    EventLoop loop = context.getClient().getLoop();
    long nowNanos = loop.getNanoTime();
    if (nowNanos - lastRefreshNanos >= NAME_REFRESH_INTERVAL.toNanos()) {
      lastRefreshNanos = nowNanos;
      loop.execute(context::requestRoutingRefresh);
    }
    return getInfo().name().equals(name);
  }

  /** Returns whether the table was dropped, or must be opened again for another reason. */
  public boolean isObsolete() {
    return context.getFailure() != null;
  }

  /** Returns the newest epoch that a leader has reported, or {@link EpochOffset#UNKNOWN_EPOCH}. */
  public int getKnownEpoch(int bucket) {
    return knownEpochs.getOrDefault(bucket, EpochOffset.UNKNOWN_EPOCH);
  }

  /** Starts to update the known epochs of all buckets, unless that is in progress. */
  public synchronized void refreshEpochs() {
    if (epochRefresh.isDone()) {
      epochRefresh = findEndsAsync(IntStream.range(0, getInfo().bucketCount()).boxed().toList());
    }
  }

  /** Returns the ends of those {@code buckets} whose leader answers within two seconds. */
  public CompletableFuture<Map<Integer, EpochOffset>> findEndsAsync(Collection<Integer> buckets) {
    return finder
        .findStatuses(List.copyOf(buckets), LEADER_TIMEOUT)
        .thenApply(
            statuses -> {
              Map<Integer, EpochOffset> ends = new HashMap<>();
              for (BucketStatus status : statuses.values()) {
                knownEpochs.merge(status.bucket(), status.epoch(), Math::max);
                recordTerm(status.bucket(), status.epoch(), status.endOffset(), status.term());
                ends.put(status.bucket(), new EpochOffset(status.endOffset(), status.epoch()));
              }
              return ends;
            });
  }

  public Map<Integer, EpochOffset> findEnds(Collection<Integer> buckets) {
    return await(() -> findEndsAsync(buckets));
  }

  /** Returns the first offsets that have not expired. */
  public Map<Integer, Long> findEarliestOffsets(Collection<Integer> buckets) {
    var request = new HistoryRpcs.EarliestRequest(getReference(), List.copyOf(buckets));
    Map<Integer, Long> offsets =
        await(() -> context.getClient().call(HistoryRpcs.GET_EARLIEST_OFFSETS, request)).offsets();
    return Maps.toMap(buckets, bucket -> offsets.getOrDefault(bucket, 0L));
  }

  /** Returns the offsets of the first changes at or after a time; none if that is in the future. */
  public Map<Integer, Long> findOffsetsAt(Collection<Integer> buckets, long timestampMicros) {
    try {
      return await(() -> finder.findOffsetsAt(List.copyOf(buckets), timestampMicros)).getOffsets();
    } catch (LodestarException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        return Map.of();
      }
      throw e;
    }
  }

  /** Returns the offset below which {@code currentEpoch} has the changes of {@code oldEpoch}. */
  public long findCommonEndOffset(int bucket, int oldEpoch, int currentEpoch) {
    BucketStatus status = findStatusWithTerm(bucket, 0);
    List<ObservedTerms.Range> ranges = terms.listRanges(getInfo().uuid(), bucket, oldEpoch);
    long observedEndOffset =
        TermComparison.findCommonEndOffset(
            ranges, status.endOffset(), offset -> findStatusWithTerm(bucket, offset).term());
    LOG.info(
        "Epoch {} of bucket {} of table '{}' has the observed changes below offset {}: {}",
        currentEpoch,
        bucket,
        getInfo().name(),
        observedEndOffset,
        ranges);
    // Only terms can show that the replaced log had the same changes.
    if (oldEpoch < status.lastReplacingEpoch()) {
      return observedEndOffset;
    }
    EpochHistory epochs =
        await(() -> context.getClient().call(HistoryRpcs.GET_OFFSETS, getReference())).epochs();
    if (epochs.getLastEpoch(bucket) < currentEpoch
        && currentEpoch > EpochHistory.getFirstEpoch(getInfo())) {
      throw new LodestarException(
          ErrorCode.UNAVAILABLE,
          "history lacks epoch %d of bucket %d".formatted(currentEpoch, bucket));
    }
    return Math.max(observedEndOffset, epochs.getCommonEndOffset(bucket, oldEpoch));
  }

  /** Returns the named readers, as {@code callerName} may use them; as a node may if it is null. */
  public ReaderStore openReaders(@Nullable String callerName) {
    return new ReaderStore(context, callerName, terms);
  }

  /** Opens a stream that never ends. */
  public ChangeStream followFrom(Map<Integer, EpochOffset> starts) {
    return openStream(starts, StreamEnd.NEVER, LIVE_READ_AHEAD);
  }

  /** Opens a stream up to the exclusive {@code ends}. */
  public ChangeStream openRange(Map<Integer, EpochOffset> starts, Map<Integer, EpochOffset> ends) {
    return openStream(
        starts, new StreamEnd.AtOffsets(toPosition(getInfo(), ends)), RANGE_READ_AHEAD);
  }

  /** Returns the epoch of the changes of {@code bucket} that {@code stream} has returned. */
  public static int getStreamEpoch(ChangeStream stream, int bucket) {
    return requireNonNull(stream.getEpoch(bucket));
  }

  /** Records that {@code term} wrote the change before {@code offset}, as seen in {@code epoch}. */
  public void recordTerm(int bucket, int epoch, long offset, int term) {
    terms.recordTerm(getInfo().uuid(), bucket, epoch, offset, term);
  }

  private BucketStatus findStatusWithTerm(int bucket, long offset) {
    var position = TablePosition.ofBareOffsets(Map.of(bucket, offset));
    BucketStatus status = await(() -> finder.findTerms(position, LEADER_TIMEOUT)).get(bucket);
    if (status == null) {
      throw new LodestarException(ErrorCode.UNAVAILABLE, "bucket " + bucket + " has no leader");
    }
    return status;
  }

  private ChangeStream openStream(
      Map<Integer, EpochOffset> starts, StreamEnd end, ReadAhead readAhead) {
    StreamOptions options =
        StreamOptions.DEFAULT
            .withStart(new StreamStart.AtOffsets(toPosition(getInfo(), starts)))
            .withEnd(end);
    // Old changes do not reveal an added column.
    return SessionStream.awaitOpening(
        context.getClient(),
        () ->
            context
                .joinNextRefresh()
                .thenCompose(_ -> SessionStream.open(context, options, readAhead)));
  }

  private HistoryRpcs.TableReference getReference() {
    return HistoryRpcs.TableReference.of(getInfo());
  }

  private <T> T await(Supplier<CompletableFuture<T>> call) {
    return context.getClient().await(call);
  }
}
