package io.lodestar.core.trace;

import java.util.Locale;

/** A part of the latency of a write or lookup. The stages of a request do not overlap. */
public enum RequestStage {
  /** Batching and queueing in the client, and any earlier transmission. */
  CLIENT,
  /** Both directions, including the time in a socket until a busy event loop reads it. */
  NETWORK,
  /** From the arrival at the shard until the bucket has the request. */
  QUEUE,
  /** A write's wait for the shard's next round, and its evaluation. */
  ROUND,
  /** The wait for a row that is not in the row cache. */
  DISK_READ,
  /** From a write's evaluation until the leader has synced its entry. */
  FSYNC,
  /** The further wait until a majority has synced that entry. */
  PEERS,
  /** From the commit until the leader has applied the entry. */
  APPLY,
  /** A lookup's wait until a majority has confirmed the leader. */
  CONFIRMATION,
  /** From the result until its frame is sent. */
  REPLY;

  /** Returns the name in logs, reports and HTTP headers. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
