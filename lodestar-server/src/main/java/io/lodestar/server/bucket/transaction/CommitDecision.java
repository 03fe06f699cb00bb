package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;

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

  static long hashVote(long groupId, long prepareIndex) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(groupId) + prepareIndex);
  }

  /**
   * Returns the sum of the votes' hashes. Should the decision be lost, it proves that the prepares
   * that remain are the ones that voted, and no delayed copies of those that have applied.
   */
  long computeVoteDigest() {
    long digest = 0;
    for (int part = 0; part < groupIds.length; part++) {
      digest += hashVote(groupIds[part], prepareIndexes[part]);
    }
    return digest;
  }
}
