package io.lodestar.server.bucket.writer;

import static io.lodestar.core.protocol.WriterCommands.NO_CHECKPOINT;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriterToken;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A bucket's state of one writer id: its current tokens, and the offsets of its last changes. */
final class FencedWriter {
  private static final int MAX_REPLACED_JOB_COUNT = 64;

  /** The hashes of the jobs that another job has replaced, the oldest first. */
  private final IntArrayList replacedJobs = new IntArrayList();

  /** An evicted state of the same writer id may have recorded changes below this offset. */
  private final long unrecordedEndOffset;

  /** The attempt by subtask. A released one is stored as its bitwise complement. */
  private Int2IntOpenHashMap attempts = new Int2IntOpenHashMap(1);

  private long generation = WriterToken.NO_GENERATION;

  /** The last range of offsets that has only this writer's changes. */
  private long rangeStartOffset;

  private long rangeEndOffset;
  private long previousRangeEndOffset;

  /** The generation that made the last change, and the greatest checkpoint id of its changes. */
  private long changeGeneration;

  private long maxCheckpointId = NO_CHECKPOINT;

  /** The checkpoint of which the table has all writes, and the generation that took it. */
  private long completedCheckpointId = NO_CHECKPOINT;

  private long completedGeneration = WriterToken.NO_GENERATION;

  FencedWriter(long unrecordedEndOffset) {
    this.unrecordedEndOffset = unrecordedEndOffset;
  }

  long getGeneration() {
    return generation;
  }

  /** Returns the end of its changes, or 0 if no checkpoint depends on them. */
  long getCheckpointedEndOffset() {
    return maxCheckpointId == NO_CHECKPOINT ? 0 : rangeEndOffset;
  }

  int getSubtaskCount() {
    return attempts.size();
  }

  boolean isCurrent(WriterToken token) {
    return token.generation() == generation
        && attempts.getOrDefault(token.subtask(), -1) == token.attempt();
  }

  /** Returns whether {@code token} was released, or its generation has a higher attempt. */
  boolean isSuperseded(WriterToken token) {
    int stored = attempts.getOrDefault(token.subtask(), 0);
    return token.generation() == generation
        && (stored < 0 ? token.attempt() <= ~stored : token.attempt() < stored);
  }

  boolean isJobReplaced(WriterToken token) {
    return replacedJobs.contains(WriterToken.getJobHash(token.generation()));
  }

  /**
   * Returns whether an eviction can hide changes that a checkpoint, taken at {@code endOffset},
   * lacks. A job restarts from the newest of its own checkpoints, so only another job's can.
   */
  boolean mayHaveUnrecordedChanges(long checkpointGeneration, long endOffset) {
    return unrecordedEndOffset > endOffset
        && checkpointGeneration != WriterToken.NO_GENERATION
        && WriterToken.getJobHash(checkpointGeneration) != WriterToken.getJobHash(generation);
  }

  /** Returns whether all tokens are released, and no checkpoint depends on this state. */
  boolean isFinished() {
    return maxCheckpointId == NO_CHECKPOINT
        && attempts.values().intStream().allMatch(attempt -> attempt < 0);
  }

  /** Returns whether it has changes that a checkpoint, taken at {@code endOffset}, lacks. */
  boolean hasLaterChanges(long checkpointGeneration, long checkpointId, long endOffset) {
    return maxCheckpointId != NO_CHECKPOINT
        && rangeEndOffset > endOffset
        && (changeGeneration != checkpointGeneration || maxCheckpointId > checkpointId);
  }

  /**
   * Returns the offset of its first change from {@code minOffset} on, or -1 if a change of another
   * writer follows that one.
   */
  long findExclusiveStart(long minOffset, long bucketEndOffset) {
    return previousRangeEndOffset <= minOffset && rangeEndOffset == bucketEndOffset
        ? Math.max(minOffset, rangeStartOffset)
        : -1;
  }

  void setToken(WriterToken token, boolean isReleased) {
    if (token.generation() != generation) {
      int jobHash = WriterToken.getJobHash(generation);
      if (generation != WriterToken.NO_GENERATION
          && jobHash != WriterToken.getJobHash(token.generation())) {
        if (replacedJobs.size() == MAX_REPLACED_JOB_COUNT) {
          replacedJobs.removeInt(0);
        }
        replacedJobs.add(jobHash);
      }
      generation = token.generation();
      attempts = new Int2IntOpenHashMap(1);
    }
    attempts.put(token.subtask(), isReleased ? ~token.attempt() : token.attempt());
  }

  long findCompletedCheckpointId(long checkpointGeneration) {
    return checkpointGeneration == completedGeneration ? completedCheckpointId : NO_CHECKPOINT;
  }

  void completeCheckpoint(long checkpointId) {
    completedGeneration = generation;
    completedCheckpointId = checkpointId;
  }

  void addChanges(WriterRecord.Changes changes) {
    if (changes.startOffset() != rangeEndOffset) {
      previousRangeEndOffset = rangeEndOffset;
      rangeStartOffset = changes.startOffset();
    }
    rangeEndOffset = changes.endOffset();
    if (changeGeneration != generation) {
      changeGeneration = generation;
      // Another generation's ids are not comparable. The least id records that there were some.
      maxCheckpointId = Math.min(maxCheckpointId, NO_CHECKPOINT + 1);
    }
    maxCheckpointId = Math.max(maxCheckpointId, changes.maxCheckpointId());
  }

  void write(ByteWriter output) {
    output.writeVarLong(unrecordedEndOffset);
    output.writeLong(generation);
    output.writeVarLong(rangeStartOffset);
    output.writeVarLong(rangeEndOffset);
    output.writeVarLong(previousRangeEndOffset);
    output.writeLong(changeGeneration);
    output.writeVarLong(maxCheckpointId);
    output.writeVarInt(attempts.size());
    for (int subtask : attempts.keySet().intStream().sorted().toArray()) {
      output.writeVarInt(subtask);
      output.writeInt(attempts.get(subtask));
    }
    output.writeVarInt(replacedJobs.size());
    replacedJobs.intStream().forEach(output::writeInt);
    output.writeLong(completedGeneration);
    output.writeVarLong(completedCheckpointId);
  }

  static FencedWriter read(ByteReader input, int stateVersion) {
    var writer = new FencedWriter(input.readVarLong());
    writer.generation = input.readLong();
    writer.rangeStartOffset = input.readVarLong();
    writer.rangeEndOffset = input.readVarLong();
    writer.previousRangeEndOffset = input.readVarLong();
    writer.changeGeneration = input.readLong();
    writer.maxCheckpointId = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      writer.attempts.put(input.readVarInt(), input.readInt());
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      writer.replacedJobs.add(input.readInt());
    }
    if (stateVersion >= 6) {
      writer.completedGeneration = input.readLong();
      writer.completedCheckpointId = input.readVarLong();
    }
    return writer;
  }
}
