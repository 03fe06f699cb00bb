package io.lodestar.server.tiering;

import com.google.common.collect.Lists;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.TieringRpcs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tiering rounds of one table on one node. Runs on the control loop. */
final class TableTiering {
  private static final Logger LOG = LoggerFactory.getLogger(TableTiering.class);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The first round of a node is this much earlier than that of the node with the id before it. */
  private static final long ROUND_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final TieringContext context;
  private final HistoryService history;

  private final TableInfo table;
  private final Function<List<Backlog>, Optional<UploadRelay>> relayFinder;
  private final Backoff roundBackoff;
  private final TieredOffsetPoller offsetPoller;
  private long roundStartNanos;

  private long pendingBytes;
  private boolean inRound;
  private boolean lastRoundFailed;
  private boolean isRoundRequested;

  TableTiering(
      TieringContext context,
      HistoryService history,
      List<ShardTiering> shards,
      TableInfo table,
      Function<List<Backlog>, Optional<UploadRelay>> relayFinder) {
    this.relayFinder = relayFinder;
    this.context = context;
    this.history = history;

    this.table = table;
    roundBackoff =
        new Backoff(
            context.loop(), "Tiering of table '" + table.name() + "'", history.getTickNanos());
    offsetPoller = new TieredOffsetPoller(context, history, shards, table);
    long nowNanos = context.loop().getNanoTime();
    // All nodes get their first changes together, and would offer all their files together.
    roundStartNanos =
        nowNanos - (context.nodeId() - 1) * ROUND_SPACING_NANOS % context.intervalNanos();
  }

  /** Called periodically while a local replica has changes above its tiered offset. */
  void poll(List<Backlog> backlogs, List<Integer> localBuckets) {
    offsetPoller.poll(localBuckets);
    long now = context.loop().getNanoTime();
    long byteCount = backlogs.stream().mapToLong(Backlog::estimatedBytes).sum();
    pendingBytes = byteCount;
    boolean due =
        lastRoundFailed
            || isRoundRequested
            || byteCount >= context.fileBytes()
            || now - roundStartNanos >= context.intervalNanos();
    if (due && !inRound && !backlogs.isEmpty() && !roundBackoff.isWaiting()) {
      roundStartNanos = now;
      isRoundRequested = false;
      startRound(backlogs, byteCount);
    }
  }

  /** See {@link TieredOffsetPoller#readHead}. */
  void readHead(List<Integer> localBuckets) {
    offsetPoller.readHead(localBuckets);
  }

  /** Returns whether the last round failed, or the current one has taken more than an interval. */
  boolean isStalled() {
    return lastRoundFailed
        || (inRound && context.loop().getNanoTime() - roundStartNanos > context.intervalNanos());
  }

  /**
   * Returns a value that is positive once a round has taken a quarter of the interval or of the
   * next file's changes, and reaches 1 when the next round is due.
   */
  double getBacklog() {
    long roundNanos = inRound ? context.loop().getNanoTime() - roundStartNanos : 0;
    double progress =
        Math.max(
            (double) roundNanos / (double) context.intervalNanos(),
            (double) pendingBytes / (double) context.fileBytes() - 1);
    return (4 * progress - 1) / 3;
  }

  /** Makes the next {@link #poll} start a round. */
  void requestRound() {
    isRoundRequested = true;
  }

  /** Writes one file, or several in parallel if the node has fallen behind. */
  private void startRound(List<Backlog> backlogs, long byteCount) {
    inRound = true;
    backlogs.sort(Comparator.comparingInt(Backlog::getBucket));
    int partCount =
        Math.clamp(byteCount / context.fileBytes(), 1, context.jobs().getMaxActiveCount());
    CompletableFuture<?>[] parts =
        Lists.partition(backlogs, Math.ceilDiv(backlogs.size(), partCount)).stream()
            .map(this::writeFiles)
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(parts)
        .whenComplete(
            (_, failure) -> {
              inRound = false;
              lastRoundFailed = failure != null;
              roundBackoff.recordOutcome(failure);
            });
  }

  private CompletableFuture<Empty> writeFiles(List<Backlog> backlogs) {
    if (backlogs.isEmpty()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    return context.jobs().submitJob(() -> writeFile(backlogs)).thenCompose(this::writeFiles);
  }

  /** Writes and offers one file. The result is the buckets that need another. */
  private CompletableFuture<List<Backlog>> writeFile(List<Backlog> backlogs) {
    var request =
        new TieringRpcs.BeginFile(table.id(), backlogs.stream().map(Backlog::getBucket).toList());
    return context
        .controller()
        .callLeader(TieringRpcs.BEGIN_FILE, request, CALL_TIMEOUT_NANOS)
        .thenCompose(terms -> startFile(backlogs, terms))
        .thenCompose(result -> offerFile(result, backlogs));
  }

  private CompletableFuture<FileJob.Result> startFile(
      List<Backlog> backlogs, TieringRpcs.FileTerms terms) {
    history.requireGeneration(terms.generation());
    List<FileJob.Input> inputs = new ArrayList<>();
    for (int index = 0; index < backlogs.size(); index++) {
      Backlog backlog = backlogs.get(index);
      long acceptedOffset = terms.acceptedOffsets()[index];
      backlog.shard().recordAcceptedOffset(backlog.groupId(), acceptedOffset);
      if (acceptedOffset < backlog.endOffset() && backlog.epoch() >= terms.epochs()[index]) {
        inputs.add(new FileJob.Input(backlog, acceptedOffset));
      }
    }
    var names = new ObjectNames(terms.stamp(), context.loop().getRandom().nextLong());
    TableStore store = history.getReader().getStore().getTable(table.uuid());
    String name = names.newChangelogName();
    return relayFinder
        .apply(backlogs)
        .map(
            relay ->
                relay.runJob(
                    table.uuid(),
                    terms.generation(),
                    buffer ->
                        new FileJob(
                            context,
                            schema -> new ChangelogFileWriter(schema, name, buffer),
                            name,
                            inputs,
                            UploadRelay.MAX_FILE_BYTES)))
        .orElseGet(
            () ->
                new FileJob(
                        context,
                        schema -> new ChangelogFileWriter(store, schema, name),
                        name,
                        inputs,
                        Long.MAX_VALUE)
                    .start());
  }

  private CompletableFuture<List<Backlog>> offerFile(FileJob.Result result, List<Backlog> all) {
    ChangelogFile file = result.file();
    if (file == null) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<Backlog> written = result.written();
    var request =
        new TieringRpcs.OfferFile(
            table.id(), file, written.stream().mapToInt(Backlog::epoch).toArray());
    return context
        .controller()
        .callLeader(TieringRpcs.OFFER_FILE, request, CALL_TIMEOUT_NANOS)
        .handle(
            (_, failure) -> {
              if (failure == null) {
                for (int index = 0; index < written.size(); index++) {
                  Backlog backlog = written.get(index);
                  long endOffset = file.ranges().get(index).endOffset();
                  backlog.shard().recordAcceptedOffset(backlog.groupId(), endOffset);
                }
                return result.remaining();
              }
              RpcException exception = RpcException.from(failure);
              if (exception.getError() != RpcError.FAILED_PRECONDITION) {
                throw exception;
              }
              // Another leader of one of the buckets was first. Write the rest again at once.
              LOG.info("Rewriting {}: {}", file.name(), exception.getMessage());
              return all;
            });
  }
}
