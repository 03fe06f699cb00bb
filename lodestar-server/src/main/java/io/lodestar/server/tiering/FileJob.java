package io.lodestar.server.tiering;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.LogSummary;
import io.lodestar.parquet.ChangeEncoder;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies changes into one file. It first reads a {@link WalWindow} on each shard, and then appends
 * one bucket at a time: its changes from that window, and those that follow them in the buffer. It
 * alternates between the shards and the executor, and only one thread at a time touches its fields.
 */
final class FileJob {
  /** A bucket to copy from {@code startOffset}. */
  record Input(Backlog backlog, long startOffset) {}

  /**
   * The outcome of a job.
   *
   * @param file null if there was nothing to write
   * @param written the bucket of each of the file's ranges
   * @param remaining the buckets with changes that did not fit the file's size, day or window
   * @param hasSkippedBucket whether a bucket's log gave no changes
   */
  record Result(
      @Nullable ChangelogFile file,
      List<Backlog> written,
      List<Backlog> remaining,
      boolean hasSkippedBucket) {}

  private static final int MAX_READ_AHEAD_COUNT = 64;
  private static final long MAX_READ_AHEAD_BYTES = 4 << 20;
  private static final long MAX_CATCH_UP_FILE_BYTES = 64 << 20;
  private static final long BUCKET_ENDED = Long.MAX_VALUE;

  private final TieringContext context;
  private final Function<Schema, ChangelogFileWriter> writerFactory;
  private final String name;
  private final long maxByteCount;
  private final long shardWindowBytes;
  private final Map<ShardTiering, List<Input>> inputsByShard;
  private final ArrayDeque<Input> inputs;

  /** The suffix of {@link #inputs} whose first read has not started. */
  private final ArrayDeque<Input> unreadInputs;

  private final ArrayDeque<CompletableFuture<ChangeRange>> firstReads = new ArrayDeque<>();
  private final Map<Long, List<ChangeBatch>> walBatches = new HashMap<>();
  private final List<Input> written = new ArrayList<>();
  private final List<Backlog> remaining = new ArrayList<>();
  private final SortedMap<Integer, LogSummary> logs = new TreeMap<>();
  private final Set<Integer> linkedTableIds = new HashSet<>();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private @Nullable Schema schema;
  private @Nullable ChangelogFileWriter writer;
  private long firstReadBytes;
  private long byteCount;
  private boolean hasSkippedBucket;
  private int day;

  FileJob(
      TieringContext context,
      Function<Schema, ChangelogFileWriter> writerFactory,
      String name,
      List<Input> inputs,
      long maxInputBytes) {
    this.context = context;
    this.writerFactory = writerFactory;
    this.name = name;
    this.inputs = new ArrayDeque<>(inputs);
    unreadInputs = new ArrayDeque<>(inputs);
    // A round that started at the size threshold normally fits one file. A longer backlog gets
    // larger files, because each costs an upload and two calls to the controller.
    long backlogBytes = inputs.stream().mapToLong(input -> input.backlog().estimatedBytes()).sum();
    maxByteCount =
        Math.min(
            maxInputBytes,
            Math.max(2 * context.fileBytes(), Math.min(backlogBytes / 2, MAX_CATCH_UP_FILE_BYTES)));
    inputsByShard =
        inputs.stream()
            .collect(groupingBy(input -> input.backlog().shard(), LinkedHashMap::new, toList()));
    shardWindowBytes =
        Math.ceilDiv(
            Math.min(context.walWindowBytes(), maxByteCount), Math.max(1, inputsByShard.size()));
  }

  /** The result completes on the control loop. */
  CompletableFuture<Result> start() {
    List<CompletableFuture<Map<Long, List<ChangeBatch>>>> windows = new ArrayList<>();
    inputsByShard.forEach(
        (shard, shardInputs) ->
            windows.add(shard.readUnbufferedChanges(shardInputs, getSchema(), shardWindowBytes)));
    CompletableFuture.allOf(windows.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () ->
                submitStep(
                    () -> {
                      windows.forEach(window -> walBatches.putAll(window.join()));
                      startNextBucket();
                    }));
    return result;
  }

  private interface Step {
    void run() throws IOException;
  }

  private void submitStep(Step step) {
    context.executor().execute(() -> runStep(step));
  }

  private void runStep(Step step) {
    try {
      step.run();
    } catch (IOException | RuntimeException e) {
      try {
        if (writer != null) {
          writer.close();
        }
      } catch (IOException | RuntimeException closeFailure) {
        e.addSuppressed(closeFailure);
      }
      context.loop().execute(() -> result.completeExceptionally(e));
    }
  }

  private void startNextBucket() throws IOException {
    while (!inputs.isEmpty() && !isFull()) {
      startFirstReads();
      firstReadBytes -= estimateReadBytes(inputs.element());
      List<ChangeBatch> batches = walBatches.remove(inputs.element().backlog().groupId());
      if (batches != null && !batches.isEmpty() && appendBatches(batches) == BUCKET_ENDED) {
        firstReads.remove();
        inputs.remove();
      } else {
        appendWhenRead(firstReads.remove());
        return;
      }
    }
    inputs.forEach(input -> remaining.add(input.backlog()));
    ChangelogFile file = writer == null ? null : writer.finish().withLogs(logs);
    if (file != null) {
      checkRanges(file);
    }
    var outcome =
        new Result(
            file,
            written.stream().map(Input::backlog).toList(),
            remaining,
            hasSkippedBucket || (file == null && !remaining.isEmpty()));
    context.loop().execute(() -> result.complete(outcome));
  }

  /** The offer pairs each range with the epoch of the input at the same index. */
  private void checkRanges(ChangelogFile file) {
    checkState(
        file.ranges().size() == written.size(),
        "%s has %s ranges for %s buckets",
        name,
        file.ranges().size(),
        written.size());
    for (int index = 0; index < written.size(); index++) {
      FileRange range = file.ranges().get(index);
      Input input = written.get(index);
      checkState(
          range.bucket() == input.backlog().getBucket()
              && range.startOffset() == input.startOffset(),
          "%s has %s; expected bucket %s from offset %s",
          name,
          range,
          input.backlog().getBucket(),
          input.startOffset());
    }
  }

  /**
   * Reads the start of the next buckets ahead. On a busy node this low-priority thread waits for a
   * CPU after every read, which would take seconds for a file of thousands of small buckets.
   */
  private void startFirstReads() {
    while (!unreadInputs.isEmpty()
        && firstReads.size() < MAX_READ_AHEAD_COUNT
        && firstReadBytes < MAX_READ_AHEAD_BYTES) {
      Input input = unreadInputs.remove();
      firstReadBytes += estimateReadBytes(input);
      Backlog backlog = input.backlog();
      List<ChangeBatch> batches = walBatches.getOrDefault(backlog.groupId(), List.of());
      long offset = batches.isEmpty() ? input.startOffset() : batches.getLast().getEndOffset();
      firstReads.add(
          offset < backlog.endOffset()
              ? takeChanges(backlog, offset)
              : CompletableFuture.completedFuture(new ChangeRange.Unbuffered(offset)));
    }
  }

  private static long estimateReadBytes(Input input) {
    return Math.min(input.backlog().bufferedBytes(), ChangeEncoder.MAX_PAGE_BYTES);
  }

  private CompletableFuture<ChangeRange> takeChanges(Backlog backlog, long offset) {
    return backlog.shard().takeChanges(backlog, getSchema(), offset);
  }

  private void appendWhenRead(CompletableFuture<ChangeRange> read) {
    read.thenAccept(range -> submitStep(() -> appendRange(range)));
  }

  private void appendRange(ChangeRange range) throws IOException {
    Backlog backlog = inputs.element().backlog();
    // A shard's only bucket shares its pass with no other, so it need not wait for the next file.
    if (range instanceof ChangeRange.Unbuffered(long offset)
        && requireNonNull(inputsByShard.get(backlog.shard())).size() == 1
        && !isFull()) {
      appendWhenRead(
          backlog
              .shard()
              .readUnbufferedChanges(
                  List.of(new Input(backlog, offset)), getSchema(), shardWindowBytes)
              .thenApply(
                  window ->
                      new ChangeRange.Batches(window.getOrDefault(backlog.groupId(), List.of()))));
      return;
    }
    long nextOffset =
        switch (range) {
          case ChangeRange.Batches(List<ChangeBatch> batches) -> appendBatches(batches);
          case ChangeRange.Encoded encoded -> appendEncoded(encoded);
          case ChangeRange.Unbuffered _ -> {
            remaining.add(backlog);
            yield BUCKET_ENDED;
          }
        };
    if (nextOffset >= backlog.endOffset()) {
      inputs.remove();
      startNextBucket();
    } else {
      appendWhenRead(takeChanges(backlog, nextOffset));
    }
  }

  /**
   * Returns the next offset, or {@link #BUCKET_ENDED}. No batches means that the replica may no
   * longer tier.
   */
  private long appendBatches(List<ChangeBatch> batches) throws IOException {
    long endOffset = inputs.element().backlog().endOffset();
    for (ChangeBatch batch : batches) {
      if (!admitChanges(batch.timestampMicros(), batch.byteCount(), batch.logChecksum())) {
        return BUCKET_ENDED;
      }
      requireNonNull(writer).append(batch);
      if (batch.getEndOffset() >= endOffset) {
        return BUCKET_ENDED;
      }
    }
    hasSkippedBucket |= batches.isEmpty();
    return batches.isEmpty() ? BUCKET_ENDED : batches.getLast().getEndOffset();
  }

  private long appendEncoded(ChangeRange.Encoded range) throws IOException {
    if (!admitChanges(
        range.changes().getMinTimestampMicros(), range.inputBytes(), range.logChecksum())) {
      return BUCKET_ENDED;
    }
    requireNonNull(writer).append(range.changes());
    return range.changes().getEndOffset();
  }

  /** Accounts for changes of the current bucket, or returns false if they need another file. */
  private boolean admitChanges(long timestampMicros, long inputBytes, long logChecksum) {
    Backlog backlog = inputs.element().backlog();
    if (writer == null) {
      writer = writerFactory.apply(getSchema());
      day = ChangelogFile.getDay(timestampMicros);
    } else if (isFull() || ChangelogFile.getDay(timestampMicros) != day) {
      remaining.add(backlog);
      return false;
    }
    byteCount += inputBytes;
    // The file names each linked table once.
    List<Integer> newLinks =
        logs.containsKey(backlog.getBucket())
            ? requireNonNull(logs.get(backlog.getBucket())).linkedTableIds()
            : backlog.linkedTableIds().stream().filter(linkedTableIds::add).toList();
    logs.put(
        backlog.getBucket(),
        new LogSummary(
            logChecksum,
            backlog.unreliableTimes(),
            backlog.terms(),
            backlog.firstPrepareOffset(),
            newLinks));
    if (written.isEmpty() || written.getLast().backlog().groupId() != backlog.groupId()) {
      written.add(inputs.element());
    }
    return true;
  }

  private boolean isFull() {
    return byteCount >= maxByteCount || (writer != null && writer.isFull());
  }

  /** Returns the newest schema of the inputs, of which there must be at least one. */
  private Schema getSchema() {
    if (schema == null) {
      schema =
          inputs.stream()
              .map(input -> input.backlog().schema())
              .max(Comparator.comparingInt(Schema::getColumnCount))
              .orElseThrow();
    }
    return schema;
  }
}
