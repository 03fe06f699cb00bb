package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * A participant's committed resolution.
 *
 * @param offset that of its first change, or {@link TransactionMessage.Resolved#LOST}
 * @param voteDigest see {@link CommitDecision#computeVoteDigest}, or 0 if an operator committed it
 */
record ResolvedPart(long cutNumber, long offset, long prepareIndex, long voteDigest) {
  static ResolvedPart read(ByteReader input) {
    return new ResolvedPart(
        input.readVarLong(), input.readVarLong() - 1, input.readVarLong(), input.readLong());
  }

  void write(ByteWriter output) {
    output.writeVarLong(cutNumber);
    output.writeVarLong(offset + 1);
    output.writeVarLong(prepareIndex);
    output.writeLong(voteDigest);
  }
}
