package io.lodestar.server.erasure;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.lodestar.core.history.ErasureOption;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.erasure.ErasureRecord.Position;
import io.lodestar.server.shard.Shard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when one table needs a {@link Sweep} on one shard. Used on the shard's loop. */
final class TableEraser {
  private static final Logger LOG = LoggerFactory.getLogger(TableEraser.class);

  /** Tables are examined together at this fraction of their erasure time, to share their sweeps. */
  private static final int CHECKS_PER_ERASURE_TIME = 16;

  private final Shard shard;
  private final ErasureLedger ledger;
  private final int tableId;
  private final SortedMap<Integer, Bucket> buckets = new TreeMap<>();

  /** By bucket, the timestamp of the first change after the recorded position, once it is read. */
  private final Map<Integer, Long> firstTimestamps = new HashMap<>();

  /** Null while the metadata lacks the table. */
  private @Nullable TableInfo table;

  private int dropVersion;
  private boolean isRemoved;

  private @Nullable Sweep sweep;
  private long lastCheckNumber = Long.MIN_VALUE;

  /** {@code ledger} must have a record of the table. */
  TableEraser(Shard shard, ErasureLedger ledger, int tableId) {
    this.shard = shard;
    this.ledger = ledger;
    this.tableId = tableId;
  }

  void setTable(TableInfo newTable) {
    table = newTable;
    dropVersion = DroppedCellRemover.findDropVersion(newTable.schema());
    ledger.putRecord(tableId, getRecord().withErasureTime(ErasureOption.getMicros(newTable)));
  }

  void markRemoved() {
    isRemoved = true;
  }

  /** A replica that is new here, or has lost its log, receives older entries. */
  void addBucket(Bucket bucket, long nowMicros) {
    buckets.put(bucket.getBucket(), bucket);
    if (!isRecorded(bucket)) {
      invalidate(nowMicros);
    }
  }

  void removeBucket(int bucket, long nowMicros) {
    buckets.remove(bucket);
    invalidate(nowMicros);
  }

  /** Records that the files may have values of any age, as after a copy from a peer. */
  void invalidate(long nowMicros) {
    ErasureRecord record = getRecord();
    // The delay lets one sweep serve many moves. A starting node has no time yet, and calls again.
    long dueMicros =
        Math.min(
            findDueMicros(record),
            nowMicros == 0 ? Long.MAX_VALUE : nowMicros + record.erasureMicros() / 8);
    abortSweep();
    firstTimestamps.clear();
    ledger.putRecord(tableId, ErasureRecord.ofUnknown(record.erasureMicros(), dueMicros));
  }

  void abortSweep() {
    if (sweep != null) {
      sweep.abort();
      sweep = null;
    }
  }

  /** Returns whether the table has left the metadata, and no file has its rows. */
  boolean isFinished() {
    SortedMap<Integer, Position> positions = getRecord().positions();
    return isRemoved && positions != null && positions.isEmpty();
  }

  /** {@code hasUnopenedReplica} tells whether the files have a replica that is no open bucket. */
  void poll(long nowMicros, BooleanSupplier hasUnopenedReplica) {
    long erasureMicros = getRecord().erasureMicros();
    if (sweep != null) {
      ErasureRecord result = sweep.poll(nowMicros, erasureMicros);
      if (result != null) {
        LOG.debug("Shard {} has erased table {}: {}", shard.getShardIndex(), tableId, result);
        sweep = null;
        firstTimestamps.clear();
        ledger.putRecord(tableId, result);
      }
      return;
    }
    long checkNumber =
        Math.floorDiv(
            TimeUnit.NANOSECONDS.toMicros(shard.getLoop().getNanoTime()),
            Math.max(1, erasureMicros / CHECKS_PER_ERASURE_TIME));
    if (checkNumber != lastCheckNumber) {
      checkRecord(nowMicros);
      long dueMicros = findDueMicros(getRecord());
      // A replica that is not ready is awaited at each poll.
      if (dueMicros > nowMicros
          || (!hasUnopenedReplica.getAsBoolean() && tryStartSweep(dueMicros))) {
        lastCheckNumber = checkNumber;
      }
    }
  }

  /** See {@link ShardEraser#findBound}. */
  Optional<ErasureBound> findBound(ShardInspector.InspectionRequest request) {
    ErasureRecord record = getRecord();
    String progress = sweep != null ? sweep.describeProgress() : "has yet to start its next sweep";
    if (!isValid(record)
        || buckets.values().stream()
            .anyMatch(
                bucket ->
                    record.dropVersion() < request.dropVersion()
                        || bucket.getEpoch().number() < request.epochs()[bucket.getBucket()])) {
      return Optional.of(
          new ErasureBound(
              0,
              progress
                  + "; it has finished no sweep since the retention was set, a column was dropped, or a replica was moved or repaired"));
    }
    return buckets.values().stream()
        .filter(
            bucket ->
                getPosition(record, bucket).offset()
                    < request.earliestOffsets()[bucket.getBucket()])
        .map(bucket -> new ErasureBound(getFirstTimestamp(record, bucket), progress))
        .min(Comparator.comparingLong(ErasureBound::timestampMicros));
  }

  private void checkRecord(long nowMicros) {
    ErasureRecord record = getRecord();
    if (!isValid(record)) {
      // This also corrects a due time from a clock that was ahead.
      invalidate(nowMicros);
      return;
    }
    for (Bucket bucket : listChangedBuckets(record)) {
      if (!firstTimestamps.containsKey(bucket.getBucket())) {
        readFirstTimestamp(record, bucket);
      }
    }
  }

  private boolean isValid(ErasureRecord record) {
    return record.positions() != null
        && record.positions().size() == buckets.size()
        && (buckets.isEmpty() || record.dropVersion() >= dropVersion)
        && buckets.values().stream().allMatch(this::isRecorded);
  }

  private boolean isRecorded(Bucket bucket) {
    SortedMap<Integer, Position> positions = getRecord().positions();
    Position position = positions == null ? null : positions.get(bucket.getBucket());
    return position != null
        && position.epoch() == bucket.getEpoch().number()
        && position.logIndex() <= bucket.getReplica().getLogStartIndex();
  }

  /** Without this, the first change after a long pause would count as old as the one before it. */
  private void readFirstTimestamp(ErasureRecord record, Bucket bucket) {
    bucket
        .getChangelog()
        .readChanges(
            getPosition(record, bucket).offset(),
            /* maxBytes= */ 1,
            batches -> {
              if (!batches.isEmpty() && record.equals(ledger.findRecord(tableId))) {
                firstTimestamps.put(bucket.getBucket(), batches.getFirst().timestampMicros());
              }
            });
  }

  private long findDueMicros(ErasureRecord record) {
    if (sweep != null) {
      return sweep.getDueMicros();
    }
    if (record.positions() == null) {
      return record.dueMicros();
    }
    long delayMicros =
        LongMath.saturatedAdd(
            table == null ? 0 : RetentionOption.getMicros(table), record.erasureMicros() / 4);
    return listChangedBuckets(record).stream()
        .mapToLong(bucket -> LongMath.saturatedAdd(getFirstTimestamp(record, bucket), delayMicros))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private List<Bucket> listChangedBuckets(ErasureRecord record) {
    return buckets.values().stream()
        .filter(bucket -> requireNonNull(record.positions()).containsKey(bucket.getBucket()))
        .filter(bucket -> bucket.getEndOffset() > getPosition(record, bucket).offset())
        .toList();
  }

  /** Returns at most the timestamp of the first change whose replaced value may be in a file. */
  private long getFirstTimestamp(ErasureRecord record, Bucket bucket) {
    return firstTimestamps.getOrDefault(
        bucket.getBucket(), getPosition(record, bucket).timestampMicros());
  }

  private static Position getPosition(ErasureRecord record, Bucket bucket) {
    return requireNonNull(requireNonNull(record.positions()).get(bucket.getBucket()));
  }

  private boolean tryStartSweep(long dueMicros) {
    if (!buckets.values().stream().allMatch(this::isReady)) {
      return false;
    }
    // A change that is only in the metadata can be forgotten, and its cells must then remain.
    Schema schema =
        buckets.values().stream()
            .min(Comparator.comparingInt(Bucket::getLoggedSchemaVersion))
            .filter(_ -> dropVersion > 0)
            .map(bucket -> bucket.getTable().schema().getPrefix(bucket.getLoggedSchemaVersion()))
            .orElse(null);
    sweep = new Sweep(shard, tableId, List.copyOf(buckets.values()), schema, dueMicros);
    return true;
  }

  private boolean isReady(Bucket bucket) {
    return bucket.getReadyIndex() != null
        && !bucket.isAwaitingEpoch()
        && bucket.getLoggedSchemaVersion() >= dropVersion;
  }

  private ErasureRecord getRecord() {
    return requireNonNull(ledger.findRecord(tableId));
  }
}
