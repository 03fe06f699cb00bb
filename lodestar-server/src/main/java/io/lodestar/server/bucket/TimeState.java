package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;

/** What the log says of its own timestamps. See {@link Timestamper}. */
final class TimeState implements BucketStateModule {
  private UnreliableTimes unreliableTimes = UnreliableTimes.NONE;

  UnreliableTimes getUnreliableTimes() {
    return unreliableTimes;
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.UNRELIABLE_TIMES, Entries.LEGACY_CLUSTER_TIME};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    if (kind == Entries.UNRELIABLE_TIMES) {
      unreliableTimes = UnreliableTimes.read(input);
    } else {
      input.skip(Long.BYTES);
    }
  }

  @Override
  public void startEpoch(EpochStart start, AppliedEntry entry) {
    unreliableTimes = unreliableTimes.addAll(start.historyTimes());
  }

  @Override
  public void writeSnapshot(ByteWriter output) {
    unreliableTimes.write(output);
  }

  @Override
  public void readSnapshot(ByteReader input, int stateVersion) {
    unreliableTimes = stateVersion >= 3 ? UnreliableTimes.read(input) : UnreliableTimes.NONE;
  }
}
