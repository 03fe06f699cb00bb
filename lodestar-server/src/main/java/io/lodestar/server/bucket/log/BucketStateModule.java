package io.lodestar.server.bucket.log;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * One part of a bucket's replicated state besides its rows. It changes only through the log, so all
 * replicas agree on it. {@code LogState} lists the modules.
 */
public interface BucketStateModule {
  /** The format version of the state that {@link #writeSnapshot} writes a part of. */
  int STATE_VERSION = 6;

  /** Returns the kinds of {@link Entries} that this module applies. Each kind has one module. */
  int[] getRecordKinds();

  /**
   * Applies a record whose kind byte has been read from {@code input}. It may also consume the
   * module's directly following records.
   */
  void applyRecord(int kind, ByteReader input, AppliedEntry entry);

  /** Called for the entry that starts a higher epoch, which has no other record. */
  default void startEpoch(EpochStart start, AppliedEntry entry) {}

  void writeSnapshot(ByteWriter output);

  /**
   * Fills a new module from a state of format {@code stateVersion}. It reads nothing if that
   * version lacks the module.
   */
  void readSnapshot(ByteReader input, int stateVersion);
}
