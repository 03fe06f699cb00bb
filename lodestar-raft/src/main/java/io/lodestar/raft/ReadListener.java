package io.lodestar.raft;

/** Receives the outcome of a linearizable read, exactly once. */
public interface ReadListener {
  /** Every entry up to {@code readIndex} has been applied, so the state is safe to read. */
  void onConfirmed(long readIndex);

  /** This replica does not lead, or could not prove it. */
  void onRefused();
}
