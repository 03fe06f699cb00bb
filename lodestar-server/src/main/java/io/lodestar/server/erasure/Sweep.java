package io.lodestar.server.erasure;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.erasure.ErasureRecord.Position;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.wal.WalErasure;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One pass that removes from a shard's files every value of a table that is replaced at its start.
 * It rewrites the index, cuts the logs, and then has the WAL delete its older segments.
 *
 * <p>A busy shard cuts its logs and replaces its segments by itself, so those steps are forced only
 * late. The times are relative to the due time, so that restarts do not postpone them.
 */
final class Sweep {
  private final Shard shard;
  private final List<Bucket> buckets;
  private final long dueMicros;
  private final SortedMap<Integer, Position> positions = new TreeMap<>();
  private final int dropVersion;
  private final BooleanSupplier indexErasure;
  private @Nullable WalErasure walErasure;

  /**
   * @param buckets all of the table's replicas on the shard. Their indexes must be ready.
   * @param schema a version that all of them have logged, or null if no column is to be removed
   */
  Sweep(Shard shard, int tableId, List<Bucket> buckets, @Nullable Schema schema, long dueMicros) {
    this.shard = shard;
    this.buckets = buckets;
    dropVersion = schema == null ? 0 : DroppedCellRemover.findDropVersion(schema);
    this.dueMicros = dueMicros;
    for (Bucket bucket : buckets) {
      positions.put(
          bucket.getBucket(),
          new Position(
              bucket.getEpoch().number(),
              bucket.getAppliedIndex(),
              bucket.getEndOffset(),
              bucket.getChangelog().getLastTimestampMicros()));
      // This replaces the stored state too, and makes the position one at which the log can be cut.
      bucket.requestFlush();
    }
    DroppedCellRemover remover = schema == null ? null : DroppedCellRemover.tryCreate(schema);
    indexErasure =
        shard.getIndex().startErasure(tableId, remover == null ? null : remover::tryRemoveCells);
  }

  long getDueMicros() {
    return dueMicros;
  }

  /** Advances, and returns the result once the files are deleted. */
  @Nullable ErasureRecord poll(long nowMicros, long erasureMicros) {
    // A due time in the future is from a wrong clock.
    long elapsedMicros = Math.abs(nowMicros - dueMicros);
    if (walErasure == null) {
      List<Bucket> uncutBuckets = listUncutBuckets();
      if (uncutBuckets.isEmpty()) {
        walErasure = shard.getWal().startErasure();
      } else if (elapsedMicros >= erasureMicros / 8) {
        uncutBuckets.forEach(this::cutLog);
      }
    }
    if (walErasure != null && elapsedMicros >= erasureMicros / 8 * 3) {
      walErasure.expedite();
    }
    return indexErasure.getAsBoolean() && walErasure != null && walErasure.isDone()
        ? new ErasureRecord(erasureMicros, 0, dropVersion, positions)
        : null;
  }

  /** Lets the WAL finish what it has begun, since it recycles no file until then. */
  void abort() {
    if (walErasure != null) {
      walErasure.expedite();
    }
  }

  /** Returns what the sweep waits for. */
  String describeProgress() {
    if (!indexErasure.getAsBoolean()) {
      return "is rewriting its index";
    }
    return walErasure == null
        ? "has yet to cut its log, once that is tiered"
        : "has yet to delete WAL segments";
  }

  private List<Bucket> listUncutBuckets() {
    return buckets.stream()
        .filter(bucket -> bucket.getReplica().getLogStartIndex() < getPosition(bucket).logIndex())
        .toList();
  }

  private Position getPosition(Bucket bucket) {
    return requireNonNull(positions.get(bucket.getBucket()));
  }

  private void cutLog(Bucket bucket) {
    Replica replica = bucket.getReplica();
    long maxIndex = Math.min(replica.getCommitIndex(), replica.getReplicatedIndex());
    if (maxIndex >= getPosition(bucket).logIndex()
        && bucket.getChangelog().getTieredOffset() >= getPosition(bucket).offset()
        && bucket.compactLog(maxIndex)
        && replica.getLogStartIndex() < getPosition(bucket).logIndex()) {
      bucket.requestFlush();
    }
  }
}
