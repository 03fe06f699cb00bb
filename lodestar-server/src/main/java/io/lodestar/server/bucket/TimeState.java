package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.BucketStateModule;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EpochStart;
import io.lodestar.server.bucket.log.LogPosition;
import java.util.OptionalLong;

/** What the log says of its own timestamps. See {@link Timestamper}. */
final class TimeState implements BucketStateModule {
  private UnreliableTimes unreliableTimes = UnreliableTimes.NONE;

  /** The last {@link Entries#CLUSTER_TIME}, and its entry. They are not stored. */
  private long clusterTimeMicros;

  private long clusterTimeIndex = -1;

  UnreliableTimes getUnreliableTimes() {
    return unreliableTimes;
  }

  /** Returns the cluster time of the last entry, or a lower bound, if either is known. */
  OptionalLong findEntryTimeMicros(LogPosition position) {
    if (!unreliableTimes.hasOpenRange()) {
      return OptionalLong.of(position.timestampMicros());
    }
    return clusterTimeIndex == position.index()
        ? OptionalLong.of(clusterTimeMicros)
        : OptionalLong.empty();
  }

  @Override
  public int[] getRecordKinds() {
    return new int[] {Entries.UNRELIABLE_TIMES, Entries.CLUSTER_TIME};
  }

  @Override
  public void applyRecord(int kind, ByteReader input, AppliedEntry entry) {
    if (kind == Entries.UNRELIABLE_TIMES) {
      unreliableTimes = UnreliableTimes.read(input);
    } else {
      clusterTimeMicros = input.readLong();
      clusterTimeIndex = entry.getIndex();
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
