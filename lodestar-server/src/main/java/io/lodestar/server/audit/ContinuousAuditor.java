package io.lodestar.server.audit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.audit.AuditRpcs.RecheckRequest;
import io.lodestar.server.audit.AuditRpcs.RecheckResponse;
import io.lodestar.server.audit.ReplicaAudit.Agreement;
import io.lodestar.server.audit.ReplicaAudit.IndexChecksum;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.rebuild.Throttle;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.disk.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the indexes of one shard with history, in the background and within {@code audit.rate}.
 * An audit has two steps: the checksum of the index and, once its offset is tiered, the comparison.
 * The shard runs one step at a time, and a restart repeats only that one. Used on the shard's loop.
 */
public final class ContinuousAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(ContinuousAuditor.class);

  // A shorter audit.interval caps both.
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Before the first audit of a process or a replica, and before the first retry. */
  private static final long START_DELAY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** The stored audit of one replica, and what a restart resets. */
  private static final class Entry {
    ReplicaAudit audit;
    long notBeforeNanos;
    long retryDelayNanos;
    int failureCount;
    boolean awaitsPeers;

    /** The peers that differ from history, and wait for this replica's next result. */
    final List<Recheck> rechecks = new ArrayList<>();

    Entry(ReplicaAudit audit, long notBeforeNanos) {
      this.audit = audit;
      this.notBeforeNanos = notBeforeNanos;
    }

    boolean isRetry() {
      return audit.isDifferent() || failureCount > 0 || !rechecks.isEmpty();
    }
  }

  private record Recheck(RecheckRequest request, CompletableFuture<RecheckResponse> result) {}

  private final NodeContext node;
  private final Shard shard;
  private final ColdHistory history;
  private final AuditFile file;
  private final Throttle throttle;
  private final long intervalNanos;
  private final long startDelayNanos;
  private final long pollIntervalNanos;
  private final Map<Long, Entry> entries = new TreeMap<>();
  private boolean wasLastAuditRetry;
  private boolean hasUnsavedChanges;
  private long savedAtNanos;
  private long hashedBytes;

  /** The executor of {@code history} also computes the checksums and writes to {@code disk}. */
  public ContinuousAuditor(NodeContext node, Shard shard, ColdHistory history, Disk disk) {
    this.node = node;
    this.shard = shard;
    this.history = history;
    file =
        new AuditFile(
            disk,
            node.config()
                .get(Settings.DATA_DIRECTORY)
                .resolve("shard-" + shard.getShardIndex() + "/audit"));
    throttle = new Throttle(node.config().get(Settings.AUDIT_RATE) / node.self().shardCount());
    intervalNanos = TimeUnit.NANOSECONDS.convert(node.config().get(Settings.AUDIT_INTERVAL));
    startDelayNanos = Math.min(START_DELAY_NANOS, intervalNanos);
    pollIntervalNanos = Math.min(POLL_INTERVAL_NANOS, intervalNanos);
    savedAtNanos = getNanoTime();
  }

  /** Lets the other replicas read this shard's agreements. */
  public void registerRpcs() {
    shard.getRpcServer().registerImmediate(AuditRpcs.GET_AGREEMENT, (r, _) -> getAgreement(r));
    shard.getRpcServer().register(AuditRpcs.RECHECK_INDEX, (request, _) -> recheckIndex(request));
  }

  /** Reads the stored progress, and then audits until the shard closes. */
  public void start() {
    if (!node.config().get(Settings.AUDIT_ENABLED)) {
      return;
    }
    history
        .callBlocking(file::readAudits)
        .exceptionally(
            failure -> {
              LOG.warn("The audit starts from the beginning: {}", describeFailure(failure));
              return Map.of();
            })
        .thenAccept(audits -> audits.forEach(this::addEntry))
        .thenCompose(_ -> Futures.sleep(shard.getLoop(), pollIntervalNanos))
        .thenCompose(
            _ -> Futures.repeatWhile(shard.getLoop(), () -> !shard.isClosed(), this::runIteration));
  }

  /** An unexpected failure must not end the audits for the life of the process. */
  private CompletableFuture<Empty> runIteration() {
    return completedFuture(Empty.INSTANCE)
        .thenCompose(_ -> runNextStep())
        .thenCompose(_ -> saveAudits())
        .thenCompose(_ -> waitForThrottle())
        .exceptionallyCompose(
            failure -> {
              LOG.error("A step of the continuous audit failed", failure);
              return Futures.sleep(shard.getLoop(), startDelayNanos).thenApply(_ -> Empty.INSTANCE);
            });
  }

  /** May be called on any thread. */
  public CompletableFuture<AuditStatus> fetchStatus() {
    return CompletableFuture.supplyAsync(this::getStatus, shard.getLoop());
  }

  public AuditStatus getStatus() {
    return new AuditStatus(listBuckets().stream().map(this::describeReplica).toList(), hashedBytes);
  }

  private AuditStatus.Replica describeReplica(Bucket bucket) {
    if (!hasEntry(bucket)) {
      return new AuditStatus.Replica(bucket.getTable().name(), bucket.getBucket(), 0, 0, false, 0);
    }
    Entry entry = getEntry(bucket);
    long referenceMicros = entry.audit.getReferenceMicros();
    return new AuditStatus.Replica(
        bucket.getTable().name(),
        bucket.getBucket(),
        entry.audit.agreement() == null ? 0 : referenceMicros,
        Math.max(0, getNowMicros() - referenceMicros),
        entry.audit.isDifferent(),
        entry.failureCount);
  }

  private AuditRpcs.AgreementResponse getAgreement(AuditRpcs.AgreementRequest request) {
    Entry entry = entries.get(request.groupId());
    return new AuditRpcs.AgreementResponse(
        entry != null
                && request.formatVersion() == AuditFile.FORMAT_VERSION
                && request.tableUuid().equals(entry.audit.tableUuid())
            ? entry.audit.agreement()
            : null);
  }

  private CompletableFuture<RecheckResponse> recheckIndex(RecheckRequest request) {
    Entry entry = entries.get(request.groupId());
    if (entry == null || entry.audit.isDifferent()) {
      return completedFuture(new RecheckResponse(false));
    }
    var recheck = new Recheck(request, new CompletableFuture<>());
    entry.rechecks.add(recheck);
    entry.notBeforeNanos = getNanoTime();
    return recheck.result();
  }

  /**
   * A step that waited for its predecessor's last batch would hold an outdated snapshot, whose
   * offset is below the peers' agreements, and so would read the base again.
   */
  private CompletableFuture<Empty> waitForThrottle() {
    return throttle.acquireBytes(shard.getLoop(), 0);
  }

  private CompletableFuture<?> runNextStep() {
    updateEntries();
    List<Bucket> buckets =
        listBuckets().stream()
            .filter(AuditService::isCaughtUp)
            .filter(bucket -> getNanoTime() - getEntry(bucket).notBeforeNanos >= 0)
            .toList();
    Optional<Bucket> comparable = buckets.stream().filter(this::isComparable).findFirst();
    if (comparable.isPresent()) {
      return runStep(comparable.get(), () -> compareWithHistory(comparable.get()));
    }
    Optional<Bucket> due = buckets.stream().filter(this::isDue).min(createAuditOrder());
    if (due.isPresent()) {
      wasLastAuditRetry = getEntry(due.get()).isRetry();
      return runStep(due.get(), () -> computeIndexChecksum(due.get()));
    }
    return Futures.sleep(shard.getLoop(), pollIntervalNanos);
  }

  /**
   * The oldest agreement goes first. Retries alternate with other audits, so that neither starves.
   * Each node breaks ties in another order, so that a replica finds a peer's agreement.
   */
  private Comparator<Bucket> createAuditOrder() {
    long nowMicros = getNowMicros();
    long nodeSeed = (2L * node.self().id() + 1) * 0x9e3779b97f4a7c15L;
    return Comparator.<Bucket, Boolean>comparing(
            bucket -> getEntry(bucket).isRetry() == wasLastAuditRetry)
        .thenComparingLong(bucket -> -getEntry(bucket).audit.getAgeMicros(nowMicros))
        .thenComparingLong(bucket -> bucket.getGroupId() * nodeSeed);
  }

  private boolean isDue(Bucket bucket) {
    ReplicaAudit audit = getEntry(bucket).audit;
    long ageMicros = audit.getAgeMicros(getNowMicros());
    return audit.pending() == null
        && !bucket.isOutOfSpace()
        && (audit.agreement() == null
            || getEntry(bucket).isRetry()
            || TimeUnit.MICROSECONDS.toNanos(ageMicros) >= intervalNanos);
  }

  /** The replica's schema decodes only the changes below its end offset. */
  private boolean isComparable(Bucket bucket) {
    IndexChecksum pending = getEntry(bucket).audit.pending();
    return pending != null
        && pending.endOffset()
            <= Math.min(bucket.getChangelog().getTieredOffset(), bucket.getEndOffset());
  }

  private CompletableFuture<?> runStep(
      Bucket bucket, Supplier<CompletableFuture<ReplicaAudit>> step) {
    Entry entry = getEntry(bucket);
    return completedFuture(Empty.INSTANCE)
        .thenCompose(_ -> step.get())
        .exceptionally(
            failure -> {
              if (!bucket.isClosed() && !bucket.isDropped()) {
                LOG.warn("Cannot audit bucket {}: {}", bucket, describeFailure(failure));
                entry.failureCount++;
                delayRetry(entry);
              }
              return entry.audit.withPending(null);
            })
        .thenAccept(audit -> setAudit(entry, audit));
  }

  private CompletableFuture<ReplicaAudit> computeIndexChecksum(Bucket bucket) {
    ReplicaAudit audit = getEntry(bucket).audit;
    int epoch = bucket.getEpoch().number();
    long endOffset = bucket.getEndOffset();
    long timeMicros = getNowMicros();
    int dropVersion = Digester.getDropVersion(bucket.getTable());
    return createDigester(bucket)
        .digestIndex(requireNonNull(bucket.getReadyIndex()))
        .thenApply(
            digest ->
                audit.withPending(
                    new IndexChecksum(
                        epoch, endOffset, timeMicros, Checksum.of(digest), dropVersion)));
  }

  private CompletableFuture<ReplicaAudit> compareWithHistory(Bucket bucket) {
    Entry entry = getEntry(bucket);
    IndexChecksum index = requireNonNull(entry.audit.pending());
    List<Recheck> rechecks =
        entry.rechecks.stream()
            .filter(
                recheck ->
                    index.endOffset() >= recheck.request().minEndOffset()
                        || index.epoch() > recheck.request().epoch())
            .toList();
    // A peer's agreement can predate the file that caused a difference.
    boolean readsBase = entry.audit.isDifferent() || !rechecks.isEmpty();
    return new HistoryComparison(
            node, history, createDigester(bucket), bucket.getChangelog(), index)
        .run(entry.audit, readsBase)
        .thenApply(
            agreement -> {
              for (Recheck recheck : rechecks) {
                boolean isSameEpoch = index.epoch() == recheck.request().epoch();
                recheck
                    .result()
                    .complete(new RecheckResponse(agreement.isPresent() && isSameEpoch));
              }
              entry.rechecks.removeAll(rechecks);
              return recordOutcome(bucket, entry, index, agreement);
            });
  }

  /** If a peer differs too, history may be wrong, and a rebuild would copy the error. */
  private void rebuildIfPeersAgree(Bucket bucket, Entry entry, IndexChecksum index) {
    ClusterMetadata metadata = node.metadata().get();
    BucketPlacement placement = metadata.findPlacement(bucket.getGroupId());
    if (placement == null || entry.awaitsPeers) {
      return;
    }
    var request = new RecheckRequest(bucket.getGroupId(), index.epoch(), index.endOffset());
    entry.awaitsPeers = true;
    Futures.collectAll(
            placement.replicas().stream()
                .filter(nodeId -> nodeId != node.self().id())
                .map(metadata::getNode)
                .map(
                    peer ->
                        AuditRpcs.callWhileAlive(
                            node.rpcClient(),
                            shard.getLoop(),
                            peer.address(),
                            GroupIds.getShard(request.groupId(), peer.shardCount()),
                            AuditRpcs.RECHECK_INDEX,
                            request))
                .toList())
        .whenCompleteAsync(
            (answers, failure) -> {
              entry.awaitsPeers = false;
              if (failure != null
                  || answers.isEmpty()
                  || !answers.stream().allMatch(RecheckResponse::agreesWithHistory)) {
                LOG.error("Bucket {} keeps its index: not all peers agree with history", bucket);
              } else if (!bucket.isClosed() && !bucket.isDropped() && entry.audit.isDifferent()) {
                LOG.error(
                    "Rebuilding the index of bucket {}: its peers agree with history", bucket);
                bucket.discardIndex();
              }
            },
            shard.getLoop());
  }

  private ReplicaAudit recordOutcome(
      Bucket bucket, Entry entry, IndexChecksum index, Optional<Agreement> agreement) {
    entry.failureCount = 0;
    if (agreement.isPresent()) {
      entry.retryDelayNanos = 0;
      return entry.audit.withAgreement(agreement.get());
    }
    if (index.dropVersion() != Digester.getDropVersion(bucket.getTable())) {
      return entry.audit.withPending(null);
    }
    if (bucket.isAwaitingEpoch() || index.epoch() < bucket.getEpoch().number()) {
      // A follower can apply a survivor's tail before it learns that replicas were declared lost.
      return entry.audit.withPending(null);
    }
    LOG.error(
        "The index of bucket {} differs from history at offset {};"
            + " 'lodestar audit {} --bucket {} --from-newest-base' names the keys",
        bucket,
        index.endOffset(),
        bucket.getTable().name(),
        bucket.getBucket());
    delayRetry(entry);
    rebuildIfPeersAgree(bucket, entry, index);
    return entry.audit.withDifference();
  }

  private void delayRetry(Entry entry) {
    entry.retryDelayNanos = Math.clamp(2 * entry.retryDelayNanos, startDelayNanos, intervalNanos);
    entry.notBeforeNanos = getNanoTime() + entry.retryDelayNanos;
  }

  private Digester createDigester(Bucket bucket) {
    return new Digester(
        history,
        bucket.getChangelog(),
        KeySample.ALL,
        byteCount -> {
          // A snapshot keeps obsolete index files on the disk.
          if (bucket.isClosed() || bucket.isDropped() || bucket.isOutOfSpace()) {
            throw new RpcException(
                RpcError.UNAVAILABLE, "the replica is closed, or its disk is full");
          }
          hashedBytes += byteCount;
          return throttle.acquireBytes(shard.getLoop(), byteCount);
        });
  }

  private void updateEntries() {
    entries.forEach(
        (groupId, entry) -> {
          if (!isHosted(groupId)) {
            entry.rechecks.forEach(
                recheck -> recheck.result().complete(new RecheckResponse(false)));
          }
        });
    hasUnsavedChanges |= entries.keySet().removeIf(groupId -> !isHosted(groupId));
    long nowMicros = getNowMicros();
    for (Bucket bucket : listBuckets()) {
      if (!hasEntry(bucket)) {
        addEntry(
            bucket.getGroupId(),
            new ReplicaAudit(bucket.getTable().uuid(), nowMicros, null, null, false));
        hasUnsavedChanges = true;
      }
      Entry entry = getEntry(bucket);
      IndexChecksum pending = entry.audit.pending();
      if (pending != null && pending.epoch() < bucket.getEpoch().number()) {
        setAudit(entry, entry.audit.withPending(null));
      }
    }
  }

  /** The shard has no buckets until all shards of the node have opened their storage. */
  private boolean isHosted(long groupId) {
    BucketPlacement placement = node.metadata().get().findPlacement(groupId);
    return shard.findBucket(groupId) != null
        || (placement != null && placement.replicas().contains(node.self().id()));
  }

  private void addEntry(long groupId, ReplicaAudit audit) {
    entries.put(groupId, new Entry(audit, getNanoTime() + startDelayNanos));
  }

  private void setAudit(Entry entry, ReplicaAudit audit) {
    entry.audit = audit;
    hasUnsavedChanges = true;
  }

  /** Writes at most once per poll interval, so that small replicas do not each cost an fsync. */
  private CompletableFuture<Empty> saveAudits() {
    if (!hasUnsavedChanges
        || shard.isClosed()
        || getNanoTime() - savedAtNanos < pollIntervalNanos) {
      return completedFuture(Empty.INSTANCE);
    }
    hasUnsavedChanges = false;
    savedAtNanos = getNanoTime();
    Map<Long, ReplicaAudit> audits = new TreeMap<>();
    entries.forEach((groupId, entry) -> audits.put(groupId, entry.audit));
    return history
        .callBlocking(
            () -> {
              file.writeAudits(audits);
              return Empty.INSTANCE;
            })
        .exceptionally(
            failure -> {
              LOG.warn("Cannot store the audit's progress: {}", describeFailure(failure));
              hasUnsavedChanges = true;
              return Empty.INSTANCE;
            });
  }

  private List<Bucket> listBuckets() {
    return shard.getBuckets().stream().filter(bucket -> !bucket.isDropped()).toList();
  }

  private boolean hasEntry(Bucket bucket) {
    Entry entry = entries.get(bucket.getGroupId());
    return entry != null && entry.audit.tableUuid().equals(bucket.getTable().uuid());
  }

  private Entry getEntry(Bucket bucket) {
    return requireNonNull(entries.get(bucket.getGroupId()));
  }

  private long getNanoTime() {
    return shard.getLoop().getNanoTime();
  }

  private long getNowMicros() {
    return node.clock().readTime().micros();
  }

  private static String describeFailure(Throwable failure) {
    return String.valueOf(RpcException.from(failure).getMessage());
  }
}
