package io.lodestar.server.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.raft.Configuration;
import io.lodestar.raft.Entry;
import io.lodestar.raft.Placement;
import io.lodestar.raft.RaftLogSummary;
import io.lodestar.raft.RaftReplica;
import io.lodestar.raft.ReadListener;
import io.lodestar.raft.Snapshot;
import io.lodestar.storage.wal.GroupLog;
import io.lodestar.storage.wal.WalEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins a Raft core, its log and its state machine. Events change only the core and {@link #wake}
 * the replica; {@link #process} then tells the state machine, which is therefore never re-entered.
 */
final class HostedReplica implements Replica {
  private static final Logger logger = LoggerFactory.getLogger(HostedReplica.class);

  /** A follower that is further behind is catching up, or its entries would leave the cache. */
  private static final int MAX_DELAYED_ENTRY_COUNT = 12;

  private static final long MAX_FOLLOWER_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

  // What a new leader may apply beyond the memory of a state machine that is out of space.
  private static final int MAX_TAKEOVER_ENTRY_COUNT = 1024;
  private static final int MAX_TAKEOVER_BYTES = 256 << 10;

  /** On a full disk, a controller's snapshot must replace entries of this many times its size. */
  private static final int MIN_COMPACTION_RATIO = 8;

  /** One bit for each {@link ReplicaQueue} that holds this replica. */
  int queueFlags;

  private final RaftReplicaHost host;
  private final GroupLog log;
  private final WalRaftLog raftLog;
  private final ReplicaContext context;
  private final RaftReplica raft;
  private final EntryApplier applier;
  private final PublishedReplica published;
  private final BooleanSupplier canApply = this::canApply;
  private final EntryApplier.CommandConsumer commandConsumer = this::applyCommand;
  private @Nullable StateMachine stateMachine;

  /** The term in which the state machine has been told that it leads, or 0. */
  private long servingTerm;

  /** Null while no uncommitted entry has a traced write. */
  private @Nullable CommitTracer tracer;

  private long lastProposedIndex;
  private long backlogBytes;

  private int reportedLeaderId = NodeInfo.NO_NODE;
  private long reportedConfigurationIndex = -1;
  private long announcedTerm;
  private long announcedConfigurationIndex;
  private long awaitedCommitIndex;
  private long awaitedSinceNanos;
  private boolean closed;

  HostedReplica(
      RaftReplicaHost host, GroupLog log, Placement placement, ReplicationOptions options) {
    this.host = host;
    this.log = log;
    raftLog =
        new WalRaftLog(
            log,
            host.getMemory().sendReads(),
            new GroupBacklog(host, log.getGroupId()),
            this::wake);
    published = new PublishedReplica(host.getNodeId());
    context = new ReplicaContext(host, this, log.getGroupId());
    raft =
        new RaftReplica(
            host.getNodeId(), log.getGroupId(), placement, options.raft(), raftLog, context);
    applier = new EntryApplier(raft, log, host.getMemory().applyReads(), this::wake);
  }

  void start(StateMachine newStateMachine) {
    stateMachine = newStateMachine;
    raft.start(newStateMachine.getAppliedIndex());
    wake();
  }

  ReplicaContext getContext() {
    return context;
  }

  RaftReplica getRaft() {
    return raft;
  }

  StateMachine getStateMachine() {
    return requireNonNull(stateMachine, "the replica has not been started");
  }

  boolean isClosed() {
    return closed;
  }

  void updateTraces(boolean isFlushed) {
    if (tracer != null && !tracer.updateStages(host.getLoop(), raft, isFlushed)) {
      tracer = null;
    }
  }

  void wake() {
    updateTraces(/* isFlushed= */ false);
    host.scheduleProcessing(this);
  }

  /** Makes the next {@link #process} announce leadership again, since links may have changed. */
  void renewAnnouncement() {
    announcedConfigurationIndex = -1;
  }

  /** Brings the state machine, the announcements and the waiting reads up to date with the core. */
  void process() {
    process(/* applies= */ false);
  }

  /** Like {@link #process}, and applies one batch of the committed entries. */
  void applyEntries() {
    process(/* applies= */ true);
  }

  /** Unless it {@code applies} committed entries, it queues them for a later call. */
  private void process(boolean applies) {
    StateMachine machine = getStateMachine();
    updateAnnouncement();
    if (servingTerm != 0 && !isServingTermCurrent()) {
      endLeadership();
      machine.onLeadershipLost();
    }
    Snapshot snapshot = raft.takeSnapshot();
    if (snapshot != null && !closed) {
      machine.installSnapshot(snapshot.index(), snapshot.payload());
    }
    if (!applies) {
      requestApplying();
    } else if (applier.applyBatch(canApply, commandConsumer)) {
      host.getCycle().scheduleApplying(this);
    }
    if (raft.getLatestConfigurationIndex() != reportedConfigurationIndex
        || raft.getCommitIndex() < reportedConfigurationIndex) {
      reportConfiguration();
    }
    if (raft.getLeaderId() != reportedLeaderId && !closed) {
      reportedLeaderId = raft.getLeaderId();
      machine.onLeaderChanged(reportedLeaderId);
    }
    if (servingTerm == 0 && raft.isServing() && !closed) {
      servingTerm = raft.getTerm();
      host.countElection();
      lastProposedIndex = log.getLastIndex();
      logger.debug("Leading group {} in term {}", GroupIds.format(getGroupId()), servingTerm);
      machine.onLeadershipGained(servingTerm);
    }
    if (!closed) {
      published.publishAfterApplying(raft, isServingTermCurrent());
    }
    raft.deliverReads();
    if (raft.needsFlush() || raft.needsSync()) {
      host.scheduleSending(this);
    }
  }

  void publishBeforeMessage() {
    if (!closed) {
      published.publishBeforeMessage(raft, isServingTermCurrent());
    }
  }

  /** Sends the appends or the acknowledgment that have accumulated. */
  void sendMessages() {
    // A leader that sends an unapplied commit index takes its lookups back from other threads.
    if (servingTerm != 0 && countUnappliedEntries() > 0) {
      applyEntries();
    }
    if (!closed) {
      raft.flush();
      raftLog.discardCompressedProposals();
      updateTraces(/* isFlushed= */ true);
    }
  }

  /** Answers reads ahead of the entries that other replicas have yet to apply. */
  void processReads() {
    if (!isServingTermCurrent()) {
      wake();
    } else if (countUnappliedEntries() > 0) {
      applyEntries();
    } else {
      raft.deliverReads();
    }
  }

  @CanIgnoreReturnValue
  int prepareEntry() {
    return isServingTermCurrent() ? getStateMachine().prepareEntry() : 0;
  }

  boolean sealEntry() {
    return isServingTermCurrent() && getStateMachine().sealEntry();
  }

  void close() {
    closed = true;
    published.withdraw();
    endLeadership();
    context.announceLeadership(List.of(), 0);
    raft.stop();
    applier.discardLoadedEntries();
    host.getLoop().execute(raft::deliverReads);
  }

  @Override
  public long getGroupId() {
    return log.getGroupId();
  }

  @Override
  public PublishedReplica getPublished() {
    return published;
  }

  @Override
  public int getNodeId() {
    return host.getNodeId();
  }

  @Override
  public boolean isLeader() {
    return servingTerm != 0;
  }

  @Override
  public boolean isElectedInCommittedEpoch() {
    return raft.isLeader()
        && raft.getLatestConfiguration().epoch() == raft.getCommittedConfiguration().epoch();
  }

  @Override
  public int getLeaderId() {
    return raft.getLeaderId();
  }

  @Override
  public long getTerm() {
    return raft.getTerm();
  }

  @Override
  public long getServingTerm() {
    return servingTerm;
  }

  @Override
  public long propose(byte[] payload) {
    checkState(isLeader(), "node %s does not lead groupId=%s", host.getNodeId(), getGroupId());
    checkArgument(
        payload.length <= MAX_COMMAND_BYTES,
        "payload of %s bytes exceeds the limit of %s",
        payload.length,
        MAX_COMMAND_BYTES);
    // A proposal made just before the state machine learns of its deposal is simply never
    // committed.
    if (isServingTermCurrent()) {
      lastProposedIndex = raft.propose(payload);
      if (lastProposedIndex == log.getLastIndex()) {
        raftLog.retainCompressedProposal(servingTerm, payload);
      }
    } else {
      lastProposedIndex++;
    }
    addBacklog(payload.length);
    host.getBacklogReads().recordProposal(payload.length);
    host.scheduleSending(this);
    return lastProposedIndex;
  }

  @Override
  public void traceLastProposal(RequestTrace trace) {
    if (tracer == null) {
      tracer = new CommitTracer();
    }
    tracer.addEntry(lastProposedIndex, trace);
  }

  @Override
  public void requestSeal() {
    host.getCycle().scheduleRound(this);
  }

  @Override
  public int getMaxEntryBytes() {
    return log.getMaxEntryBytes();
  }

  @Override
  public long getBacklogBytes() {
    return backlogBytes;
  }

  @Override
  public void confirmLeadership(ReadListener listener) {
    if (closed) {
      host.getLoop().execute(listener::onRefused);
      return;
    }
    raft.requestRead(listener);
    host.scheduleReads(this);
  }

  @Override
  public long getAppliedIndex() {
    return raft.getAppliedIndex();
  }

  @Override
  public long getCommitIndex() {
    return raft.getCommitIndex();
  }

  @Override
  public long getIntactCommitIndex() {
    return raft.getIntactCommitIndex();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public long getLogStartIndex() {
    return log.getStartIndex();
  }

  @Override
  public Snapshot getLogStart() {
    return raftLog.getStart().snapshot();
  }

  @Override
  public void readEntries(
      long fromIndex, long toIndex, int maxBytes, Consumer<@Nullable CommandBatch> callback) {
    if (closed) {
      host.getLoop().execute(() -> callback.accept(null));
      return;
    }
    log.readEntries(
        fromIndex,
        toIndex,
        maxBytes,
        entries -> {
          List<Command> commands = new ArrayList<>(entries.size());
          for (WalEntry entry : entries) {
            if (entry.type() == Entry.COMMAND) {
              commands.add(new Command(entry.index(), entry.payload()));
            }
          }
          callback.accept(
              entries.isEmpty() ? null : new CommandBatch(commands, fromIndex + entries.size()));
        });
  }

  @Override
  public boolean compactLog(long index, byte[] snapshotPayload) {
    if (snapshotPayload.length > MAX_STORED_SNAPSHOT_BYTES) {
      // The state is replicated, so an exception would halt every replica.
      logger.error(
          "Group {} keeps its log: its snapshot of {} bytes exceeds the limit of {}",
          GroupIds.format(getGroupId()),
          snapshotPayload.length,
          MAX_STORED_SNAPSHOT_BYTES);
      return false;
    }
    if (!closed) {
      if (!hasSpaceForSnapshot(index, snapshotPayload.length)) {
        return false;
      }
      raft.compactLog(new Snapshot(index, snapshotPayload));
      wake();
    }
    return true;
  }

  @Override
  public long getReplicatedIndex() {
    return raft.getReplicatedIndex();
  }

  @Override
  public boolean hasUnreachableFollower() {
    return raft.hasUnreachableFollower();
  }

  @Override
  public void onStateMachineChanged() {
    wake();
  }

  @Override
  public Configuration getCommittedConfiguration() {
    return raft.getCommittedConfiguration();
  }

  @Override
  public void setPlacement(Placement placement) {
    raft.setPlacement(placement);
    wake();
  }

  @Override
  public boolean transferLeadership(int nodeId) {
    wake();
    return raft.transferLeadership(nodeId);
  }

  @Override
  public boolean canTransferLeadership(int nodeId) {
    return raft.canTransferLeadership(nodeId);
  }

  @Override
  public int estimateLeaderCount(int nodeId) {
    return context.estimateLeaderCount(nodeId);
  }

  @Override
  public List<Integer> listServableVoters() {
    return raft.listServableVoters();
  }

  @Override
  public boolean isVoter() {
    return getCommittedConfiguration().voters().contains(host.getNodeId());
  }

  @Override
  public void clearKnownDataLoss() {
    raft.clearKnownDataLoss();
  }

  @Override
  public void markFirstIncarnation() {
    raft.markFirstIncarnation();
  }

  @Override
  public void markUnprovenFirstIncarnation() {
    raft.markUnprovenFirstIncarnation();
  }

  @Override
  public void setSurvivors(List<Integer> nodeIds) {
    if (raft.setSurvivors(nodeIds)) {
      wake();
    }
  }

  @Override
  public boolean hasLostMember() {
    return raft.hasLostMember();
  }

  @Override
  public void requestEpoch(int minEpoch) {
    raft.requestEpoch(minEpoch);
    wake();
  }

  @Override
  public boolean isRecovering() {
    return raft.isRecovering();
  }

  @Override
  public boolean isCatchingUp() {
    return raft.isCatchingUp();
  }

  @Override
  public boolean isCurrentFollower() {
    long nowNanos = host.getLoop().getNanoTime();
    if (raft.getAppliedIndex() >= awaitedCommitIndex) {
      awaitedCommitIndex = raft.getLeaderCommitIndex();
      awaitedSinceNanos = nowNanos;
    }
    return nowNanos - awaitedSinceNanos < MAX_FOLLOWER_LAG_NANOS
        && !raft.isLeader()
        && raft.getLeaderId() != NodeInfo.NO_NODE
        && !raft.isCatchingUp();
  }

  @Override
  public RaftLogSummary summarizeLog() {
    return raft.summarizeLog();
  }

  @Override
  public void startNewLog(long placementVersion) {
    raft.startNewLog(placementVersion);
    wake();
  }

  @Override
  public boolean awaitsHistory() {
    return raft.awaitsHistory();
  }

  @Override
  public void markComparedWithHistory() {
    raft.markComparedWithHistory();
    wake();
  }

  @Override
  public boolean hasLostOnlyCopy() {
    return raft.hasLostOnlyCopy();
  }

  @Override
  public List<Integer> listAwaitedNodes() {
    return raft.listAwaitedNodes();
  }

  @Override
  public String toString() {
    return "term=%d leader=%d start=%d applied=%d commit=%d last=%d recovering=%b awaited=%s %s"
        .formatted(
            getTerm(),
            getLeaderId(),
            getLogStartIndex(),
            getAppliedIndex(),
            getCommitIndex(),
            getLastIndex(),
            isRecovering(),
            listAwaitedNodes(),
            raft.getLatestConfiguration());
  }

  private boolean isServingTermCurrent() {
    return raft.isServing() && raft.getTerm() == servingTerm;
  }

  private long countUnappliedEntries() {
    return raft.getApplicableIndex() - raft.getAppliedIndex();
  }

  private void requestApplying() {
    long entryCount = countUnappliedEntries();
    if (entryCount > (raft.isLeader() ? 0 : MAX_DELAYED_ENTRY_COUNT)
        || applier.hasLoadedEntries()) {
      host.getCycle().scheduleApplying(this);
    } else if (entryCount > 0) {
      host.getCycle().delayApplying(this);
    }
  }

  private boolean canApply() {
    return !closed && (getStateMachine().canApply() || canApplyWithoutSpace());
  }

  /** Only applied entries can be tiered and discarded, which frees the space for applying. */
  private boolean canApplyWithoutSpace() {
    return getStateMachine().isOutOfSpace()
        && ((servingTerm == 0 && raft.isLeader()) || shouldDeferWork(raft.getAppliedIndex() + 1));
  }

  /** A serving leader stays ready for lookups, and so does a replica with a short backlog. */
  private boolean shouldDeferWork(long fromIndex) {
    return !getStateMachine().isReady()
        || (servingTerm == 0
            && (log.getLastIndex() - fromIndex >= MAX_TAKEOVER_ENTRY_COUNT
                || log.countReadBytes(fromIndex, log.getLastIndex(), Integer.MAX_VALUE)
                    > MAX_TAKEOVER_BYTES));
  }

  private void applyCommand(long index, byte[] payload) {
    if (servingTerm != 0) {
      addBacklog(-payload.length);
    }
    StateMachine machine = getStateMachine();
    if (machine.isOutOfSpace() && shouldDeferWork(index)) {
      machine.applyWithoutSpace(index, payload);
    } else {
      machine.apply(index, payload);
    }
  }

  /**
   * No WAL is freed unless the controller can append, so its snapshots must not use the reserve up.
   */
  private boolean hasSpaceForSnapshot(long index, int byteCount) {
    DiskMonitor disk = host.getDisk();
    return getGroupId() != GroupIds.CONTROLLER
        || (disk.hasReserveFor(byteCount)
            && (!disk.isOutOfSpace()
                || log.countReadBytes(log.getStartIndex() + 1, index, Integer.MAX_VALUE)
                    >= (long) MIN_COMPACTION_RATIO * byteCount));
  }

  private void endLeadership() {
    tracer = null;
    if (servingTerm != 0) {
      host.countDeposal();
    }
    servingTerm = 0;
    addBacklog(-backlogBytes);
  }

  private void addBacklog(long byteCount) {
    backlogBytes += byteCount;
    host.addBacklog(byteCount);
  }

  private void reportConfiguration() {
    Configuration configuration = raft.getCommittedConfiguration();
    if (configuration.index() != reportedConfigurationIndex
        && !configuration.voters().isEmpty()
        && !closed) {
      reportedConfigurationIndex = configuration.index();
      getStateMachine().onConfigurationCommitted(configuration);
    }
  }

  private void updateAnnouncement() {
    long term = raft.isLeader() ? raft.getTerm() : 0;
    long configurationIndex = raft.getLatestConfigurationIndex();
    if (term != announcedTerm || (term != 0 && configurationIndex != announcedConfigurationIndex)) {
      announcedTerm = term;
      announcedConfigurationIndex = configurationIndex;
      context.announceLeadership(
          term == 0 ? List.of() : raft.getLatestConfiguration().listMembers(), term);
    }
  }
}
