package io.lodestar.server.bucket.evaluation;

/** Decides whether a write must wait for the transactions that have reserved its row. */
public interface ChangeGate {
  /** Called once the overlay has the key's new state. If it returns false, that is rolled back. */
  boolean admitChange(byte[] key, int keyOffset, int keyLength);

  /** Returns whether a prepared transaction holds the row. */
  boolean isHeld(byte[] key);
}
