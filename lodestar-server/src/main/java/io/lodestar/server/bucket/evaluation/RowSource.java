package io.lodestar.server.bucket.evaluation;

/** Gives the evaluator the applied rows. */
public interface RowSource {
  /**
   * Points {@code result} at the key's applied state, valid until the next call. Returns false if
   * that needs a disk read, which it then starts.
   */
  boolean find(byte[] key, int keyOffset, int keyLength, RowImage result);

  /** Reports that the leader has changed the key, so that a copy read earlier is outdated. */
  void invalidate(byte[] key, int keyOffset, int keyLength);

  /** Frees loaded rows if there are too many. Called between two writes. */
  default void discardExcessRows() {}
}
