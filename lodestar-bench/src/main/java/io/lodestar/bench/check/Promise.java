package io.lodestar.bench.check;

/** The promises of {@code docs/concepts/guarantees.md}. */
public enum Promise {
  /** An acknowledged write is never lost. */
  P1,
  /** A lookup reflects every acknowledged write to its key. */
  P2,
  /** A stream has no gap or duplicate, and each before-image is the prior after-image. */
  P3,
  /** History as of an offset equals the stream replayed to that offset. */
  P4,
  /** A write takes effect at most once. */
  P5,
  /** The operations on one key are linearizable. */
  P6
}
