package io.lodestar.server.bucket.epoch;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.EpochStart;

/** The current {@link Epoch} of a bucket. */
public final class EpochState implements BucketStateModule {
  private Epoch epoch = Epoch.FIRST;

  public Epoch getEpoch() {
    return epoch;
  }

  @Override
  public int[] getRecordKinds() {
    return new int[0];
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    throw new AssertionError("the epoch state has no record of kind " + kind);
  }

  @Override
  public void startEpoch(EpochStart start, AppliedEntry entry) {
    boolean isProvenComplete = !start.mayLackEntries() && entry.formatVersion() >= 5;
    long commonEndOffset =
        isProvenComplete ? entry.position().endOffset() : start.historyEndOffset();
    epoch =
        new Epoch(
            start.number(),
            start.historyEndOffset(),
            start.divergenceOffset().orElse(commonEndOffset));
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeVarInt(epoch.number());
    output.writeVarLong(epoch.historyEndOffset());
    output.writeVarLong(epoch.commonEndOffset());
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    epoch = new Epoch(input.readVarInt(), input.readVarLong());
    if (stateVersion >= 6) {
      readCommonEndOffset(input);
    }
  }

  /** In a state of format version 5, this field follows all modules. */
  public void readCommonEndOffset(ByteReader input) {
    epoch = new Epoch(epoch.number(), epoch.historyEndOffset(), input.readVarLong());
  }
}
