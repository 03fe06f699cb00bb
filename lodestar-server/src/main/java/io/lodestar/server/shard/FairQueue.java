package io.lodestar.server.shard;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Weighted fair queuing: flows that wait get equal shares of bytes, and one that uses less than its
 * share goes first. A flow has at most one item in the queue.
 */
final class FairQueue<F extends FairQueue.Flow> {
  /** A source of items. */
  abstract static class Flow implements Comparable<Flow> {
    private long finishTime;
    private long arrivalNumber;
    private int byteCount;

    @Override
    public final int compareTo(Flow other) {
      return finishTime != other.finishTime
          ? Long.compare(finishTime, other.finishTime)
          : Long.compare(arrivalNumber, other.arrivalNumber);
    }
  }

  private final PriorityQueue<F> flows = new PriorityQueue<>();

  /** The bytes that a flow would have been served if it had always waited. */
  private long virtualTime;

  private long maxFinishTime;
  private long arrivalCount;

  boolean isEmpty() {
    return flows.isEmpty();
  }

  /** Adds {@code flow}, which is not in the queue, with an item of {@code byteCount}. */
  void add(F flow, int byteCount) {
    Flow state = flow;
    state.finishTime = Math.max(virtualTime, state.finishTime) + byteCount;
    state.arrivalNumber = arrivalCount++;
    state.byteCount = byteCount;
    maxFinishTime = Math.max(maxFinishTime, state.finishTime);
    flows.add(flow);
  }

  /** Charges {@code flow}, which {@link #remove} has just returned, for more than its item. */
  void charge(F flow, int byteCount) {
    Flow state = flow;
    state.finishTime += byteCount;
    maxFinishTime = Math.max(maxFinishTime, state.finishTime);
    virtualTime += Math.ceilDiv(byteCount, flows.size() + 1);
  }

  @Nullable F peek() {
    return flows.peek();
  }

  F remove() {
    int flowCount = flows.size();
    F flow = flows.remove();
    // Once the queue is empty, no flow is charged for the past.
    virtualTime =
        flowCount == 1
            ? maxFinishTime
            : virtualTime + Math.ceilDiv(((Flow) flow).byteCount, flowCount);
    return flow;
  }
}
