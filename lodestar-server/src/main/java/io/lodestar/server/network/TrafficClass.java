package io.lodestar.server.network;

/**
 * The bulk traffic of a node, most urgent first. Requests, confirmations of leadership and the
 * replication of new entries come before all of it, and never wait.
 */
public enum TrafficClass {
  LIVE_STREAM(4),
  /** Blocks for readers that are behind. */
  CATCH_UP(3),
  /** Old entries for followers that are behind, and copies of indexes. */
  REPAIR(2);

  /** The class sends only while the network's queue is shorter than this many steps. */
  final int queueStepCount;

  TrafficClass(int queueStepCount) {
    this.queueStepCount = queueStepCount;
  }
}
