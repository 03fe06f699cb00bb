package io.lodestar.server.bucket.transaction;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.lodestar.core.protocol.OperationReader;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.row.RowReader;
import io.lodestar.server.bucket.evaluation.ChangeGate;
import io.lodestar.server.bucket.evaluation.PartEvaluator;
import io.lodestar.server.bucket.evaluation.RowImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the rows that prepares hold, its own unapplied ones included. A row has one
 * exclusive lock, or any number of {@link SharedIncrement}s whose guards hold under all outcomes.
 *
 * <p>A transaction or write that meets a conflict leaves a <em>claim</em>, which younger
 * transactions treat as a prepare. Claims only prevent starvation, so they are not logged.
 */
final class ReservationTable implements ChangeGate {
  static final int NO_CONFLICT = -1;

  private static final long CLAIM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A row whose holders have not changed for this long probably waits for a failover. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The oldest claims suffice for progress, and each costs every prepare on its row. */
  private static final int MAX_CLAIMS_PER_ROW = TransactionMessage.Conflict.UNCLAIMED;

  /** Bounds the work of a check. Equal increments count once. */
  private static final int MAX_DISTINCT_INCREMENTS_PER_ROW = 512;

  /** Bounds the changes of a resolution, whose rows may have grown since the prepare. */
  private static final int MAX_SHARED_ROW_BYTES = 32 << 10;

  /** What a part needs of one row. */
  static final class Intent {
    final RowKey key;

    /** The part, if it has one operation, until another holder makes its increment matter. */
    private byte @Nullable [] undecodedWrite;

    /** Null for an exclusive lock. See {@link #getIncrement}. */
    private @Nullable SharedIncrement increment;

    private @Nullable ReservedRow row;

    private Intent(RowKey key) {
      this.key = key;
    }
  }

  private record Claim(Claimant claimant, @Nullable SharedIncrement increment) {}

  private static final class Claimant {
    final Seniority seniority;
    final List<ReservedRow> rows = new ArrayList<>(1);
    long expiryNanos;

    /** While it has a prepare, that stands for its claims. */
    int prepareCount;

    Claimant(Seniority seniority) {
      this.seniority = seniority;
    }
  }

  private static final class ReservedRow {
    final RowKey key;

    /** The only holder, which {@link #findRow} has not yet moved to the counts below. */
    @Nullable Intent soleHolder;

    private @Nullable Multiset<SharedIncrement> increments;

    /** Oldest first. */
    List<Claim> claims = List.of();

    /** The sessions and idempotency keys whose writes wait for a release. */
    @Nullable LongSet waitingOwnerIds;

    int lockCount;
    long progressNanos;

    ReservedRow(RowKey key) {
      this.key = key;
    }

    boolean isHeld() {
      return soleHolder != null || lockCount > 0 || (increments != null && !increments.isEmpty());
    }

    Multiset<SharedIncrement> getIncrements() {
      if (increments == null) {
        increments = LinkedHashMultiset.create();
      }
      return increments;
    }

    void addHolder(@Nullable SharedIncrement increment) {
      if (increment == null) {
        lockCount++;
      } else {
        getIncrements().add(increment);
      }
    }

    void removeHolder(Intent intent) {
      if (soleHolder != null) {
        soleHolder = null;
      } else if (intent.increment == null) {
        lockCount--;
      } else {
        checkState(getIncrements().remove(intent.increment), "the increment is not reserved");
      }
    }
  }

  private final LeaderScope scope;
  private final Map<RowKey, ReservedRow> rows = new HashMap<>();
  private final Long2ObjectMap<Claimant> claimants = new Long2ObjectLinkedOpenHashMap<>(0);
  private final RowImage image = new RowImage();
  private OperationReader operation;
  private RowReader rowReader;

  /** The row of the change that {@link #admitChange} has just refused. */
  private @Nullable ReservedRow blockingRow;

  ReservationTable(LeaderScope scope) {
    this.scope = scope;
    operation = new OperationReader(scope.getSchema());
    rowReader = new RowReader(scope.getSchema());
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  /** Forgets all rows after a schema change. The caller reserves those of its prepares again. */
  void reset() {
    rows.clear();
    claimants.clear();
    operation = new OperationReader(scope.getSchema());
    rowReader = new RowReader(scope.getSchema());
  }

  /** Returns one intent for each row of a valid part. */
  List<Intent> listIntents(byte[] write) {
    if (operation.wrap(write, 0, write.length) == 1 && operation.next()) {
      var intent = new Intent(copyKey());
      intent.undecodedWrite = write;
      operation.releaseInput();
      return List.of(intent);
    }
    return decodeIntents(write);
  }

  /** Returns whether a part's failure on the current rows holds whatever the pending outcomes. */
  boolean isFailureCertain(byte[] write, PartEvaluator.Verdict failure, List<Intent> intents) {
    operation.wrap(write, 0, write.length);
    for (int index = 0; index <= failure.operationIndex(); index++) {
      checkState(operation.next(), "the part has no operation %s", index);
    }
    RowKey key = copyKey();
    operation.releaseInput();
    ReservedRow row = findRow(key);
    if (row == null || !row.isHeld()) {
      return true;
    }
    SharedIncrement increment =
        intents.stream()
            .filter(intent -> intent.key.equals(key))
            .findAny()
            .map(this::getIncrement)
            .orElse(null);
    return failure.status() == WriteStatus.CONDITION_FAILED
        && increment != null
        && row.lockCount == 0
        && wrapSharedRow(key)
        && new IncrementOutcomes(rowReader, row.getIncrements()).isCertainToFail(increment);
  }

  /**
   * Claims each row on which a part conflicts, and renews its earlier claims.
   *
   * @return {@link #NO_CONFLICT}, or the rank for {@link TransactionMessage.Conflict}
   */
  int claimConflictingRows(List<Intent> intents, Seniority seniority, long nowNanos) {
    renewClaims(seniority, nowNanos);
    int rank = NO_CONFLICT;
    for (Intent intent : intents) {
      ReservedRow row = findRow(intent.key);
      if (row == null || isCompatible(row, getIncrement(intent), seniority)) {
        continue;
      }
      if (row.isHeld() && nowNanos - row.progressNanos > STALL_NANOS) {
        removeClaims(seniority.ownerId());
        return TransactionMessage.Conflict.STALLED;
      }
      rank = Math.max(rank, addClaim(row, getIncrement(intent), seniority, nowNanos));
    }
    return rank;
  }

  void reserveRows(List<Intent> intents, long ownerId, long nowNanos) {
    for (Intent intent : intents) {
      ReservedRow row = rows.computeIfAbsent(intent.key, ReservedRow::new);
      intent.row = row;
      if (row.isHeld()) {
        countSoleHolder(row);
        row.addHolder(getIncrement(intent));
      } else {
        row.progressNanos = nowNanos;
        row.soleHolder = intent;
      }
    }
    Claimant claimant = claimants.get(ownerId);
    if (claimant != null) {
      claimant.prepareCount++;
    }
  }

  /** Undoes {@link #reserveRows}, and resumes the writes that wait for these rows. */
  void releaseRows(List<Intent> intents, long ownerId, long nowNanos) {
    Claimant claimant = claimants.get(ownerId);
    if (claimant != null && claimant.prepareCount > 0) {
      claimant.prepareCount--;
      claimant.expiryNanos = nowNanos + CLAIM_TIMEOUT_NANOS;
    }
    for (Intent intent : intents) {
      ReservedRow row = requireNonNull(intent.row);
      row.removeHolder(intent);
      row.progressNanos = nowNanos;
      if (row.waitingOwnerIds != null) {
        row.waitingOwnerIds.forEach((long id) -> scope.leader().resumeWrites(id));
        row.waitingOwnerIds = null;
      }
      removeIfUnused(row);
    }
  }

  @Override
  public boolean admitChange(byte[] key, int keyOffset, int keyLength) {
    ReservedRow row = rows.isEmpty() ? null : findRow(RowKey.copyOf(key, keyOffset, keyLength));
    if (row == null
        || !row.isHeld()
        || (row.lockCount == 0 && isSafe(row.key, row.getIncrements()))) {
      return true;
    }
    blockingRow = row;
    return false;
  }

  @Override
  public boolean isHeld(byte[] key) {
    ReservedRow row = rows.isEmpty() ? null : rows.get(RowKey.copyOf(key, 0, key.length));
    return row != null && row.isHeld();
  }

  boolean hasRefusedChange() {
    return blockingRow != null;
  }

  /** Makes the write whose change was just refused wait for its row, and claims that. */
  void awaitBlockingRow(Seniority seniority, long nowNanos) {
    ReservedRow row = requireNonNull(blockingRow);
    blockingRow = null;
    if (row.waitingOwnerIds == null) {
      row.waitingOwnerIds = new LongLinkedOpenHashSet(2);
    }
    row.waitingOwnerIds.add(seniority.ownerId());
    renewClaims(seniority, nowNanos);
    int unused = addClaim(row, null, seniority, nowNanos);
  }

  void removeClaims(long ownerId) {
    Claimant claimant = claimants.remove(ownerId);
    if (claimant != null) {
      for (ReservedRow row : claimant.rows) {
        row.claims.removeIf(claim -> claim.claimant().equals(claimant));
        removeIfUnused(row);
      }
    }
  }

  void expireClaims(long nowNanos) {
    for (Claimant claimant : List.copyOf(claimants.values())) {
      if (claimant.prepareCount == 0 && nowNanos - claimant.expiryNanos >= 0) {
        removeClaims(claimant.seniority.ownerId());
      }
    }
  }

  private List<Intent> decodeIntents(byte[] write) {
    Map<RowKey, Intent> intents = new LinkedHashMap<>(2);
    for (operation.wrap(write, 0, write.length); operation.next(); ) {
      RowKey key = copyKey();
      Intent intent = intents.get(key);
      if (intent == null) {
        intent = new Intent(key);
        intent.increment = new SharedIncrement();
        intents.put(key, intent);
      }
      if (intent.increment != null
          && !intent.increment.tryAddOperation(scope.getSchema(), operation)) {
        intent.increment = null;
      }
    }
    operation.releaseInput();
    return List.copyOf(intents.values());
  }

  private @Nullable SharedIncrement getIncrement(Intent intent) {
    if (intent.undecodedWrite != null) {
      intent.increment = decodeIntents(intent.undecodedWrite).getFirst().increment;
      intent.undecodedWrite = null;
    }
    return intent.increment;
  }

  /** Returns the row with all of its holders in its lock count and its increments. */
  private @Nullable ReservedRow findRow(RowKey key) {
    ReservedRow row = rows.get(key);
    if (row != null) {
      countSoleHolder(row);
    }
    return row;
  }

  private void countSoleHolder(ReservedRow row) {
    if (row.soleHolder != null) {
      row.addHolder(getIncrement(row.soleHolder));
      row.soleHolder = null;
    }
  }

  private boolean isCompatible(
      ReservedRow row, @Nullable SharedIncrement increment, Seniority seniority) {
    List<SharedIncrement> additions = new ArrayList<>(1);
    for (Claim claim : row.claims) {
      Claimant claimant = claim.claimant();
      if (claimant.prepareCount == 0
          && claimant.seniority.ownerId() != seniority.ownerId()
          && claimant.seniority.isOlderThan(seniority)) {
        if (claim.increment() == null) {
          return false;
        }
        additions.add(claim.increment());
      }
    }
    if (!row.isHeld() && additions.isEmpty()) {
      return true;
    }
    if (increment == null
        || row.lockCount > 0
        || row.getIncrements().elementSet().size() >= MAX_DISTINCT_INCREMENTS_PER_ROW) {
      return false;
    }
    additions.add(increment);
    row.getIncrements().addAll(additions);
    boolean isSafe = isSafe(row.key, row.getIncrements());
    additions.forEach(row.getIncrements()::remove);
    return isSafe;
  }

  private boolean isSafe(RowKey key, Multiset<SharedIncrement> increments) {
    return wrapSharedRow(key) && new IncrementOutcomes(rowReader, increments).areAllGuardsSafe();
  }

  /** Points {@link #rowReader} at the current row, or returns false if that cannot be shared. */
  private boolean wrapSharedRow(RowKey rowKey) {
    byte[] key = rowKey.bytes();
    boolean isLoaded =
        scope.overlay().find(rowKey.hash(), key, 0, key.length, image)
            || scope.rows().find(key, 0, key.length, image);
    if (!isLoaded || image.version == RowImage.ABSENT || image.valueLength > MAX_SHARED_ROW_BYTES) {
      return false;
    }
    rowReader.wrapKey(key, 0, key.length);
    rowReader.wrapValue(image.array, image.valueOffset);
    return true;
  }

  /** Returns the number of older claims. */
  private int addClaim(
      ReservedRow row, @Nullable SharedIncrement increment, Seniority seniority, long nowNanos) {
    int rank = 0;
    for (; rank < row.claims.size(); rank++) {
      Seniority other = row.claims.get(rank).claimant().seniority;
      if (other.ownerId() == seniority.ownerId()) {
        return rank;
      } else if (!other.isOlderThan(seniority)) {
        break;
      }
    }
    if (rank == MAX_CLAIMS_PER_ROW) {
      return rank;
    }
    Claimant claimant =
        claimants.computeIfAbsent(seniority.ownerId(), _ -> new Claimant(seniority));
    claimant.expiryNanos = nowNanos + CLAIM_TIMEOUT_NANOS;
    if (!claimant.rows.contains(row)) {
      claimant.rows.add(row);
      row.claims = row.claims.isEmpty() ? new ArrayList<>(1) : row.claims;
      row.claims.add(rank, new Claim(claimant, increment));
      if (row.claims.size() > MAX_CLAIMS_PER_ROW) {
        row.claims.removeLast().claimant().rows.remove(row);
      }
    }
    return rank;
  }

  /** An owner gets a new seniority from a new leader, and all rows must then agree on its age. */
  private void renewClaims(Seniority seniority, long nowNanos) {
    Claimant claimant = claimants.get(seniority.ownerId());
    if (claimant != null && claimant.seniority.equals(seniority)) {
      claimant.expiryNanos = nowNanos + CLAIM_TIMEOUT_NANOS;
    } else if (claimant != null) {
      removeClaims(seniority.ownerId());
    }
  }

  private void removeIfUnused(ReservedRow row) {
    if (!row.isHeld() && row.claims.isEmpty()) {
      rows.remove(row.key);
    }
  }

  private RowKey copyKey() {
    return RowKey.copyOf(operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
  }
}
