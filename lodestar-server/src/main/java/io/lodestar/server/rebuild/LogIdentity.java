package io.lodestar.server.rebuild;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.epoch.Epoch;

/** Names a bucket's log, within which an offset always means the same change. */
record LogIdentity(String tableUuid, long groupId, int epoch, long epochHistoryEndOffset) {
  static LogIdentity of(Changelog changelog) {
    Epoch epoch = changelog.getEpoch();
    return new LogIdentity(
        String.valueOf(changelog.getTable().uuid()),
        changelog.getGroupId(),
        epoch.number(),
        epoch.historyEndOffset());
  }

  static LogIdentity read(ByteReader input) {
    return new LogIdentity(
        input.readString(), input.readLong(), input.readVarInt(), input.readVarLong());
  }

  void write(ByteWriter output) {
    output.writeString(tableUuid);
    output.writeLong(groupId);
    output.writeVarInt(epoch);
    output.writeVarLong(epochHistoryEndOffset);
  }
}
