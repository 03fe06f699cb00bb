package io.lodestar.server.shard;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queuing: flows that wait get equal shares of bytes, and one that uses less than
 * its share goes first, however many others wait. A flow has at most one item in the queue.
 */
final class FairQueue<F extends FairQueue.Flow> {
  /** A source of items. */
  abstract static class Flow implements Comparable<Flow> {
    private long startTime;
    private long finishTime;
    private long arrivalNumber;

    @Override
    public final int compareTo(Flow other) {
      if (startTime != other.startTime) {
        return Long.compare(startTime, other.startTime);
      }
      return finishTime != other.finishTime
          ? Long.compare(finishTime, other.finishTime)
          : Long.compare(arrivalNumber, other.arrivalNumber);
    }
  }

  private final PriorityQueue<F> flows = new PriorityQueue<>();

  /** The start time of the last removed item. Invariant: no waiting item starts earlier. */
  private long virtualTime;

  private long maxFinishTime;
  private long arrivalCount;

  boolean isEmpty() {
    return flows.isEmpty();
  }

  /** Adds {@code flow}, which is not in the queue, with an item of {@code byteCount}. */
  void add(F flow, int byteCount) {
    Flow state = flow;
    state.startTime = Math.max(virtualTime, state.finishTime);
    state.finishTime = state.startTime + byteCount;
    state.arrivalNumber = arrivalCount++;
    maxFinishTime = Math.max(maxFinishTime, state.finishTime);
    flows.add(flow);
  }

  /** Charges {@code flow}, which {@link #remove} has just returned, for more than its item. */
  void charge(F flow, int byteCount) {
    Flow state = flow;
    state.finishTime += byteCount;
    maxFinishTime = Math.max(maxFinishTime, state.finishTime);
  }

  @Nullable F peek() {
    return flows.peek();
  }

  F remove() {
    F flow = flows.remove();
    // Once the queue is empty, no flow is charged for the past.
    virtualTime = flows.isEmpty() ? maxFinishTime : ((Flow) flow).startTime;
    return flow;
  }
}
