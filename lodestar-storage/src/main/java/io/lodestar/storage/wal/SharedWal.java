package io.lodestar.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.runtime.CpuDemandMeter;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.IoClass;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Wal} on a {@link Disk}. {@code docs/reference/formats/wal.md} specifies its files. */
public final class SharedWal implements Wal {
  private static final Logger LOG = LoggerFactory.getLogger(SharedWal.class);
  private static final int READ_THREAD_COUNT = 2;

  /** Tiering and streams read the WAL only when they are behind. */
  private static final double READ_BACKLOG = 1;

  private final WalConfig config;
  private final Witness witness;
  private final Environment environment;
  private final EventLoop loop;
  private final Executor fileExecutor;
  private final SegmentFiles files;
  private final SegmentLog log;
  private final SpaceReserve reserve;
  private final EntryCache cache;
  private final EntryReader reader;
  private final GroupCommitter committer;
  private final SegmentCollector collector;
  private final Long2ObjectAVLTreeMap<SharedGroupLog> groups = new Long2ObjectAVLTreeMap<>();
  private final boolean hasLostData;
  private final Set<Long> outdatedGroupIds;
  private volatile boolean closed;

  private SharedWal(
      WalConfig config,
      DiskScheduler scheduler,
      SegmentFiles files,
      WalRecovery.Result recovery,
      Witness witness,
      Environment environment,
      EventLoop loop) {
    this.config = config;
    this.witness = witness;
    this.environment = environment;
    this.loop = loop;
    log = recovery.log();
    if (config.isCompressed()) {
      log.enableCompression(
          new EntryCodecTrainer(
              environment.newBackgroundExecutor("wal-trainer", 1), config.segmentSize()));
    }
    reserve = files.getReserve();
    hasLostData = recovery.hasLostData();
    outdatedGroupIds = recovery.outdatedGroupIds();
    cache = new EntryCache(config.cacheMemory());
    this.files = files;
    fileExecutor = files.getExecutor();
    Executor readExecutor =
        scheduler.newForegroundQueue(
            IoClass.WAL_READ,
            environment.newBackgroundExecutor("wal-read", READ_THREAD_COUNT, () -> READ_BACKLOG));
    Executor syncExecutor =
        scheduler.newForegroundQueue(
            IoClass.WAL_SYNC, environment.newBlockingExecutor("wal-sync", 1));
    Executor catchUpExecutor =
        scheduler.newForegroundQueue(
            IoClass.WAL_READ, environment.newBlockingExecutor("wal-catch-up", READ_THREAD_COUNT));
    reader = new EntryReader(log, files, loop, readExecutor, catchUpExecutor, this::halt);
    committer =
        new GroupCommitter(
            log,
            files,
            witness,
            loop,
            syncExecutor,
            new CpuDemandMeter(environment)::takeNanos,
            this::halt,
            this::trimCache);
    collector =
        new SegmentCollector(
            config, log, files, groups.values(), committer, loop, fileExecutor, this::halt);
    recovery.groups().forEach(this::addGroup);
    if (recovery.isCurrent()) {
      committer.enableWitness();
    }
  }

  /**
   * Opens or creates the WAL in {@code config.directory()}. Blocks while it replays the segments,
   * and may be called on any thread.
   *
   * @param startId a random number, new for each call
   */
  public static Wal open(
      WalConfig config,
      DiskScheduler scheduler,
      Witness witness,
      Environment environment,
      EventLoop loop,
      long startId)
      throws IOException {
    var files = new SegmentFiles(scheduler, config);
    // The id 0 stands for "none" in segment headers.
    var recovery = new WalRecovery(config, files).recover(witness, startId == 0 ? -1 : startId);
    var wal = new SharedWal(config, scheduler, files, recovery, witness, environment, loop);
    wal.collector.start();
    return wal;
  }

  /** Deletes all logs of a WAL that is not open. Blocks. */
  public static void deleteSegments(WalConfig config, DiskScheduler scheduler) throws IOException {
    new SegmentFiles(scheduler, config).deleteSegments();
  }

  @Override
  public @Nullable GroupLog getGroup(long groupId) {
    return groups.get(groupId);
  }

  @Override
  public List<GroupLog> listGroups() {
    return List.copyOf(groups.values());
  }

  @Override
  public GroupLog createGroup(long groupId) {
    checkArgument(!groups.containsKey(groupId), "group %s already exists", groupId);
    // An arbitrary first sequence keeps replay from joining two incarnations of a group.
    var state = new GroupState(groupId, (int) HashCommon.mix(log.getEndPosition()));
    state.hardStatePosition =
        log.appendRecord(
            RecordFormat.CREATE_GROUP, groupId, state.nextSequence++, GroupState.EMPTY);
    state.logStartPosition = state.hardStatePosition;
    return addGroup(state);
  }

  @Override
  public void dropGroup(long groupId) {
    SharedGroupLog group = groups.remove(groupId);
    if (group != null) {
      group.drop();
    }
  }

  @Override
  public void sync(Runnable callback) {
    committer.sync(callback);
  }

  @Override
  public boolean isCurrent() {
    return committer.isWitnessEnabled();
  }

  @Override
  public boolean hasLostData() {
    return hasLostData;
  }

  @Override
  public Set<Long> getOutdatedGroupIds() {
    return outdatedGroupIds;
  }

  @Override
  public void markCurrent() {
    committer.enableWitness();
  }

  @Override
  public long getSizeBytes() {
    return log.getSizeBytes();
  }

  @Override
  public long getUnsyncedBytes() {
    return log.getBytesAfter(log.getSyncedPosition());
  }

  @Override
  public SpacePressure getSpacePressure() {
    return collector.getSpacePressure();
  }

  @Override
  public String describeSpaceLimit() {
    return collector.describeSpaceLimit();
  }

  @Override
  public boolean hasReserveFor(int byteCount) {
    return (getSpacePressure() != SpacePressure.RESERVE_ONLY
            && byteCount <= collector.getRemainingBytes())
        || reserve.getSizeBytes() - getUnsyncedBytes() - byteCount >= config.segmentSize() / 2;
  }

  @Override
  public long getStallNanos() {
    return committer.getStallNanos();
  }

  @Override
  public long getLastSyncNanos() {
    return committer.getLastSyncNanos();
  }

  @Override
  public WalErasure startErasure() {
    return collector.startErasure();
  }

  @Override
  public void setErasableGroups(LongPredicate groupIds) {
    log.setErasableGroups(groupIds);
  }

  @Override
  public void discardSymbols() {
    log.discardSymbols();
  }

  @Override
  public void close(Runnable callback) {
    collector.stop(() -> committer.sync(() -> closeFiles(callback)));
  }

  private SharedGroupLog addGroup(GroupState state) {
    var group = new SharedGroupLog(state, log, cache, reader, witness);
    groups.put(state.groupId, group);
    return group;
  }

  private void trimCache() {
    cache.evictPayloads(log.getSyncedPosition());
  }

  private void closeFiles(Runnable callback) {
    closed = true;
    List<WalSegment> segments = List.copyOf(log.getSegments());
    fileExecutor.execute(
        () -> {
          try {
            files.close();
            witness.close();
            WalSegment.closeFiles(segments);
          } catch (IOException e) {
            LOG.warn("Cannot close the WAL in {}", config.directory(), e);
          }
          loop.execute(callback);
        });
  }

  /** Without the witness, the next start trusts nothing that this disk holds. */
  private void halt(String reason, Throwable cause) {
    if (closed) {
      return;
    }
    try {
      witness.revoke();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    environment.halt(reason + " in " + config.directory(), cause);
  }
}
