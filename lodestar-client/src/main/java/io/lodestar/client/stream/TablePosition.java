package io.lodestar.client.stream;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.metadata.TableInfo;
import java.io.Serializable;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from buckets to offsets, with the table UUID and the bucket epochs that give the
 * offsets their meaning. A stream or scan fails with {@link ErrorCode#FAILED_PRECONDITION} at a
 * position of another table, or at one that a later epoch has invalidated.
 *
 * <p>Save a position with {@link #toString} and restore it with {@link #parse}. A copy into another
 * kind of map keeps only the offsets, which are then trusted as they are. As in every map, {@link
 * #equals} compares only the entries.
 */
@SuppressWarnings("JdkObsolete") // Programs for release 0.2.0 hold positions as SortedMap.
public final class TablePosition extends AbstractMap<Integer, Long>
    implements SortedMap<Integer, Long>, Serializable {
  private static final long serialVersionUID = 1L;

  private final @Nullable UUID tableUuid;
  private final TreeMap<Integer, Long> offsets = new TreeMap<>();
  private final TreeMap<Integer, Integer> epochs = new TreeMap<>();
  private long generation;

  private TablePosition(
      @Nullable UUID tableUuid, Map<Integer, Long> offsets, Map<Integer, Integer> epochs) {
    this.tableUuid = tableUuid;
    this.offsets.putAll(offsets);
    for (int bucket : offsets.keySet()) {
      Integer epoch = epochs.get(bucket);
      if (epoch != null) {
        checkArgument(epoch >= 0, "epoch %s of bucket %s is negative", epoch, bucket);
        this.epochs.put(bucket, epoch);
      }
    }
  }

  /**
   * A null {@code tableUuid} matches any table, and a bucket absent from {@code epochs} any epoch.
   */
  public static TablePosition of(
      @Nullable UUID tableUuid, Map<Integer, Long> offsets, Map<Integer, Integer> epochs) {
    return new TablePosition(tableUuid, offsets, epochs);
  }

  /** Returns {@code offsets} if it is a position, else a position without a table or epochs. */
  public static TablePosition copyOf(Map<Integer, Long> offsets) {
    return offsets instanceof TablePosition position ? position : of(null, offsets, Map.of());
  }

  /** Converts offsets that release 0.2.0 stored. They fail if any epoch began below them. */
  public static TablePosition ofLegacyOffsets(
      @Nullable UUID tableUuid, Map<Integer, Long> offsets) {
    return of(tableUuid, offsets, Maps.transformValues(offsets, unused -> 0));
  }

  /**
   * Parses the result of {@link #toString}, or plain {@code BUCKET:OFFSET,...}.
   *
   * @throws IllegalArgumentException if {@code text} is neither
   */
  public static TablePosition parse(String text) {
    return PositionFormat.parse(text);
  }

  public @Nullable UUID getTableUuid() {
    return tableUuid;
  }

  /** Returns the next offset of each bucket. */
  public SortedMap<Integer, Long> getOffsets() {
    return Collections.unmodifiableSortedMap(offsets);
  }

  /** Returns the generation of the named reader that this position continues, or 0. */
  public long getGeneration() {
    return generation;
  }

  /** Returns this position for a commit in {@code newGeneration}; see {@link NamedReaders}. */
  public TablePosition withGeneration(long newGeneration) {
    checkArgument(newGeneration >= 0, "generation=%s is negative", newGeneration);
    TablePosition result = of(tableUuid, offsets, epochs);
    result.generation = newGeneration;
    return result;
  }

  /** Returns the epoch in which each bucket's offset was observed, where that is known. */
  public Map<Integer, Integer> getEpochs() {
    return Collections.unmodifiableMap(epochs);
  }

  /** Replaces one offset and keeps its epoch. It copies the position. */
  public TablePosition withOffset(int bucket, long offset) {
    return withOffsets(Map.of(bucket, offset));
  }

  /** Replaces the offsets of the buckets in {@code newOffsets}, and keeps their epochs. */
  public TablePosition withOffsets(Map<Integer, Long> newOffsets) {
    TablePosition result = withGeneration(generation);
    result.offsets.putAll(newOffsets);
    return result;
  }

  /** Returns the part of this position that is in {@code buckets}. */
  public TablePosition selectBuckets(Collection<Integer> buckets) {
    Map<Integer, Long> selected = new TreeMap<>();
    buckets.forEach(bucket -> selected.computeIfAbsent(bucket, offsets::get));
    return of(tableUuid, selected, epochs).withGeneration(generation);
  }

  /** Returns the buckets of both positions. Where both have a bucket, {@code other} wins. */
  public TablePosition merge(TablePosition other) {
    checkArgument(
        tableUuid == null || other.tableUuid == null || tableUuid.equals(other.tableUuid),
        "the positions belong to different tables, %s and %s",
        tableUuid,
        other.tableUuid);
    TablePosition result = of(tableUuid != null ? tableUuid : other.tableUuid, offsets, epochs);
    result.offsets.putAll(other.offsets);
    result.epochs.keySet().removeAll(other.offsets.keySet());
    result.epochs.putAll(other.epochs);
    result.generation = other.generation != 0 ? other.generation : generation;
    return result;
  }

  /**
   * Returns this position with the UUID of {@code table}.
   *
   * @throws LodestarException if it has the UUID of another table
   */
  public TablePosition bindToTable(TableInfo table) {
    if (tableUuid != null && !tableUuid.equals(table.uuid())) {
      throw new LodestarException(
          ErrorCode.FAILED_PRECONDITION,
          String.format(
              "the position belongs to table %s, but '%s' is table %s; offsets do not carry over"
                  + " to a re-created or restored table",
              tableUuid, table.name(), table.uuid()));
    }
    // Epoch 0 of a legacy position stands for the table's first epoch.
    int firstEpoch = EpochHistory.getFirstEpoch(table);
    return of(
            table.uuid(),
            offsets,
            Maps.transformValues(epochs, epoch -> Math.max(epoch, firstEpoch)))
        .withGeneration(generation);
  }

  /** Returns text such as {@code 0:12,1:7,table:UUID,epoch:0}, which {@link #parse} accepts. */
  @Override
  public String toString() {
    return PositionFormat.format(this);
  }

  @Override
  public @Nullable Long get(Object bucket) {
    return offsets.get(bucket);
  }

  @Override
  public boolean containsKey(Object bucket) {
    return offsets.containsKey(bucket);
  }

  @Override
  public Set<Map.Entry<Integer, Long>> entrySet() {
    return Collections.unmodifiableMap(offsets).entrySet();
  }

  @Override
  public @Nullable Comparator<? super Integer> comparator() {
    return null;
  }

  @Override
  public TablePosition subMap(Integer fromBucket, Integer toBucket) {
    return of(tableUuid, offsets.subMap(fromBucket, toBucket), epochs);
  }

  @Override
  public TablePosition headMap(Integer toBucket) {
    return of(tableUuid, offsets.headMap(toBucket), epochs);
  }

  @Override
  public TablePosition tailMap(Integer fromBucket) {
    return of(tableUuid, offsets.tailMap(fromBucket), epochs);
  }

  @Override
  public Integer firstKey() {
    return offsets.firstKey();
  }

  @Override
  public Integer lastKey() {
    return offsets.lastKey();
  }
}
