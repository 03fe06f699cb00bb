package io.lodestar.client.stream;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.TableInfo;
import java.io.Serializable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The next offsets of some buckets, with what gives them their meaning: the table's UUID, each
 * bucket's epoch, and the id of the leader term that wrote its last change. A stream or scan fails
 * with {@link ErrorCode#FAILED_PRECONDITION} at a position of another table, or after a change that
 * the table no longer has. It is immutable.
 *
 * <p>Save a position with {@link #toString} and restore it with {@link #parse}.
 */
public final class TablePosition implements Serializable {
  private static final long serialVersionUID = 2L;

  private final @Nullable UUID tableUuid;
  private final ImmutableSortedMap<Integer, Long> offsets;

  /** Like {@link #terms}, it has only buckets of {@link #offsets}. */
  private final ImmutableSortedMap<Integer, Integer> epochs;

  private final ImmutableSortedMap<Integer, Integer> terms;
  private final long generation;

  private TablePosition(
      @Nullable UUID tableUuid,
      ImmutableSortedMap<Integer, Long> offsets,
      ImmutableSortedMap<Integer, Integer> epochs,
      ImmutableSortedMap<Integer, Integer> terms,
      long generation) {
    checkArgument(generation >= 0, "generation=%s is negative", generation);
    this.tableUuid = tableUuid;
    this.offsets = offsets;
    this.epochs = epochs;
    this.terms = terms;
    this.generation = generation;
  }

  private static TablePosition create(
      @Nullable UUID tableUuid,
      Map<Integer, Long> offsets,
      Map<Integer, Integer> epochs,
      Map<Integer, Integer> terms,
      long generation) {
    return new TablePosition(
            tableUuid,
            ImmutableSortedMap.copyOf(offsets),
            ImmutableSortedMap.of(),
            ImmutableSortedMap.of(),
            generation)
        .withEpochs(epochs)
        .withTerms(terms);
  }

  /**
   * Creates a position without terms. A bucket that is absent from {@code epochs} is in its current
   * epoch. With a null {@code tableUuid}, the offsets are {@linkplain #ofBareOffsets bare}.
   */
  public static TablePosition of(
      @Nullable UUID tableUuid, Map<Integer, Long> offsets, Map<Integer, Integer> epochs) {
    return create(tableUuid, offsets, epochs, Map.of(), 0);
  }

  /**
   * Creates a position that names no table. Streams and commits refuse it wherever the offsets may
   * once have named other changes; {@link #bindToTable} states that the current ones are meant.
   */
  public static TablePosition ofBareOffsets(Map<Integer, Long> offsets) {
    return of(null, offsets, Map.of());
  }

  /**
   * Parses the result of {@link #toString}, or bare {@code BUCKET:OFFSET,...}.
   *
   * @throws IllegalArgumentException if {@code text} is neither
   */
  public static TablePosition parse(String text) {
    return PositionFormat.parse(text);
  }

  public @Nullable UUID getTableUuid() {
    return tableUuid;
  }

  /** Returns the next offset of each bucket. Alone, these cannot resume a stream safely. */
  public NavigableMap<Integer, Long> getOffsets() {
    return offsets;
  }

  /** Returns the next offset of {@code bucket}, which this position must have. */
  public long getOffset(int bucket) {
    Long offset = offsets.get(bucket);
    checkArgument(offset != null, "the position has no offset of bucket %s", bucket);
    return offset;
  }

  /** Returns the buckets, in ascending order. */
  public List<Integer> getBuckets() {
    return offsets.keySet().asList();
  }

  public boolean isEmpty() {
    return offsets.isEmpty();
  }

  /** Returns the epoch in which each bucket's offset was observed, where that is known. */
  public Map<Integer, Integer> getEpochs() {
    return epochs;
  }

  /** Returns the id of the term that wrote each bucket's last change, where that is known. */
  public Map<Integer, Integer> getTerms() {
    return terms;
  }

  /** Returns the generation of the named reader that this position continues, or 0. */
  public long getGeneration() {
    return generation;
  }

  /** Returns this position for a commit in {@code newGeneration}; see {@link NamedReaders}. */
  public TablePosition withGeneration(long newGeneration) {
    return new TablePosition(tableUuid, offsets, epochs, terms, newGeneration);
  }

  /** Replaces all epochs. */
  public TablePosition withEpochs(Map<Integer, Integer> newEpochs) {
    return new TablePosition(
        tableUuid,
        offsets,
        selectValues("epoch", newEpochs, (offset, epoch) -> true),
        terms,
        generation);
  }

  /** Replaces all terms, with ids from {@link #getTerms} or {@link ChangeStream#getTerm}. */
  public TablePosition withTerms(Map<Integer, Integer> newTerms) {
    return new TablePosition(
        tableUuid,
        offsets,
        epochs,
        selectValues("term", newTerms, (offset, term) -> offset > 0 && term != TermLog.UNKNOWN),
        generation);
  }

  /**
   * Returns the {@code values} of this position's buckets that pass {@code filter} with their
   * offset.
   */
  private ImmutableSortedMap<Integer, Integer> selectValues(
      String kind, Map<Integer, Integer> values, BiPredicate<Long, Integer> filter) {
    ImmutableSortedMap.Builder<Integer, Integer> selected = ImmutableSortedMap.naturalOrder();
    offsets.forEach(
        (bucket, offset) -> {
          Integer value = values.get(bucket);
          if (value != null && filter.test(offset, value)) {
            checkArgument(value >= 0, "%s %s of bucket %s is negative", kind, value, bucket);
            selected.put(bucket, value);
          }
        });
    return selected.buildOrThrow();
  }

  /** Like {@link #withOffsets}, for one bucket. */
  public TablePosition withOffset(int bucket, long offset) {
    return withOffsets(Map.of(bucket, offset));
  }

  /** Sets some offsets. A bucket whose offset changes keeps its epoch, but loses its term. */
  public TablePosition withOffsets(Map<Integer, Long> newOffsets) {
    Map<Integer, Long> merged = new TreeMap<>(offsets);
    merged.putAll(newOffsets);
    Map<Integer, Integer> keptTerms =
        Maps.filterKeys(terms, bucket -> Objects.equals(merged.get(bucket), offsets.get(bucket)));
    return create(tableUuid, merged, epochs, keptTerms, generation);
  }

  /** Returns the part of this position that is in {@code buckets}. */
  public TablePosition selectBuckets(Collection<Integer> buckets) {
    Map<Integer, Long> selected = new TreeMap<>();
    buckets.forEach(bucket -> selected.computeIfAbsent(bucket, offsets::get));
    return create(tableUuid, selected, epochs, terms, generation);
  }

  /**
   * Returns the buckets of both positions. Where both have a bucket, or a generation, {@code other}
   * wins.
   */
  public TablePosition merge(TablePosition other) {
    checkArgument(
        tableUuid == null || other.tableUuid == null || tableUuid.equals(other.tableUuid),
        "the positions belong to different tables, %s and %s",
        tableUuid,
        other.tableUuid);
    return create(
        tableUuid != null ? tableUuid : other.tableUuid,
        mergeValues(offsets, other, other.offsets),
        mergeValues(epochs, other, other.epochs),
        mergeValues(terms, other, other.terms),
        other.generation != 0 ? other.generation : generation);
  }

  private static <V> Map<Integer, V> mergeValues(
      Map<Integer, V> values, TablePosition other, Map<Integer, V> otherValues) {
    Map<Integer, V> result = new TreeMap<>(values);
    result.keySet().removeAll(other.offsets.keySet());
    result.putAll(otherValues);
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
    // Epoch 0 of a position that release 0.2.0 stored stands for the table's first epoch.
    int firstEpoch = EpochHistory.getFirstEpoch(table);
    return create(
        table.uuid(),
        offsets,
        Maps.transformValues(epochs, epoch -> Math.max(epoch, firstEpoch)),
        terms,
        generation);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof TablePosition other
        && Objects.equals(tableUuid, other.tableUuid)
        && offsets.equals(other.offsets)
        && epochs.equals(other.epochs)
        && terms.equals(other.terms)
        && generation == other.generation;
  }

  @Override
  public int hashCode() {
    return Objects.hash(tableUuid, offsets);
  }

  /** Returns text such as {@code 0:12,1:7,table:UUID,epoch:0,terms:...} for {@link #parse}. */
  @Override
  public String toString() {
    return PositionFormat.format(this);
  }
}
