package io.lodestar.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A fault that begins {@code at} after the warm-up and is undone after {@code duration}.
 *
 * @param node a node id, or 0 for the node that leads the most buckets at that time
 * @param maxStall the limit on the latency of any request or delivery until the fault is undone
 * @param maxCatchUp the limit on the time from the undo until all live readers are current
 */
public record Fault(
    Duration at,
    Duration duration,
    Action action,
    int node,
    @Nullable Duration maxStall,
    @Nullable Duration maxCatchUp) {
  public Fault {
    checkArgument(node >= 0, "node=%s must not be negative", node);
  }

  /** What is done to the cluster. */
  public enum Action {
    /** SIGKILL, then a restart. */
    KILL,
    /** A graceful stop, then a restart. */
    STOP,
    /** SIGSTOP, then SIGCONT. */
    PAUSE,
    /** A pause of 0.5 s in every 3 s. */
    PAUSE_REPEATEDLY,
    /** A pause of 80 ms in every 100 ms, like a CPU quota of a fifth on a busy node. */
    THROTTLE,
    /** The node exchanges no bytes with other nodes, but stays reachable for clients. */
    PARTITION,
    /** All connections of clients to all nodes are closed at once. */
    DISCONNECT_CLIENTS,
    /** SIGKILL, then a restart on an empty data directory. */
    WIPE_DISK,
    /** SIGKILL, a copy of the data directory and a restart; then another restart, on the copy. */
    RESTORE_DISK,
    /** Every request to the blob store fails. */
    STOP_BLOB_STORE,
    /** The live readers stop polling, except for the one that verifies results. */
    PAUSE_READERS
  }
}
