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
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Encodes blocks in parallel. Those of one publication reach the loop in one task, so that they
 * share a socket write per reader, and publications reach it in their order.
 */
final class EncoderPool {
  private static final int MAX_IDLE_ENCODER_COUNT = 8;

  /** The blocks of one publication. */
  final class Job {
    private final List<Runnable> completions = new ArrayList<>();

    /** One more until {@link #finishSubmission}. */
    private final AtomicInteger pendingPartCount = new AtomicInteger(1);

    private long byteCount;

    void encodeBlocks(
        Schema schema, List<ChangeBatch> batches, BitSet columns, Consumer<ChangeBlock> consumer) {
      long totalBytes = batches.stream().mapToLong(ChangeBatch::byteCount).sum();
      byteCount += totalBytes;
      pendingByteCount += totalBytes;
      for (List<ChangeBatch> part : splitBatches(batches, totalBytes)) {
        List<ChangeBlock> blocks = new ArrayList<>();
        completions.add(() -> blocks.forEach(consumer));
        pendingPartCount.incrementAndGet();
        executor.execute(
            () -> {
              BlockEncoder encoder = takeEncoder(schema);
              blocks.addAll(encoder.encodeBlocks(part, columns));
              returnEncoder(encoder);
              finishPart();
            });
      }
    }

    /** {@code action} runs after the consumers of all blocks. */
    void finishSubmission(Runnable action) {
      completions.add(action);
      finishPart();
    }

    private void finishPart() {
      if (pendingPartCount.decrementAndGet() == 0) {
        loop.execute(EncoderPool.this::completeJobs);
      }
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

  Job startJob() {
    jobs.add(new Job());
    return jobs.getLast();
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

  private void completeJobs() {
    while (!jobs.isEmpty() && jobs.getFirst().pendingPartCount.get() == 0) {
      Job job = jobs.remove();
      pendingByteCount -= job.byteCount;
      job.completions.forEach(Runnable::run);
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
