package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.raft.Snapshot;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.StateMachine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group and one session table for several buckets of a table (journal/shared-logs.md).
 *
 * <p>An entry is a sequence of sections: a varint member index and a sized bucket entry without
 * session records. The last section has the member count as its index, and holds only the session
 * records of all of them.
 */
public final class SharedLog implements StateMachine {
  private static final int APPLY_STEP_BYTES = 24 << 10;
  private static final long COMPACTION_DELAY_NANOS = 500_000_000;

  private final BucketContext context;
  private final Replica replica;
  private final List<LogMember> members = new ArrayList<>();
  private LogState sessionState = new LogState();
  private @Nullable SharedLeader leader;

  /** The position of the next section to apply, in the entry after the applied index. */
  private int applyPosition;

  private @Nullable Boolean cachedReadiness;
  private boolean compactionScheduled;

  public SharedLog(BucketContext context, TableInfo table, Replica replica) {
    this.context = context;
    this.replica = replica;
    int firstBucket = GroupIds.getBucket(replica.getGroupId());
    for (int bucket = firstBucket; bucket < table.bucketCount(); bucket += GroupIds.LOG_COUNT) {
      members.add(new LogMember(this, replica, members.size(), table.getGroupId(bucket)));
    }
    readSnapshot(replica.getLogStart().payload());
    for (LogMember member : members) {
      member.setBucket(new Bucket(context, table, GroupIds.getBucket(member.getGroupId()), member));
    }
  }

  public List<Bucket> listBuckets() {
    return members.stream().map(LogMember::getBucket).toList();
  }

  /** Sessions and section locations are stored in no index flush, so a restart replays the log. */
  @Override
  public long getAppliedIndex() {
    return 0;
  }

  @Override
  public boolean applyPart(long index, byte[] payload) {
    var input = new ByteReader(payload, applyPosition, payload.length - applyPosition);
    int endPosition = applyPosition + APPLY_STEP_BYTES;
    while (applyPosition < endPosition) {
      int memberIndex = input.readVarInt();
      if (memberIndex == members.size()) {
        return false;
      }
      LogMember member = members.get(memberIndex);
      int length = input.readVarInt();
      int offset = input.skip(length);
      applyPosition = input.getPosition();
      member.applySection(index, payload, offset, length);
    }
    return true;
  }

  @Override
  public void apply(long index, byte[] payload) {
    var input = new ByteReader(payload, applyPosition, payload.length - applyPosition);
    applyPosition = 0;
    input.readVarInt();
    boolean unused =
        sessionState.apply(index, input.readSizedBytes(), context.loop().getNanoTime());
    if (leader != null) {
      leader.answerOldestProposal();
    }
  }

  @Override
  public boolean canApply() {
    return members.getFirst().getBucket().canApply();
  }

  @Override
  public void onLeadershipGained(long term) {
    leader = new SharedLeader(context, replica, members, sessionState.getSessions());
    members.forEach(member -> member.getBucket().onLeadershipGained(term));
  }

  @Override
  public void onLeadershipLost() {
    SharedLeader stopped = leader;
    leader = null;
    members.forEach(LogMember::endLeadership);
    if (stopped != null) {
      stopped.abandonRuns();
    }
  }

  @Override
  public int countWaitingBuckets() {
    return leader == null ? 1 : leader.countWaitingBuckets();
  }

  @Override
  public boolean sealEntry() {
    return leader != null && leader.runStep();
  }

  @Override
  public void installSnapshot(long index, byte[] payload) {
    applyPosition = 0;
    readSnapshot(payload);
    members.forEach(LogMember::installLogStart);
    cachedReadiness = null;
  }

  @Override
  public boolean isReady() {
    if (cachedReadiness == null) {
      cachedReadiness = members.stream().allMatch(member -> member.getBucket().isReady());
    }
    return cachedReadiness;
  }

  @Override
  public boolean isOutOfSpace() {
    return members.getFirst().getBucket().isOutOfSpace();
  }

  BucketContext getContext() {
    return context;
  }

  @Nullable SharedLeader getLeader() {
    return leader;
  }

  void submitWrites(Responder responder, WriteRun run) {
    if (leader == null || run.hasIdempotencyKey()) {
      responder.refuseRun(run, Refusal.INVALID, 0, "shared logs have no idempotency keys");
    } else {
      leader.submitRun(responder, run);
    }
  }

  void onMemberChanged() {
    cachedReadiness = null;
    replica.onStateMachineChanged();
  }

  /** Waits for the other members, whose logs are cut in the same pass. */
  void scheduleCompaction() {
    if (!compactionScheduled) {
      compactionScheduled = true;
      context.loop().schedule(COMPACTION_DELAY_NANOS, this::compactLog);
    }
  }

  private void compactLog() {
    compactionScheduled = false;
    long requestedIndex = 0;
    long index = replica.getAppliedIndex();
    for (LogMember member : members) {
      requestedIndex = Math.max(requestedIndex, member.getLogStartIndex());
      index = Math.min(index, member.getFirstSectionIndex() - 1);
    }
    index = Math.min(index, requestedIndex);
    if (index > replica.getLogStartIndex()) {
      var output = new ByteWriter();
      for (LogMember member : members) {
        output.writeVarLong(member.getLogStartIndex());
        output.writeSizedBytes(member.getLogStart().payload());
      }
      sessionState.write(new LogPosition(index, 0, 0, 0, 0), 0, output);
      replica.compactLog(index, output.toByteArray());
    }
  }

  private void readSnapshot(byte[] payload) {
    if (payload.length > 0) {
      var input = new ByteReader(payload);
      for (LogMember member : members) {
        member.setLogStart(new Snapshot(input.readVarLong(), input.readSizedBytes()));
      }
      sessionState = LogState.read(input, new KeyStore(context, replica.getGroupId())::listBlocks);
    }
  }
}
