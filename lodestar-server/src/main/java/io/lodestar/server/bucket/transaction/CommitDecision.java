package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * A coordinator's decision to commit an attempt.
 *
 * @param groupIds the participants, in the order of the transaction's parts
 * @param prepareIndexes the log index of each one's prepare
 */
@SuppressWarnings("ArrayRecordComponent")
record CommitDecision(
    long keyId,
    long fingerprint,
    long keyCreationMillis,
    long cutNumber,
    long[] groupIds,
    long[] prepareIndexes) {
  static CommitDecision read(ByteReader input) {
    return new CommitDecision(
        input.readLong(),
        input.readLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLongs(),
        input.readVarLongs());
  }

  void write(ByteWriter output) {
    output.writeLong(keyId);
    output.writeLong(fingerprint);
    output.writeVarLong(keyCreationMillis);
    output.writeVarLong(cutNumber);
    output.writeVarLongs(groupIds);
    output.writeVarLongs(prepareIndexes);
  }
}
