package io.lodestar.server.replication;

import com.google.common.primitives.Longs;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.ReplicaQueue.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The work of a shard's replicas, as one sequence of steps that runs once per loop iteration:
 * process events, apply and respond, admit, evaluate, send, sync, and apply the followers' entries.
 * Events only queue a replica for a step, so an idle group costs nothing. A long step continues in
 * the next cycle, so that sockets and lookups wait for a slice of it instead of its backlog. One
 * timer covers all waits. See journal/shard-cycle.md.
 */
final class ShardCycle implements AdmissionSteps {
  /** What the cycle needs from its shard. */
  interface Shard {
    /** Sends the frames into which replicas have put messages. */
    void sendFrames();

    /** Runs {@code onDurable} in a later task, once all appends so far are durable. */
    void startSync(Runnable onDurable);

    long getRoundTripNanos();

    /** Returns a counter of the disk reads that writes have requested. */
    long getWriteReadCount();
  }

  /** Polling the sockets between two slices costs about 2% of this. */
  private static final long MIN_SLICE_NANOS = 80_000;

  /** Up to this, a slice is as long as the rest of its iteration, so sockets cannot starve it. */
  private static final long MAX_SLICE_NANOS = 300_000;

  /** A round that is due waits this long for writes that have arrived, and are being admitted. */
  private static final long MAX_ADMISSION_WAIT_NANOS = 500_000;

  private final class AdmissionStep implements Runnable {
    final BooleanSupplier step;
    boolean isQueued;

    AdmissionStep(BooleanSupplier step) {
      this.step = step;
    }

    @Override
    public void run() {
      if (!isQueued) {
        isQueued = true;
        admissionSteps.add(this);
        requestCycle();
      }
    }
  }

  private final EventLoop loop;
  private final Shard shard;
  private final long maxFollowerWaitNanos;
  private final BatchingPolicy policy;
  private final RoundRunner round;
  private final FollowerBacklog followers = new FollowerBacklog();
  private final ReplicaQueue processQueue = new ReplicaQueue(Kind.PROCESS);
  private final ReplicaQueue readQueue = new ReplicaQueue(Kind.READ);
  private final ReplicaQueue applyQueue = new ReplicaQueue(Kind.LEADER_APPLY);
  private final ReplicaQueue sendQueue = new ReplicaQueue(Kind.SEND);
  private final ReplicaQueue nextSyncQueue = new ReplicaQueue(Kind.NEXT_SYNC);
  private final ReplicaQueue currentSyncQueue = new ReplicaQueue(Kind.CURRENT_SYNC);
  private final ArrayDeque<AdmissionStep> admissionSteps = new ArrayDeque<>();
  private final List<Runnable> responseTasks = new ArrayList<>();
  private final Runnable cycleTask = this::runCycle;

  /** The leaders that the current pass over {@link #applyQueue} has yet to visit. */
  private int unappliedLeaderCount;

  private EventLoop.@Nullable Timer timer;
  private long timerDueNanos;
  private long requestNanos;
  private long countedReadCount;

  /** Set from a request until the end of its cycle, which itself finds any work that is left. */
  private boolean isRequested;

  private volatile boolean isRoundScheduled;
  private boolean hasUnsentFrames;
  private boolean isSyncing;
  private boolean isClosed;

  ShardCycle(EventLoop loop, ReplicationOptions options, Shard shard) {
    this.loop = loop;
    this.shard = shard;
    maxFollowerWaitNanos = options.sealIntervalNanos();
    policy = new BatchingPolicy(options, loop.getNanoTime());
    round = new RoundRunner(loop, this::scheduleRound, this::scheduleSending);
  }

  @Override
  public Runnable addStep(BooleanSupplier step) {
    return new AdmissionStep(step);
  }

  void scheduleProcessing(HostedReplica replica) {
    processQueue.add(replica);
    requestCycle();
  }

  void scheduleReads(HostedReplica replica) {
    readQueue.add(replica);
    requestCycle();
  }

  void scheduleApplying(HostedReplica replica) {
    if (replica.getRaft().isLeader()) {
      applyQueue.add(replica);
    } else {
      followers.addReleased(replica, loop.getNanoTime());
    }
    requestCycle();
  }

  void delayApplying(HostedReplica follower) {
    followers.addDelayed(follower, loop.getNanoTime());
    requestCycle();
  }

  /**
   * Runs {@code task} after this call, once the leaders that are applying entries have each had
   * their turn.
   */
  void runAfterApplying(Runnable task) {
    responseTasks.add(task);
    requestCycle();
  }

  /** Makes {@code leader} take part in the next round. */
  void scheduleRound(HostedReplica leader) {
    round.add(leader);
    policy.recordRequest(loop.getNanoTime());
    if (!isRoundScheduled) {
      requestCycle();
    }
  }

  /**
   * Returns whether a round waits for the timer, which will then run the loop's tasks. Thread-safe.
   */
  boolean isRoundScheduled() {
    return isRoundScheduled;
  }

  /** Sends and syncs what {@code replica} has, unless the round holds its entry back. */
  void scheduleSending(HostedReplica replica) {
    if (!round.tryHold(replica)) {
      sendQueue.add(replica);
      requestCycle();
    }
  }

  /** Sends the frames that have gained a message. */
  void requestFrames() {
    hasUnsentFrames = true;
    requestCycle();
  }

  boolean isSyncing() {
    return isSyncing;
  }

  void close() {
    isClosed = true;
    cancelTimer();
    isRoundScheduled = false;
  }

  private void requestCycle() {
    if (!isRequested) {
      isRequested = true;
      requestNanos = loop.getNanoTime();
      loop.execute(cycleTask);
    }
  }

  private void runCycle() {
    long sliceNanos =
        Math.clamp(loop.getNanoTime() - requestNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
    processQueue.drain(HostedReplica::process);
    readQueue.drain(HostedReplica::processReads);
    boolean isBusy = !applyQueue.isEmpty() || !admissionSteps.isEmpty();
    applyAndRespond(sliceNanos);
    if (!admissionSteps.isEmpty()) {
      runSlice(this::admitNext, sliceNanos);
    }
    startRoundIfDue();
    if (round.isRunning()) {
      isBusy = true;
      evaluate(sliceNanos);
    }
    if (!isClosed) {
      isBusy |= sendIfDue();
      startSyncIfDue();
    }
    applyFollowers(isBusy, sliceNanos);
    isRequested = false;
    scheduleNextCycle();
  }

  private void runSlice(BooleanSupplier step, long sliceNanos) {
    long endNanos = loop.getNanoTime() + sliceNanos;
    boolean hasMore;
    do {
      hasMore = step.getAsBoolean();
    } while (hasMore && loop.getNanoTime() - endNanos < 0);
  }

  /** Responses follow a whole pass over the leaders, so that a client gets one frame for all. */
  private void applyAndRespond(long sliceNanos) {
    if (unappliedLeaderCount == 0) {
      unappliedLeaderCount = applyQueue.size();
    }
    if (unappliedLeaderCount > 0) {
      runSlice(this::applyNextLeader, sliceNanos);
    }
    if (unappliedLeaderCount == 0 && !responseTasks.isEmpty()) {
      List<Runnable> tasks = List.copyOf(responseTasks);
      responseTasks.clear();
      tasks.forEach(Runnable::run);
    }
  }

  private boolean applyNextLeader() {
    applyQueue.visitFirst(HostedReplica::applyEntries);
    return --unappliedLeaderCount > 0;
  }

  private boolean admitNext() {
    AdmissionStep next = admissionSteps.remove();
    next.isQueued = false;
    if (next.step.getAsBoolean()) {
      next.run();
    }
    return !admissionSteps.isEmpty();
  }

  private void startRoundIfDue() {
    if (round.isRunning() || !round.hasWaitingLeaders()) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    if (policy.getRoundDelayNanos(nowNanos)
        <= (admissionSteps.isEmpty() ? 0 : -MAX_ADMISSION_WAIT_NANOS)) {
      long readCount = shard.getWriteReadCount() - countedReadCount;
      countedReadCount += readCount;
      policy.recordRound(nowNanos, round.start(), readCount, shard.getRoundTripNanos());
    }
  }

  private void evaluate(long sliceNanos) {
    runSlice(round::sealNextBatch, sliceNanos);
    if (!round.isRunning()) {
      // The shard now waits for its peers and its disk.
      followers.releaseShare(loop.getNanoTime());
    }
  }

  private long getSendDelayNanos(long nowNanos) {
    return sendQueue.isEmpty() && !hasUnsentFrames
        ? Long.MAX_VALUE
        : policy.getSendDelayNanos(nowNanos);
  }

  /** Returns whether it has sent. */
  private boolean sendIfDue() {
    long nowNanos = loop.getNanoTime();
    if (getSendDelayNanos(nowNanos) > 0) {
      return false;
    }
    sendQueue.drain(this::sendMessages);
    if (hasUnsentFrames) {
      hasUnsentFrames = false;
      policy.recordSend(nowNanos);
      shard.sendFrames();
    }
    return true;
  }

  private void sendMessages(HostedReplica replica) {
    replica.sendMessages();
    if (!replica.isClosed() && replica.getRaft().needsSync()) {
      nextSyncQueue.add(replica);
    }
  }

  private long getSyncDelayNanos(long nowNanos) {
    return isSyncing || nextSyncQueue.isEmpty()
        ? Long.MAX_VALUE
        : policy.getSyncDelayNanos(nowNanos);
  }

  private void startSyncIfDue() {
    long nowNanos = loop.getNanoTime();
    if (getSyncDelayNanos(nowNanos) <= 0) {
      policy.recordSync(nowNanos);
      nextSyncQueue.drain(
          replica -> {
            replica.getRaft().beginSync();
            currentSyncQueue.add(replica);
          });
      isSyncing = true;
      shard.startSync(this::completeSync);
    }
  }

  private void completeSync() {
    isSyncing = false;
    currentSyncQueue.drain(
        replica -> {
          replica.getRaft().completeSync();
          replica.wake();
        });
    requestCycle();
  }

  /**
   * Followers get the cycles in which no request has work, and every cycle once they are overdue.
   */
  private void applyFollowers(boolean isBusy, long sliceNanos) {
    long nowNanos = loop.getNanoTime();
    if (followers.getReleaseDelayNanos(nowNanos) <= 0) {
      followers.releaseShare(nowNanos);
    }
    if (followers.hasReleased()
        && (!isBusy || followers.getWaitNanos(nowNanos) >= maxFollowerWaitNanos)) {
      runSlice(followers::applyNext, sliceNanos);
    }
  }

  private void scheduleNextCycle() {
    if (isClosed) {
      // Queued writes still get their refusals.
      if (!admissionSteps.isEmpty() || !responseTasks.isEmpty() || !applyQueue.isEmpty()) {
        requestCycle();
      }
      return;
    }
    long nowNanos = loop.getNanoTime();
    long roundDelayNanos =
        round.hasWaitingLeaders() ? policy.getRoundDelayNanos(nowNanos) : Long.MAX_VALUE;
    long delayNanos =
        Longs.min(
            roundDelayNanos,
            getSendDelayNanos(nowNanos),
            getSyncDelayNanos(nowNanos),
            followers.getReleaseDelayNanos(nowNanos));
    isRoundScheduled = round.hasWaitingLeaders() && roundDelayNanos > 0;
    if (delayNanos <= 0 || hasImmediateWork()) {
      requestCycle();
    } else if (delayNanos != Long.MAX_VALUE
        && (timer == null || nowNanos + delayNanos != timerDueNanos)) {
      cancelTimer();
      timerDueNanos = nowNanos + delayNanos;
      timer = loop.schedule(delayNanos, this::handleTimer);
    }
  }

  private boolean hasImmediateWork() {
    return !processQueue.isEmpty()
        || !readQueue.isEmpty()
        || !applyQueue.isEmpty()
        || !responseTasks.isEmpty()
        || !admissionSteps.isEmpty()
        || round.isRunning()
        || followers.hasReleased();
  }

  /** The cycle is queued behind the writes that were delivered without a wake-up. */
  private void handleTimer() {
    timer = null;
    requestCycle();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
