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
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.commit.TieringRpcs;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tiering rounds of one table on one node. Runs on the control loop. */
final class TableTiering {
  enum Urgency {
    NOT_DUE,
    /** The round may wait for those of other tables. */
    DUE,
    URGENT
  }

  private static final Logger LOG = LoggerFactory.getLogger(TableTiering.class);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The first round of a node is this much earlier than that of the node with the id before it. */
  private static final long ROUND_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** The uncompressed size at which a file in memory ends, so that it fits a relayed request. */
  private static final long MAX_BUFFERED_FILE_BYTES = 2 << 20;

  private final TieringContext context;
  private final HistoryService history;

  private final TableInfo table;
  private final Function<List<Backlog>, Optional<UploadRelay>> relayFinder;
  private final Backoff roundBackoff;
  private long roundStartNanos;

  private @Nullable Long backlogAtNanos;
  private long coveredAtNanos;
  private long pendingBytes;
  private boolean inRound;
  private boolean lastRoundFailed;

  /** Whether the last round could not read a log, as before its comparison with history. */
  private boolean hasSkippedBucket;

  private boolean isRoundRequested;

  TableTiering(
      TieringContext context,
      HistoryService history,
      TableInfo table,
      Function<List<Backlog>, Optional<UploadRelay>> relayFinder) {
    this.relayFinder = relayFinder;
    this.context = context;
    this.history = history;

    this.table = table;
    roundBackoff =
        new Backoff(
            context.loop(), "Tiering of table '" + table.name() + "'", history.getTickNanos());
    long nowNanos = context.loop().getNanoTime();
    coveredAtNanos = nowNanos - history.getTickNanos();
    // All nodes get their first changes together, and would offer all their files together.
    roundStartNanos =
        nowNanos - (context.nodeId() - 1) * ROUND_SPACING_NANOS % context.intervalNanos();
  }

  /** Called periodically while a local replica has changes above its tiered offset. */
  Urgency poll(List<Backlog> backlogs) {
    pendingBytes = countBytes(backlogs);
    if (!backlogs.isEmpty()) {
      backlogAtNanos = context.loop().getNanoTime();
    }
    if (inRound || backlogs.isEmpty() || roundBackoff.isWaiting()) {
      return Urgency.NOT_DUE;
    }
    if (isRoundRequested || pendingBytes >= context.fileBytes()) {
      return Urgency.URGENT;
    }
    if (!lastRoundFailed && getRoundAgeNanos() < context.intervalNanos()) {
      return Urgency.NOT_DUE;
    }
    return context.isSmallRound(pendingBytes) ? Urgency.DUE : Urgency.URGENT;
  }

  /** Called while no local replica has changes above its tiered offset. */
  void recordFullyTiered() {
    coveredAtNanos = context.loop().getNanoTime();
  }

  /** Returns an upper bound of the age of the changes in {@code backlogs} that no round wrote. */
  long getWaitedNanos(List<Backlog> backlogs) {
    return lastRoundFailed || hasSkippedBucket || backlogs.stream().anyMatch(Backlog::isInherited)
        ? Long.MAX_VALUE
        : context.loop().getNanoTime() - coveredAtNanos;
  }

  private long getRoundAgeNanos() {
    return context.loop().getNanoTime() - roundStartNanos;
  }

  /** Returns whether the last round failed, or the current one has taken more than an interval. */
  boolean isStalled() {
    return lastRoundFailed || (inRound && getRoundAgeNanos() > context.intervalNanos());
  }

  /**
   * Returns a value that is positive once a round has taken a quarter of the interval or of the
   * next file's changes, and reaches 1 when the next round is due.
   */
  double getBacklog() {
    long roundNanos = inRound ? getRoundAgeNanos() : 0;
    double progress =
        Math.max(
            (double) roundNanos / (double) context.intervalNanos(),
            (double) pendingBytes / (double) context.fileBytes() - 1);
    return (4 * progress - 1) / 3;
  }

  /** Returns whether a round could start now, and would be worth more than its requests. */
  boolean canStartLargeRound() {
    return !inRound && !roundBackoff.isWaiting() && !context.isSmallRound(pendingBytes);
  }

  /** Makes the next round urgent. */
  void requestRound() {
    isRoundRequested = true;
  }

  /** Returns whether this node has had changes of the table to write in the last {@code nanos}. */
  boolean isActive(long nanos) {
    return backlogAtNanos != null && context.loop().getNanoTime() - backlogAtNanos < nanos;
  }

  /** Counts as started at once, and sends its first request after {@code delayNanos}. */
  void startRound(List<Backlog> backlogs, long delayNanos) {
    roundStartNanos = context.loop().getNanoTime();
    coveredAtNanos = roundStartNanos;
    hasSkippedBucket = false;
    isRoundRequested = false;
    inRound = true;
    if (delayNanos == 0) {
      writeRound(backlogs);
    } else {
      context.loop().schedule(delayNanos, () -> writeRound(backlogs));
    }
  }

  /**
   * Writes one file, or several in parallel if the node has fallen behind. {@code backlogs} are
   * grouped by shard, so that few parts read the same WAL.
   */
  private void writeRound(List<Backlog> backlogs) {
    int partCount =
        Math.clamp(
            countBytes(backlogs) / context.fileBytes(), 1, context.jobs().getMaxActiveCount());
    CompletableFuture<?>[] parts =
        Lists.partition(backlogs, Math.ceilDiv(backlogs.size(), partCount)).stream()
            .map(part -> part.stream().sorted(Comparator.comparingInt(Backlog::getBucket)).toList())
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
    boolean isBuffered =
        context.isSmallRound(countBytes(backlogs)) || relayFinder.apply(backlogs).isPresent();
    return (isBuffered ? context.bufferedJobs() : context.jobs())
        .submitJob(() -> writeFile(backlogs, isBuffered))
        .thenCompose(this::writeFiles);
  }

  /** Writes and offers one file. The result is the buckets that need another. */
  private CompletableFuture<List<Backlog>> writeFile(List<Backlog> backlogs, boolean isBuffered) {
    var request =
        new TieringRpcs.BeginFile(table.id(), backlogs.stream().map(Backlog::getBucket).toList());
    return context
        .controller()
        .callLeader(TieringRpcs.BEGIN_FILE, request, CALL_TIMEOUT_NANOS)
        .thenCompose(terms -> startFile(backlogs, terms, isBuffered))
        .thenCompose(
            result -> {
              hasSkippedBucket |= result.hasSkippedBucket();
              return offerFile(result, backlogs);
            });
  }

  private CompletableFuture<FileJob.Result> startFile(
      List<Backlog> backlogs, TieringRpcs.FileTerms terms, boolean isBuffered) {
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
    String name =
        new ObjectNames(terms.stamp(), context.loop().getRandom().nextLong()).newChangelogName();
    if (!isBuffered) {
      return new FileJob(
              context,
              schema -> new ChangelogFileWriter(getStore(), schema, name),
              name,
              inputs,
              Long.MAX_VALUE)
          .start();
    }
    var buffer = new ByteArrayOutputStream();
    var job =
        new FileJob(
            context,
            schema -> new ChangelogFileWriter(schema, name, buffer),
            name,
            inputs,
            MAX_BUFFERED_FILE_BYTES);
    return context
        .jobs()
        .submitJob(job::start)
        .thenCompose(
            result -> {
              ChangelogFile file = result.file();
              return file == null
                  ? CompletableFuture.completedFuture(result)
                  : uploadFile(backlogs, terms, file, buffer.toByteArray()).thenApply(_ -> result);
            });
  }

  private CompletableFuture<Empty> uploadFile(
      List<Backlog> backlogs, TieringRpcs.FileTerms terms, ChangelogFile file, byte[] content) {
    return relayFinder
        .apply(backlogs)
        .map(
            relay ->
                relay.uploadFile(
                    new UploadRelay.UploadFile(table.uuid(), file, content, terms.generation())))
        .orElseGet(
            () ->
                Futures.callBlocking(
                    context.uploadExecutor(),
                    context.loop(),
                    () -> {
                      getStore().writeFile(file, content);
                      return Empty.INSTANCE;
                    }));
  }

  private TableStore getStore() {
    return history.getReader().getStore().getTable(table.uuid());
  }

  private static long countBytes(List<Backlog> backlogs) {
    return backlogs.stream().mapToLong(Backlog::estimatedBytes).sum();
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
