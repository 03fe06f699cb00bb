package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;

/** Whether the log holds the TABLE_DROPPED record. No epoch removes it. */
final class DropState implements BucketStateModule {
  private boolean isDropped;

  boolean isDropped() {
    return isDropped;
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.TABLE_DROPPED};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    isDropped = true;
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    output.writeBoolean(isDropped);
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    isDropped = stateVersion >= 3 && input.readBoolean();
  }
}
