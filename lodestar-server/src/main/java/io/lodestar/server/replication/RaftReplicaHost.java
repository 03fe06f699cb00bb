package io.lodestar.server.replication;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.CpuDemandMeter;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.raft.DiskState;
import io.lodestar.raft.Message;
import io.lodestar.raft.Message.Append;
import io.lodestar.raft.Message.RecoveryRequest;
import io.lodestar.raft.Message.RecoveryResponse;
import io.lodestar.raft.Placement;
import io.lodestar.raft.RaftReplica;
import io.lodestar.server.network.BulkSender;
import io.lodestar.server.network.SendWindows;
import io.lodestar.server.replication.ReplicaQueue.Kind;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.storage.wal.Wal;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hosts the replicas of one shard, and connects them to its peers, its disk, its ticks and its
 * {@link ShardCycle}.
 */
public final class RaftReplicaHost implements ReplicaHost {
  /** How many election timeouts a graceful stop waits for its handovers. */
  private static final int HANDOVER_TIMEOUTS = 3;

  /** A shard with more replicas has enough links for its votes through the groups that it leads. */
  private static final int OBSERVED_GROUP_COUNT = 4;

  private final EventLoop loop;
  private final Wal wal;
  private final int nodeId;
  private final int shardCount;
  private final ReplicationOptions options;
  private final ReplicationMemory memory;
  private final StoredGroups storedGroups;
  private final Peers peers;
  private final DiskMonitor disk;
  private final ShardCycle cycle;
  private final Long2ObjectMap<HostedReplica> replicas = new Long2ObjectLinkedOpenHashMap<>();
  private final Map<Long, PublishedReplica> publishedReplicas = new ConcurrentHashMap<>();
  private final ReplicaQueue tickQueue = new ReplicaQueue(Kind.TICK);
  private final BacklogReads backlogReads;
  private final SendWindows sendWindows;
  private final LongSupplier cpuDemandNanos;

  private final List<Runnable> handoverCallbacks = new ArrayList<>();
  private EventLoop.Timer tickTimer;
  private @Nullable ShardIndex index;
  private Runnable supersessionListener = () -> {};
  private @Nullable LoopMonitor loopMonitor;
  private long backlogBytes;

  private long electionCount;
  private int leaderCount;

  private boolean stopping;
  private int stoppingTicks;
  private boolean placementsCurrent;
  private long tickDueNanos;
  private boolean votedSlow;
  private boolean slow;
  private boolean closed;

  /**
   * Starts a host on {@code loop}, from which it must be called.
   *
   * @param directory returns the node with an id, or null if it is not known yet
   */
  public RaftReplicaHost(
      Environment environment,
      EventLoop loop,
      Wal wal,
      ShardIdentity identity,
      IntFunction<@Nullable NodeInfo> directory,
      ReplicationOptions options,
      ReplicationMemory memory,
      SendWindows sendWindows) {
    this.memory = memory;
    this.loop = loop;
    this.wal = wal;
    this.options = options;
    nodeId = identity.node().id();
    shardCount = identity.node().shardCount();
    storedGroups = new StoredGroups(wal);
    storedGroups.markRecoveringIfStale();
    peers =
        new Peers(environment.getNetwork(), loop, identity, directory, options, new PeerEvents());
    cpuDemandNanos = new CpuDemandMeter(environment)::takeNanos;
    disk = new DiskMonitor(wal, options.stallTicks());
    cycle = new ShardCycle(loop, options, new CycleShard());
    backlogReads = new BacklogReads(loop);
    this.sendWindows = sendWindows;
    tickDueNanos = loop.getNanoTime() + options.tickNanos();
    tickTimer = loop.schedule(options.tickNanos(), this::tick);
  }

  @Override
  public List<Long> listStoredGroups() {
    return storedGroups.listGroupIds();
  }

  @Override
  public byte[] readStoredLogStart(long groupId) {
    return storedGroups.readLogStart(groupId);
  }

  @Override
  public <S extends StateMachine> S openReplica(
      long groupId, Placement placement, Function<Replica, S> stateMachineFactory) {
    checkState(!closed, "the replica host is closed");
    checkState(!replicas.containsKey(groupId), "groupId=%s is already open", groupId);
    var replica = new HostedReplica(this, storedGroups.openLog(groupId), placement, options);
    S stateMachine = stateMachineFactory.apply(replica);
    replicas.put(groupId, replica);
    publishedReplicas.put(groupId, replica.getPublished());
    replica.start(stateMachine);
    peers.replayAnnouncements(groupId);
    return stateMachine;
  }

  @Override
  public void removeReplica(long groupId) {
    closeReplica(groupId);
    storedGroups.replaceWithTombstone(groupId);
  }

  @Override
  public void deleteGroup(long groupId) {
    closeReplica(groupId);
    storedGroups.delete(groupId);
  }

  @Override
  public void monitorIndex(ShardIndex index) {
    this.index = index;
  }

  @Override
  public void monitorLoops(List<EventLoop> loops) {
    loopMonitor = new LoopMonitor(loops, options.stallTicks());
  }

  boolean isHealthy() {
    return disk.isHealthy()
        && !slow
        && (loopMonitor == null || !loopMonitor.isStalled())
        && (index == null || !index.isLoadingMetadata());
  }

  @Override
  public long getMinConfirmedTerm(int leaderId, long groupId) {
    PublishedReplica replica = publishedReplicas.get(groupId);
    long minTerm = replica == null ? Long.MAX_VALUE : replica.getMinConfirmedTerm();
    return peers.getLostNodes().contains(leaderId) ? Long.MAX_VALUE : minTerm;
  }

  @Override
  public boolean isRoundScheduled() {
    return cycle.isRoundScheduled();
  }

  @Override
  public void detectSlowPeers(long minDelayNanos, Consumer<Boolean> verdictConsumer) {
    if (closed) {
      return;
    }
    // Followers of one leader need links to each other, to compare it with.
    replicas.values().stream().limit(OBSERVED_GROUP_COUNT).forEach(this::keepVoterLinksOpen);
    if (peers.exchangeVotes(minDelayNanos) != votedSlow) {
      votedSlow = !votedSlow;
      verdictConsumer.accept(votedSlow);
    }
    loop.schedule(
        SlowPeerDetector.WINDOW_TICKS * options.tickNanos(),
        () -> detectSlowPeers(minDelayNanos, verdictConsumer));
  }

  private void keepVoterLinksOpen(HostedReplica replica) {
    for (int voterId : replica.getCommittedConfiguration().voters()) {
      OutboundLink link = voterId == nodeId ? null : peers.getLink(voterId, replica.getGroupId());
      if (link != null) {
        var _ = link.isConnected();
      }
    }
  }

  @Override
  public boolean isSlow() {
    return slow;
  }

  @Override
  public void setSlow(boolean isSlow) {
    if (slow != isSlow) {
      slow = isSlow;
      replicas.values().forEach(HostedReplica::wake);
    }
  }

  @Override
  public ConnectionListener acceptPeer(Connection connection) {
    return peers.acceptConnection();
  }

  @Override
  public void setLostNodes(Set<Integer> nodeIds) {
    if (!nodeIds.equals(peers.getLostNodes())) {
      peers.setLostNodes(nodeIds);
      notifyReplicas(RaftReplica::onLostNodesChanged);
      peers.closeLinksOfLostNodes();
    }
  }

  @Override
  public void markPlacementsCurrent() {
    placementsCurrent = true;
    if (!closed) {
      notifyReplicas(RaftReplica::onPlacementCurrent);
    }
  }

  boolean arePlacementsCurrent() {
    return placementsCurrent;
  }

  @Override
  public DiskState getDiskState(LongPredicate isGroupMoving) {
    return replicas.values().stream()
        .map(replica -> replica.getRaft().getDiskState(isGroupMoving.test(replica.getGroupId())))
        .reduce(wal.hasLostData() ? DiskState.DATA_LOST : DiskState.CURRENT, DiskState::getWorse);
  }

  @Override
  public DiskState getOverriddenDiskState(LongPredicate isGroupMoving) {
    return replicas.values().stream()
        .map(
            replica ->
                replica.getRaft().canOverrideDataLoss()
                    ? DiskState.UNPROVEN
                    : replica.getRaft().getDiskState(isGroupMoving.test(replica.getGroupId())))
        .reduce(DiskState.CURRENT, DiskState::getWorse);
  }

  @Override
  public void setSupersessionListener(Runnable listener) {
    supersessionListener = listener;
  }

  void reportSupersession() {
    loop.execute(supersessionListener);
  }

  @Override
  public void markSuperseded() {
    if (!closed) {
      if (!placementsCurrent) {
        storedGroups.markWatermarkLost();
      }
      notifyReplicas(RaftReplica::markSuperseded);
    }
  }

  @Override
  public void overrideDataLoss() {
    if (!closed) {
      notifyReplicas(RaftReplica::overrideDataLoss);
    }
  }

  @Override
  public void confirmDisk(Runnable onDurable) {
    if (!closed) {
      notifyReplicas(RaftReplica::confirmDisk);
      replicas.keySet().forEach(peers::replayAnnouncements);
      wal.sync(onDurable);
    }
  }

  @Override
  public long getElectionCount() {
    return electionCount;
  }

  @Override
  public long getBacklogBytes() {
    return backlogBytes;
  }

  @Override
  public long getRoundTripNanos() {
    return peers.getRoundTripNanos();
  }

  @Override
  public AdmissionSteps getAdmissionSteps() {
    return cycle;
  }

  @Override
  public void runAfterApplying(Runnable task) {
    cycle.runAfterApplying(task);
  }

  @Override
  public void handOverLeadership(Runnable onDone) {
    stopping = true;
    handoverCallbacks.add(onDone);
    notifyReplicas(RaftReplica::handOverLeadership);
  }

  @Override
  public void close() {
    closed = true;
    tickTimer.cancel();
    cycle.close();
    replicas.values().forEach(HostedReplica::close);
    replicas.clear();
    peers.close();
  }

  EventLoop getLoop() {
    return loop;
  }

  int getNodeId() {
    return nodeId;
  }

  BulkSender getBulkSender(Connection connection) {
    return sendWindows.getSender(loop, connection);
  }

  BacklogReads getBacklogReads() {
    return backlogReads;
  }

  Peers getPeers() {
    return peers;
  }

  ReplicationMemory getMemory() {
    return memory;
  }

  ShardCycle getCycle() {
    return cycle;
  }

  DiskMonitor getDisk() {
    return disk;
  }

  boolean isStopping() {
    return stopping;
  }

  void countElection() {
    electionCount++;
    leaderCount++;
  }

  void countDeposal() {
    leaderCount--;
  }

  /** See {@link Replica#estimateLeaderCount}. */
  int estimateLeaderCount() {
    return leaderCount * shardCount;
  }

  void addBacklog(long byteCount) {
    backlogBytes += byteCount;
  }

  void send(int targetNodeId, long groupId, Message message) {
    OutboundLink link = peers.getLink(targetNodeId, groupId);
    if (link != null) {
      link.addMessage(groupId, message);
      cycle.requestFrames();
    }
  }

  void scheduleProcessing(HostedReplica replica) {
    cycle.scheduleProcessing(replica);
    scheduleTick(replica);
  }

  /** Waiting reads need ticks, for their retries and their deadline. */
  void scheduleReads(HostedReplica replica) {
    cycle.scheduleReads(replica);
    tickQueue.add(replica);
  }

  void scheduleSending(HostedReplica replica) {
    cycle.scheduleSending(replica);
    scheduleTick(replica);
  }

  private void scheduleTick(HostedReplica replica) {
    if (!tickQueue.contains(replica) && replica.getRaft().needsTicks()) {
      tickQueue.add(replica);
    }
  }

  private void tick() {
    long nowNanos = loop.getNanoTime();
    disk.recordTickLateness(nowNanos - tickDueNanos);
    tickDueNanos = nowNanos + options.tickNanos();
    tickTimer = loop.schedule(options.tickNanos(), this::tick);
    peers.tick();
    disk.recordCpuRatio((double) cpuDemandNanos.getAsLong() / (double) options.tickNanos());
    if (index != null) {
      index.advanceStallClock(options.tickNanos());
      disk.setIndexStalled(index.getStallNanos() > options.stallTicks() * options.tickNanos());
    }
    boolean hasLoopChanged = loopMonitor != null && loopMonitor.tick();
    if (disk.tick(cycle.isSyncing()) || hasLoopChanged) {
      replicas.values().forEach(HostedReplica::wake);
    }
    tickQueue.drain(
        replica -> {
          if (replica.getRaft().tick()) {
            tickQueue.add(replica);
          }

          cycle.scheduleProcessing(replica);
        });
    if (!handoverCallbacks.isEmpty()
        && (++stoppingTicks > HANDOVER_TIMEOUTS * options.raft().electionTicks()
            || replicas.values().stream().noneMatch(replica -> replica.getRaft().canHandOver()))) {
      handoverCallbacks.forEach(loop::execute);
      handoverCallbacks.clear();
    }
  }

  @CanIgnoreReturnValue
  private MemoryAccount updateUnsyncedMemory() {
    MemoryAccount account = memory.unsyncedEntries();
    account.acquire(wal.getUnsyncedBytes() - account.getUsedBytes());
    return account;
  }

  private void closeReplica(long groupId) {
    publishedReplicas.remove(groupId);
    HostedReplica replica = replicas.remove(groupId);
    if (replica != null) {
      replica.close();
    }
  }

  private void notifyReplicas(Consumer<RaftReplica> event) {
    for (HostedReplica replica : replicas.values()) {
      event.accept(replica.getRaft());
      replica.wake();
    }
  }

  private final class CycleShard implements ShardCycle.Shard {
    @Override
    public void sendFrames() {
      peers.flushMessages();
    }

    @Override
    public void startSync(Runnable onDurable) {
      wal.sync(
          () -> {
            updateUnsyncedMemory();
            disk.onSyncCompleted(wal.getLastSyncNanos());
            onDurable.run();
          });
    }

    @Override
    public long getRoundTripNanos() {
      return peers.getRoundTripNanos();
    }

    @Override
    public long getWriteReadCount() {
      return index == null ? 0 : index.getWriteReadCount();
    }
  }

  /** Routes what peers send to the replicas. Traffic for a group that is not open is dropped. */
  private final class PeerEvents implements PeerListener {
    @Override
    public void onMessage(int senderId, long groupId, Message message, @Nullable InboundLink link) {
      HostedReplica replica = replicas.get(groupId);
      if (replica == null) {
        if (message instanceof RecoveryRequest request) {
          Message answer =
              storedGroups.answerFromTombstone(groupId, request.nonce(), peers.getLostNodes());
          if (answer != null) {
            send(senderId, groupId, answer);
          }
        }
        return;
      }
      // The leader sends a dropped append again, so a slow disk needs no unbounded buffer.
      if (message instanceof Append append
          && !append.entries().isEmpty()
          && updateUnsyncedMemory().isFull()) {
        return;
      }
      if (message instanceof Append) {
        replica.getContext().setAppendLink(link);
      }
      // A drop without a fence rests on every host's mark, which a restored disk can forget. Such a
      // host needs a vote from one that remembers before it can serve.
      if (message instanceof Message.VoteResponse vote && vote.dropped()) {
        replica.getStateMachine().markDropped();
      }
      replica.getRaft().receive(senderId, message);
      replica.wake();
      if (message instanceof RecoveryResponse) {
        peers.replayAnnouncements(groupId);
      }
    }

    @Override
    public void onLeaderAnnounced(int senderId, long groupId, long term) {
      HostedReplica replica = replicas.get(groupId);
      if (replica != null) {
        replica.getRaft().onLeaderAnnounced(senderId, term);
        replica.wake();
      }
    }

    @Override
    public void onLeaderWithdrawn(int senderId, long groupId, long term) {
      HostedReplica replica = replicas.get(groupId);
      // A newer link from the same shard may already carry the announcement.
      if (replica != null && !peers.isLeaderAlive(senderId, groupId, term)) {
        replica.getRaft().onLeaderWithdrawn(senderId, term);
        replica.wake();
      }
    }

    @Override
    public boolean confirmsLeader(long groupId, long term) {
      HostedReplica replica = replicas.get(groupId);
      return replica != null && replica.getRaft().confirmsLeader(term);
    }

    @Override
    public void onLeadershipConfirmed(int senderId, long groupId, long term, long round) {
      HostedReplica replica = replicas.get(groupId);
      if (replica != null) {
        replica.getRaft().onLeadershipConfirmed(senderId, term, round);
        scheduleReads(replica);
      }
    }

    @Override
    public void onPeerReset(int peerId) {
      for (HostedReplica replica : replicas.values()) {
        if (replica.getRaft().isLeader()) {
          replica.getRaft().onPeerReset(peerId);
          replica.renewAnnouncement();
          replica.wake();
        }
      }
    }

    @Override
    public long getSyncNanos() {
      return disk.getReportedSyncNanos();
    }

    @Override
    public int estimateLeaderCount() {
      return RaftReplicaHost.this.estimateLeaderCount();
    }

    @Override
    public void onSyncTimeReported(int senderId, long syncNanos) {
      disk.onPeerReport(senderId, syncNanos);
    }

    @Override
    public void onPeerWritable() {
      for (HostedReplica replica : replicas.values()) {
        if (replica.getRaft().isLeader()) {
          scheduleSending(replica);
        }
      }
    }
  }
}
