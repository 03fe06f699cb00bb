package io.lodestar.server.stream;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.BlockEncoder;
import io.lodestar.core.stream.ChangeBlock;
import io.lodestar.core.stream.Compression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes blocks in parallel, and hands them to the loop in the order of their submission. */
final class EncoderPool {
  private static final int MAX_IDLE_ENCODER_COUNT = 8;

  private static final class Job {
    final long byteCount;

    /** Null until the job is encoded. */
    @Nullable Runnable completion;

    Job(long byteCount) {
      this.byteCount = byteCount;
    }
  }

  private final EventLoop loop;
  private final Executor executor;
  private final Compression compression;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();

  /** They keep their buffers. The most recently used is first. Guarded by itself. */
  private final ArrayDeque<BlockEncoder> idleEncoders = new ArrayDeque<>();

  private long pendingByteCount;

  EncoderPool(EventLoop loop, Executor executor, Compression compression) {
    this.loop = loop;
    this.executor = executor;
    this.compression = compression;
  }

  /** Returns the size of the batches whose blocks have not been handed over yet. */
  long getPendingByteCount() {
    return pendingByteCount;
  }

  /** The blocks are handed over in one task, so that they share a socket write per reader. */
  void encodeBlocks(
      Schema schema, List<ChangeBatch> batches, BitSet columns, Consumer<ChangeBlock> consumer) {
    var job = new Job(batches.stream().mapToLong(ChangeBatch::byteCount).sum());
    List<List<ChangeBatch>> parts = splitBatches(batches, job.byteCount);
    if (parts.isEmpty()) {
      return;
    }
    jobs.add(job);
    pendingByteCount += job.byteCount;
    List<List<ChangeBlock>> blocks = new ArrayList<>(Collections.nCopies(parts.size(), List.of()));
    var pendingPartCount = new AtomicInteger(parts.size());
    for (int index = 0; index < parts.size(); index++) {
      int partIndex = index;
      executor.execute(
          () -> {
            BlockEncoder encoder = takeEncoder(schema);
            blocks.set(partIndex, encoder.encodeBlocks(parts.get(partIndex), columns));
            returnEncoder(encoder);
            if (pendingPartCount.decrementAndGet() == 0) {
              loop.execute(
                  () -> completeJob(job, () -> blocks.forEach(part -> part.forEach(consumer))));
            }
          });
    }
  }

  /** Runs {@code action} once the blocks of all earlier calls have been handed over. */
  void runAfterPendingJobs(Runnable action) {
    var job = new Job(0);
    jobs.add(job);
    completeJob(job, action);
  }

  /** Returns parts of similar size, each of which normally makes one block. */
  private static List<List<ChangeBatch>> splitBatches(List<ChangeBatch> batches, long totalBytes) {
    long partBytes = totalBytes / (1 + totalBytes / BlockEncoder.TARGET_BLOCK_BYTES);
    List<List<ChangeBatch>> parts = new ArrayList<>();
    int startIndex = 0;
    long byteCount = 0;
    for (int index = 0; index < batches.size(); index++) {
      byteCount += batches.get(index).byteCount();
      if (byteCount >= partBytes || index == batches.size() - 1) {
        parts.add(batches.subList(startIndex, index + 1));
        startIndex = index + 1;
        byteCount = 0;
      }
    }
    return parts;
  }

  private void completeJob(Job job, Runnable completion) {
    job.completion = completion;
    for (Job first; (first = jobs.peek()) != null && first.completion != null; ) {
      jobs.remove();
      pendingByteCount -= first.byteCount;
      first.completion.run();
    }
  }

  private BlockEncoder takeEncoder(Schema schema) {
    synchronized (idleEncoders) {
      for (var iterator = idleEncoders.iterator(); iterator.hasNext(); ) {
        BlockEncoder encoder = iterator.next();
        if (encoder.getSchema().equals(schema)) {
          iterator.remove();
          return encoder;
        }
      }
    }
    return new BlockEncoder(schema, compression);
  }

  private void returnEncoder(BlockEncoder encoder) {
    synchronized (idleEncoders) {
      idleEncoders.addFirst(encoder);
      if (idleEncoders.size() > MAX_IDLE_ENCODER_COUNT) {
        idleEncoders.removeLast();
      }
    }
  }
}
