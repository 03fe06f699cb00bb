package io.lodestar.server.bucket.epoch;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.TermLog;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;

/** The current {@link Epoch} of a bucket, and the terms that wrote its changes. */
public final class EpochState implements BucketStateModule {
  private Epoch epoch = Epoch.FIRST;

  private TermLog terms = TermLog.EMPTY;

  public TermLog getTerms() {
    return terms;
  }

  public Epoch getEpoch() {
    return epoch;
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.TERM};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    terms = terms.withTerm(new TermLog.Term(entry.baseOffset(), input.readInt()));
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
            start.divergenceOffset().orElse(commonEndOffset),
            start.replacesChanges() ? start.number() : epoch.lastReplacingNumber());
    terms = start.terms();
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeVarInt(epoch.number());
    output.writeVarLong(epoch.historyEndOffset());
    output.writeVarLong(epoch.commonEndOffset());
    output.writeVarInt(epoch.lastReplacingNumber());
    terms.write(output);
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    epoch = new Epoch(input.readVarInt(), input.readVarLong());
    if (stateVersion >= 6) {
      epoch =
          new Epoch(
              epoch.number(), epoch.historyEndOffset(), input.readVarLong(), input.readVarInt());
      terms = TermLog.read(input);
    }
  }

  /** In a state of format version 5, this field follows all modules. */
  public void readCommonEndOffset(ByteReader input) {
    epoch = new Epoch(epoch.number(), epoch.historyEndOffset(), input.readVarLong(), 0);
  }
}
