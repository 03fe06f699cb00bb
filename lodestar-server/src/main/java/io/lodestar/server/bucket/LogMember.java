package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.raft.Configuration;
import io.lodestar.raft.Placement;
import io.lodestar.raft.ReadListener;
import io.lodestar.raft.Snapshot;
import io.lodestar.server.replication.Replica;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One bucket's view of a {@link SharedLog}: its own sections, at the indexes of their entries. */
final class LogMember implements Replica {
  private final SharedLog log;
  private final Replica replica;
  private final int memberIndex;
  private final long groupId;

  /**
   * The entry index, and {@code offset << 32 | length}, of each applied section after the start.
   */
  private final LongArrayList sectionIndexes = new LongArrayList();

  private final LongArrayList sectionRanges = new LongArrayList();

  /** Saves the leader a copy when it applies its own sections. */
  private final ArrayDeque<byte[]> proposedSections = new ArrayDeque<>(2);

  private Snapshot logStart = new Snapshot(0, new byte[0]);
  private int maxSectionBytes;
  private @Nullable Bucket bucket;

  LogMember(SharedLog log, Replica replica, int memberIndex, long groupId) {
    this.log = log;
    this.replica = replica;
    this.memberIndex = memberIndex;
    this.groupId = groupId;
  }

  SharedLog getLog() {
    return log;
  }

  int getMemberIndex() {
    return memberIndex;
  }

  Bucket getBucket() {
    return requireNonNull(bucket);
  }

  void setBucket(Bucket newBucket) {
    bucket = newBucket;
  }

  Leader getLeader() {
    return requireNonNull(getBucket().getLeader());
  }

  long getFirstSectionIndex() {
    return sectionIndexes.isEmpty() ? Long.MAX_VALUE : sectionIndexes.getLong(0);
  }

  void setLogStart(Snapshot snapshot) {
    logStart = snapshot;
  }

  void installLogStart() {
    sectionIndexes.clear();
    sectionRanges.clear();
    if (getBucket().getAppliedIndex() < logStart.index()) {
      getBucket().installSnapshot(logStart.index(), logStart.payload());
    } else {
      getBucket().adoptLogStart();
    }
  }

  void endLeadership() {
    proposedSections.clear();
    getBucket().onLeadershipLost();
  }

  void applySection(long index, byte[] payload, int offset, int length) {
    if (index > logStart.index()) {
      sectionIndexes.add(index);
      sectionRanges.add((long) offset << 32 | length);
      maxSectionBytes = Math.max(maxSectionBytes, length);
    }
    if (index > getBucket().getAppliedIndex()) {
      getBucket()
          .apply(
              index,
              log.getLeader() != null
                  ? proposedSections.removeFirst()
                  : Arrays.copyOfRange(payload, offset, offset + length));
    }
  }

  @Override
  public long getGroupId() {
    return groupId;
  }

  @Override
  public long propose(byte[] payload) {
    proposedSections.addLast(payload);
    return requireNonNull(log.getLeader()).addSection(memberIndex, payload);
  }

  @Override
  public void requestSeal() {
    SharedLeader leader = log.getLeader();
    if (leader != null) {
      leader.requestSeal(this);
    }
  }

  /** The shared leader bounds the backlog of all members. */
  @Override
  public long getBacklogBytes() {
    return 0;
  }

  @Override
  public int getMaxEntryBytes() {
    return maxSectionBytes;
  }

  @Override
  public long getEntryCount() {
    return sectionIndexes.size();
  }

  @Override
  public long getLogStartIndex() {
    return logStart.index();
  }

  @Override
  public Snapshot getLogStart() {
    return logStart;
  }

  @Override
  public void readEntries(
      long fromIndex, long toIndex, int maxBytes, Consumer<@Nullable CommandBatch> callback) {
    int start = countSectionsBefore(fromIndex);
    int limit = countSectionsBefore(toIndex + 1);
    if (fromIndex <= logStart.index() || start >= limit) {
      log.getContext().loop().execute(() -> callback.accept(null));
      return;
    }
    int end = start + 1;
    long byteCount = (int) sectionRanges.getLong(start);
    while (end < limit && byteCount + (int) sectionRanges.getLong(end) <= maxBytes) {
      byteCount += (int) sectionRanges.getLong(end++);
    }
    long[] indexes = Arrays.copyOfRange(sectionIndexes.elements(), start, end);
    replica.readRanges(
        indexes,
        Arrays.copyOfRange(sectionRanges.elements(), start, end),
        sections -> callback.accept(verifySections(indexes, sections)));
  }

  @Override
  public void compactLog(long index, byte[] snapshotPayload) {
    logStart = new Snapshot(index, snapshotPayload);
    int count = countSectionsBefore(index + 1);
    sectionIndexes.removeElements(0, count);
    sectionRanges.removeElements(0, count);
    log.scheduleCompaction();
  }

  @Override
  public void onStateMachineChanged() {
    log.onMemberChanged();
  }

  @Override
  public void setPlacement(Placement placement) {
    if (memberIndex == 0) {
      replica.setPlacement(placement);
    }
  }

  @Override
  public boolean isLeader() {
    return replica.isLeader();
  }

  @Override
  public int getLeaderId() {
    return replica.getLeaderId();
  }

  @Override
  public long getTerm() {
    return replica.getTerm();
  }

  @Override
  public void confirmLeadership(ReadListener callback) {
    replica.confirmLeadership(callback);
  }

  @Override
  public long getAppliedIndex() {
    return replica.getAppliedIndex();
  }

  @Override
  public long getCommitIndex() {
    return replica.getCommitIndex();
  }

  @Override
  public long getLastIndex() {
    return replica.getLastIndex();
  }

  @Override
  public long getReplicatedIndex() {
    return replica.getReplicatedIndex();
  }

  @Override
  public Configuration getCommittedConfiguration() {
    return replica.getCommittedConfiguration();
  }

  @Override
  public boolean transferLeadership(int nodeId) {
    return replica.transferLeadership(nodeId);
  }

  @Override
  public boolean canTransferLeadership(int nodeId) {
    return replica.canTransferLeadership(nodeId);
  }

  @Override
  public void markFirstIncarnation() {
    replica.markFirstIncarnation();
  }

  @Override
  public void clearKnownDataLoss() {
    replica.clearKnownDataLoss();
  }

  @Override
  public void setSurvivors(List<Integer> nodeIds) {
    replica.setSurvivors(nodeIds);
  }

  @Override
  public boolean hasLostMember() {
    return replica.hasLostMember();
  }

  @Override
  public boolean hasCompleteLog(int epoch) {
    return replica.hasCompleteLog(epoch);
  }

  @Override
  public boolean isRecovering() {
    return replica.isRecovering();
  }

  @Override
  public List<Integer> listAwaitedNodes() {
    return replica.listAwaitedNodes();
  }

  private int countSectionsBefore(long index) {
    int position = Arrays.binarySearch(sectionIndexes.elements(), 0, sectionIndexes.size(), index);
    return position >= 0 ? position : -position - 1;
  }

  /** The first section stays unverified, because its checksum is chained to an earlier one. */
  private static CommandBatch verifySections(long[] indexes, byte[][] sections) {
    List<Command> commands = new ArrayList<>(sections.length);
    for (int index = 0; index < sections.length; index++) {
      byte[] section = sections[index];
      if (index > 0) {
        long checksum = Entries.getChecksum(sections[index - 1]);
        checkState(
            Entries.isSuccessor(
                new LogPosition(0, Entries.getBaseOffset(section), 0, checksum, 0), section),
            "a section of entry %s is damaged",
            indexes[index]);
      }
      commands.add(new Command(indexes[index], section));
    }
    return new CommandBatch(commands, indexes[indexes.length - 1] + 1);
  }
}
