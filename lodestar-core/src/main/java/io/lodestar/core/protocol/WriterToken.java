package io.lodestar.core.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * The fencing token of one process of a distributed writer, such as a subtask of a Flink sink.
 *
 * @param writerId tokens with different ids never fence each other
 * @param generation one deployment of all subtasks. Generations have no order: one replaces another
 *     by compare-and-set.
 * @param attempt fences the lower attempts of the same subtask and generation
 */
public record WriterToken(long writerId, long generation, int subtask, int attempt) {
  public static final long NO_GENERATION = 0;

  /** A generation must fit into the offset of a write's result. */
  public static final long MAX_GENERATION = (1L << 58) - 1;

  public static final int MAX_SUBTASK_COUNT = 1 << 15;

  /** The low bits of a generation, which distinguish the deployments of one job. */
  public static final int DEPLOYMENT_BITS = 32;

  public WriterToken {
    checkArgument(
        generation > NO_GENERATION && generation <= MAX_GENERATION,
        "generation=%s is outside 1..%s",
        generation,
        MAX_GENERATION);
    checkArgument(
        subtask >= 0 && subtask < MAX_SUBTASK_COUNT,
        "subtask=%s is outside 0..%s",
        subtask,
        MAX_SUBTASK_COUNT - 1);
    checkArgument(attempt >= 0, "attempt=%s is negative", attempt);
  }

  /** Returns the part of {@code generation} that all deployments of a job share. */
  public static int getJobHash(long generation) {
    return (int) (generation >>> DEPLOYMENT_BITS);
  }

  public static WriterToken read(ByteReader input) {
    return new WriterToken(
        input.readLong(), input.readLong(), input.readVarInt(), input.readVarInt());
  }

  public void write(ByteWriter output) {
    output.writeLong(writerId);
    output.writeLong(generation);
    output.writeVarInt(subtask);
    output.writeVarInt(attempt);
  }
}
