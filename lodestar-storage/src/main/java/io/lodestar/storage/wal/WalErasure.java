package io.lodestar.storage.wal;

/** The progress of {@link Wal#startErasure}. Used on the WAL's loop. */
public interface WalErasure {
  /** Returns whether the files are durably deleted. */
  boolean isDone();

  /** Has the live records of the remaining segments copied, so that those can be deleted. */
  void expedite();
}
