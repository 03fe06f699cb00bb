package io.lodestar.server.tiering;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.context.ControllerClient;
import java.util.concurrent.Executor;

/**
 * What the tiering of all tables on a node shares.
 *
 * @param loop the control loop
 * @param executor encodes and uploads
 * @param jobs limits the files that are being encoded
 * @param uploadExecutor uploads the files that were encoded in memory
 * @param bufferedJobs limits the files in memory, which mostly wait for requests
 * @param fileBytes the encoded size of the changes from which a file is written early
 * @param walWindowBytes the size of the changes that one file reads from the WAL
 */
record TieringContext(
    int nodeId,
    EventLoop loop,
    ControllerClient controller,
    Executor executor,
    JobQueue jobs,
    Executor uploadExecutor,
    JobQueue bufferedJobs,
    long intervalNanos,
    long fileBytes,
    long walWindowBytes) {
  private static final long MAX_SMALL_ROUND_BYTES = 1 << 20;

  /** Returns whether the cost of a round of {@code byteCount} is mostly that of its requests. */
  boolean isSmallRound(long byteCount) {
    return byteCount < Math.min(MAX_SMALL_ROUND_BYTES, fileBytes / 16);
  }
}
