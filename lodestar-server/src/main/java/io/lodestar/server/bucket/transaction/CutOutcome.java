package io.lodestar.server.bucket.transaction;

/** A bucket's answer to the request for one cut. */
public sealed interface CutOutcome {
  /** The cut has this bucket's changes below {@code endOffset}, which are committed. */
  record Recorded(long endOffset) implements CutOutcome {}

  /** No offset of this bucket is known to be in the cut. A later cut can succeed. */
  record Invalid() implements CutOutcome {}

  /** The transaction that {@code blocker} describes is still unresolved. The request may repeat. */
  record Blocked(String blocker) implements CutOutcome {}

  record NotLeader() implements CutOutcome {}
}
