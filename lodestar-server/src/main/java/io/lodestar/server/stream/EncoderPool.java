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
 *
 * <p>A publication encodes each change once per channel, so its size has no bound. A large one is
 * therefore split into groups, each of which is encoded only when earlier ones have been handed
 * over.
 */
final class EncoderPool {
  private static final int MAX_IDLE_ENCODER_COUNT = 8;

  /** A group ends at this size, and starts only while the groups before it hold less. */
  private static final int GROUP_BYTES = 8 << 20;

  /** Parts whose blocks are handed over together. */
  private final class Group {
    private final List<Runnable> encodings = new ArrayList<>();
    private final List<Runnable> completions = new ArrayList<>();

    /** One more until {@link #start} has submitted all parts. */
    private final AtomicInteger pendingPartCount = new AtomicInteger(1);

    private long byteCount;

    private void start() {
      pendingPartCount.addAndGet(encodings.size());
      for (Runnable encoding : encodings) {
        executor.execute(
            () -> {
              encoding.run();
              finishPart();
            });
      }
      finishPart();
    }

    private void finishPart() {
      if (pendingPartCount.decrementAndGet() == 0) {
        loop.execute(EncoderPool.this::completeGroups);
      }
    }
  }

  /** The blocks of one publication. */
  final class Job {
    private Group group = new Group();

    void encodeBlocks(
        Schema schema, List<ChangeBatch> batches, BitSet columns, Consumer<ChangeBlock> consumer) {
      for (List<ChangeBatch> part : splitBatches(batches, countBytes(batches))) {
        if (group.byteCount >= GROUP_BYTES) {
          submitGroup(group);
          group = new Group();
        }
        List<ChangeBlock> blocks = new ArrayList<>();
        group.byteCount += countBytes(part);
        group.completions.add(() -> blocks.forEach(consumer));
        group.encodings.add(
            () -> {
              BlockEncoder encoder = takeEncoder(schema);
              blocks.addAll(encoder.encodeBlocks(part, columns));
              returnEncoder(encoder);
            });
      }
    }

    /** {@code action} runs after the consumers of all blocks. */
    void finishSubmission(Runnable action) {
      group.completions.add(action);
      submitGroup(group);
    }
  }

  private final EventLoop loop;
  private final Executor executor;
  private final Compression compression;
  private final ArrayDeque<Group> waitingGroups = new ArrayDeque<>();
  private final ArrayDeque<Group> startedGroups = new ArrayDeque<>();

  /** They keep their buffers. The most recently used is first. Guarded by itself. */
  private final ArrayDeque<BlockEncoder> idleEncoders = new ArrayDeque<>();

  private long pendingByteCount;
  private long startedByteCount;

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
    return new Job();
  }

  private static long countBytes(List<ChangeBatch> batches) {
    return batches.stream().mapToLong(ChangeBatch::byteCount).sum();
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

  private void submitGroup(Group group) {
    pendingByteCount += group.byteCount;
    waitingGroups.add(group);
    startGroups();
  }

  private void startGroups() {
    while (!waitingGroups.isEmpty() && startedByteCount < GROUP_BYTES) {
      Group group = waitingGroups.remove();
      startedByteCount += group.byteCount;
      startedGroups.add(group);
      group.start();
    }
  }

  private void completeGroups() {
    while (!startedGroups.isEmpty() && startedGroups.getFirst().pendingPartCount.get() == 0) {
      Group group = startedGroups.remove();
      pendingByteCount -= group.byteCount;
      startedByteCount -= group.byteCount;
      group.completions.forEach(Runnable::run);
    }
    startGroups();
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
