package io.lodestar.server.shard;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.quota.QuotaGate;
import io.lodestar.server.quota.RateLimiter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a shard's memory for one kind of request among its connections, as credit. A byte is
 * free, <em>granted</em> to a connection, or <em>used</em> by a request that is not answered yet.
 *
 * <p>A connection gets credit on demand, in fair order, and also in advance while none waits. A
 * bucket that uses a quarter of the capacity is <em>full</em>: every later grant says so, and
 * clients send it nothing. Grants are limited to another quarter plus the largest request, so one
 * stalled bucket never holds the whole capacity. See journal/admission.md.
 */
public final class CreditPool {

  private static final int MAX_BASE_ADVANCE_BYTES = 64 << 10;
  private static final int MAX_ADVANCE_BYTES = 2 << 20;

  /** When credit is scarce, a connection loses what it has not used for one to two intervals. */
  private static final long RECLAIM_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The credit of one connection. */
  public final class Account extends FairQueue.Flow {
    private final Runnable onAnnouncementDue;
    private final QuotaGate quota;

    // Totals since the connection opened. Invariant: receivedBytes <= limitBytes.
    private long receivedBytes;
    private long limitBytes;

    /** Above {@link #limitBytes} after a reclaim, which requests in transit may have crossed. */
    private long maxLimitBytes;

    /** The advance beyond the base, which grows with each demand. */
    private int extraAdvanceBytes;

    private @Nullable CreditRequest demand;
    private boolean needsAdvance;
    private boolean announcementDue;
    private long lastActiveInterval;
    private long lastGrantInterval;
    private boolean closed;

    private Account(Runnable onAnnouncementDue, Supplier<@Nullable RateLimiter> limiters) {
      quota = new QuotaGate(loop, limiters, () -> maxLimitBytes, this::addDemand);
      this.onAnnouncementDue = onAnnouncementDue;
    }

    /**
     * Charges {@code count} writes or lookups that have arrived, until {@link CreditPool#release}.
     *
     * @return false if it must be refused: it exceeds the limit, or its credit was reclaimed and
     *     the pool is overcommitted by a quarter
     */
    public boolean tryCharge(long groupId, int count, int cost) {
      long coveredBytes = Math.min(cost, getGrantedBytes());
      grantedBytes -= coveredBytes;
      receivedBytes += cost;
      limitBytes = Math.max(limitBytes, receivedBytes);
      lastActiveInterval = reclaimInterval;
      needsAdvance = true;
      scheduleGrants();
      if (coveredBytes < cost
          && (receivedBytes > maxLimitBytes
              || getUsedBytes() >= capacityBytes + capacityBytes / 4)) {
        return false;
      }
      acquire(groupId, cost);
      quota.chargeRequests(count, cost, receivedBytes);
      return true;
    }

    /** Returns why {@link #tryCharge} has just failed. */
    public String describeLimit() {
      return receivedBytes > maxLimitBytes
          ? "the connection has no credit: it sent %d bytes of requests, and its limit is %d"
              .formatted(receivedBytes, maxLimitBytes)
          : "the connection has no credit: the shard holds %d bytes of requests, and its limit is %d"
              .formatted(getUsedBytes(), capacityBytes);
    }

    public void requestCredit(CreditRequest request) {
      // The totals are equal unless a side has miscounted, which must not block the connection.
      long correctionBytes = request.consumedBytes() - receivedBytes;
      receivedBytes += correctionBytes;
      limitBytes += correctionBytes;
      maxLimitBytes += correctionBytes;
      lastActiveInterval = reclaimInterval;
      if (demand == null && getGrantedBytes() >= request.minBytes()) {
        announce();
      } else {
        quota.submitDemand(request);
      }
    }

    /** Makes the next {@link #writeAnnouncement} offer credit in advance. */
    public void offerAdvance() {
      needsAdvance = true;
      lastActiveInterval = reclaimInterval;
    }

    /** Adds the limit to a response frame, if the client has to learn it. */
    public void writeAnnouncement(ByteWriter frame) {
      if (needsAdvance && demands.isEmpty() && !closed) {
        needsAdvance = false;
        grantAdvance();
      }
      if (announcementDue) {
        announcementDue = false;
        Responses.writeCredit(frame, kind, limitBytes, fullBuckets.toLongArray());
        if (!fullBuckets.isEmpty() && !closed) {
          throttledAccounts.add(this);
        }
      }
    }

    public void close() {
      closed = true;
      quota.close();
      setGrantedBytes(0);
      accounts.remove(this);
      throttledAccounts.remove(this);
      scheduleGrants();
    }

    private void addDemand(CreditRequest request) {
      if (demand == null) {
        demands.add(this, getGrantSize(request));
        scheduleGrants();
      }
      demand = request;
    }

    private long getGrantedBytes() {
      return limitBytes - receivedBytes;
    }

    private void setGrantedBytes(long byteCount) {
      grantedBytes += byteCount - getGrantedBytes();
      limitBytes = receivedBytes + byteCount;
      maxLimitBytes = Math.max(maxLimitBytes, limitBytes);
      lastGrantInterval = reclaimInterval;
    }

    /** An idle connection loses all credit, and so does a slow one if others are waiting. */
    private void reclaimCredit() {
      long retainedBytes = getGrantedBytes();
      if (lastActiveInterval < reclaimInterval) {
        retainedBytes = 0;
        needsAdvance = false;
      } else if (lastGrantInterval < reclaimInterval) {
        retainedBytes = demands.isEmpty() ? getBaseAdvanceBytes() : 0;
      }
      if (retainedBytes < getGrantedBytes()) {
        setGrantedBytes(retainedBytes);
        extraAdvanceBytes = 0;
        announce();
      }
    }

    /** Takes at most half of what is left, which leaves some for any number of connections. */
    private void grantAdvance() {
      long availableBytes =
          Math.min(capacityBytes / 4, capacityBytes - getUsedBytes())
              - grantedBytes
              + getGrantedBytes();
      long advanceBytes = quota.limitAdvance(getBaseAdvanceBytes() + extraAdvanceBytes);
      long targetBytes = Math.min(advanceBytes, availableBytes / 2);
      if (targetBytes < advanceBytes) {
        scheduleReclaim();
      }
      if (getGrantedBytes() < targetBytes - targetBytes / 4) {
        setGrantedBytes(targetBytes);
        announcementDue = true;
      }
    }

    /** Returns false if {@code request} has to wait. */
    private boolean tryGrant(CreditRequest request) {
      if (closed) {
        return true;
      }
      // The announcement makes the client ask for another bucket instead.
      if (!fullBuckets.contains(request.groupId())) {
        long addedBytes = Math.max(0, getGrantSize(request) - getGrantedBytes());
        if (grantedBytes + addedBytes > Math.min(maxGrantedBytes, capacityBytes - getUsedBytes())) {
          return false;
        }
        setGrantedBytes(getGrantedBytes() + addedBytes);
        extraAdvanceBytes =
            Math.min(extraAdvanceBytes + 2 * getGrantSize(request), MAX_ADVANCE_BYTES);
      }
      lastActiveInterval = reclaimInterval;
      announce();
      return true;
    }

    private void announce() {
      announcementDue = true;
      onAnnouncementDue.run();
    }
  }

  private final EventLoop loop;
  private final RequestKind kind;
  private final MemoryAccount memory;
  private final long capacityBytes;
  private final long maxGrantedBytes;
  private final Set<Account> accounts = new LinkedHashSet<>();
  private final FairQueue<Account> demands = new FairQueue<>();
  private final Long2LongOpenHashMap usedBytesByBucket = new Long2LongOpenHashMap(256);
  private final LongSortedSet fullBuckets = new LongAVLTreeSet();

  /** The accounts that have been told of a full bucket. */
  private final Set<Account> throttledAccounts = new LinkedHashSet<>();

  private final Runnable grantTask = this::grantDemands;
  private long grantedBytes;

  private long reclaimInterval;
  private boolean grantsScheduled;
  private boolean reclaimScheduled;

  CreditPool(EventLoop loop, RequestKind kind, MemoryAccount memory) {

    this.loop = loop;
    this.kind = kind;
    this.memory = memory;
    capacityBytes = memory.getLimitBytes();
    maxGrantedBytes =
        capacityBytes / 4
            + (kind == RequestKind.WRITE
                ? CreditRequest.MAX_COST_BYTES
                : CreditRequest.QUANTUM_BYTES);
  }

  /**
   * Returns one of {@code partCount} pools. Low priority gets the least with which a pool works.
   */
  public static CreditPool create(
      EventLoop loop, RequestKind kind, Priority priority, MemoryBudget memory, int partCount) {
    return new CreditPool(
        loop,
        kind,
        memory.openAccount(
            kind == RequestKind.WRITE ? MemoryPool.WRITES : MemoryPool.LOOKUPS,
            priority == Priority.LOW ? Integer.MAX_VALUE : partCount));
  }

  /**
   * {@code onAnnouncementDue} must lead to a call of {@link Account#writeAnnouncement}. {@code
   * limiters} returns the current quota of the caller, if it has one.
   */
  public Account openAccount(Runnable onAnnouncementDue, Supplier<@Nullable RateLimiter> limiters) {
    var account = new Account(onAnnouncementDue, limiters);
    accounts.add(account);
    return account;
  }

  public long getUsedBytes() {
    return memory.getUsedBytes();
  }

  /** Frees the cost of a request that {@link Account#tryCharge} accepted. */
  public void release(long groupId, int cost) {
    memory.release(cost);
    long bucketBytes = usedBytesByBucket.addTo(groupId, -cost) - cost;
    checkState(bucketBytes >= 0, "groupId=%s has released %s bytes twice", groupId, -bucketBytes);
    if (bucketBytes == 0) {
      usedBytesByBucket.remove(groupId);
    }
    if (!fullBuckets.isEmpty() && bucketBytes <= capacityBytes / 8 && fullBuckets.remove(groupId)) {
      List<Account> throttled = List.copyOf(throttledAccounts);
      throttledAccounts.clear();
      throttled.forEach(Account::announce);
    }
    scheduleGrants();
  }

  /** Moves a part of a charge to {@code groupId}, for which it must then be released. */
  public void transfer(long chargedGroupId, long groupId, int cost) {
    release(chargedGroupId, cost);
    acquire(groupId, cost);
  }

  private void acquire(long groupId, int cost) {
    memory.acquire(cost);
    if (usedBytesByBucket.addTo(groupId, cost) + cost >= capacityBytes / 4) {
      fullBuckets.add(groupId);
    }
  }

  private long getBaseAdvanceBytes() {
    return Math.min(MAX_BASE_ADVANCE_BYTES, capacityBytes / 8 / accounts.size());
  }

  private static int getGrantSize(CreditRequest request) {
    return Math.max(request.minBytes(), Math.min(request.maxBytes(), CreditRequest.QUANTUM_BYTES));
  }

  private void scheduleGrants() {
    if (!grantsScheduled && !demands.isEmpty()) {
      grantsScheduled = true;
      loop.execute(grantTask);
    }
  }

  private void grantDemands() {
    grantsScheduled = false;
    for (Account account = demands.peek(); account != null; account = demands.peek()) {
      if (account.demand != null && !account.tryGrant(account.demand)) {
        scheduleReclaim();
        return;
      }
      demands.remove().demand = null;
    }
  }

  private void scheduleReclaim() {
    if (!reclaimScheduled) {
      reclaimScheduled = true;
      loop.schedule(RECLAIM_INTERVAL_NANOS, this::reclaimIdleCredit);
    }
  }

  private void reclaimIdleCredit() {
    reclaimScheduled = false;
    accounts.forEach(Account::reclaimCredit);
    reclaimInterval++;
    scheduleGrants();
  }
}
