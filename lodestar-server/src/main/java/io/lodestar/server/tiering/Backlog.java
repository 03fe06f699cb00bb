package io.lodestar.server.tiering;

import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.schema.Schema;
import java.util.List;

/**
 * The changes of a led bucket, below {@code endOffset}, that may not be accepted yet.
 *
 * @param schema decodes all of them
 * @param epoch the bucket epoch to which they belong
 * @param bufferedBytes the memory that they take in the shard's buffer
 * @param isInherited whether some precede this replica's leadership, and so may have missed a round
 */
record Backlog(
    ShardTiering shard,
    long groupId,
    Schema schema,
    int epoch,
    long endOffset,
    long estimatedBytes,
    long bufferedBytes,
    UnreliableTimes unreliableTimes,
    TermLog terms,
    long firstPrepareOffset,
    List<Integer> linkedTableIds,
    boolean isInherited) {
  int getBucket() {
    return GroupIds.getBucket(groupId);
  }
}
