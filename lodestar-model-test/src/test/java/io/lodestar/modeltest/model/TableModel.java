package io.lodestar.modeltest.model;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** A table as one list of changes per bucket. An offset vector maps buckets to offsets. */
public final class TableModel {
  private final List<List<ModelChange>> logs = new ArrayList<>();
  private final Map<Map<String, Object>, ModelChange> lastChanges = new HashMap<>();
  private ModelSchema schema;
  private String ttl = "forever";
  private boolean hasEverHadTtl;
  private Map<Integer, Long> earliestOffsets;
  private Map<Integer, Long> tieredOffsets;

  public TableModel(ModelSchema schema) {
    this.schema = schema;
    schema.listBuckets().forEach(_ -> logs.add(new ArrayList<>()));
    earliestOffsets = getEndOffsets();
    tieredOffsets = earliestOffsets;
  }

  public ModelSchema getSchema() {
    return schema;
  }

  public void addColumn(ModelColumn column) {
    schema = schema.withColumn(column);
  }

  public void renameTable() {
    schema = schema.withUnusedSlot();
  }

  public void setTtl(String newTtl) {
    if (!newTtl.equals(ttl)) {
      schema = schema.withUnusedSlot();
      ttl = newTtl;
      hasEverHadTtl = true;
    }
  }

  public boolean hasEverHadTtl() {
    return hasEverHadTtl;
  }

  public void expireRow(Map<String, Object> key, Instant timestamp) {
    ModelChange last = findCurrent(key);
    checkState(last != null, "key %s has no row that could expire", key);
    appendChange(
        new ModelChange(
            last.bucket(),
            logs.get(last.bucket()).size(),
            timestamp,
            ModelChange.DELETE,
            last.after(),
            null,
            /* expired= */ true));
  }

  public void alterColumns(Alteration alteration) {
    List<ModelChange> changes = listChangesBelow(getEndOffsets());
    schema = schema.withAlteration(alteration);
    logs.forEach(List::clear);
    lastChanges.clear();
    for (ModelChange change : changes) {
      appendChange(
          new ModelChange(
              change.bucket(),
              change.offset(),
              change.timestamp(),
              change.op(),
              alteration.alterRow(change.before()),
              alteration.alterRow(change.after()),
              change.expired()));
    }
  }

  /** Returns the change that wrote the current row of {@code key}, or null if there is no row. */
  public ModelChange findCurrent(Map<String, Object> key) {
    ModelChange last = lastChanges.get(schema.extractKey(key));
    return last == null || last.after() == null ? null : last;
  }

  /** Stores the timestamp that the server chose, which is all that the model cannot predict. */
  public void setTimestamp(int bucket, long offset, Instant timestamp) {
    List<ModelChange> log = logs.get(bucket);
    int index = (int) offset;
    checkState(
        index == 0 || !timestamp.isBefore(log.get(index - 1).timestamp()),
        "timestamp %s of change %s:%s is below its predecessor's",
        timestamp,
        bucket,
        offset);
    log.set(index, log.get(index).withTimestamp(timestamp));
  }

  public Map<Integer, Long> getEarliestOffsets() {
    return earliestOffsets;
  }

  public void expireChangesBelow(Map<Integer, Long> offsets) {
    earliestOffsets = offsets;
  }

  public Map<Integer, Long> getEndOffsets() {
    return computeOffsets(List::size);
  }

  /** Returns the end offsets at the last call of {@link #markAllTiered}. */
  public Map<Integer, Long> getTieredOffsets() {
    return tieredOffsets;
  }

  public void markAllTiered() {
    tieredOffsets = getEndOffsets();
  }

  /** Returns the offsets of the first changes at or after {@code time}, or else the end offsets. */
  public Map<Integer, Long> findOffsetsAt(Instant time) {
    return computeOffsets(
        log -> log.stream().filter(change -> change.timestamp().isBefore(time)).count());
  }

  /** Returns the exclusive ends of the changes at or before {@code time}. */
  public Map<Integer, Long> findOffsetsAfter(Instant time) {
    return findOffsetsAt(time.plusNanos(1));
  }

  /** Returns the changes of the buckets in {@code startOffsets}, by bucket and offset. */
  public List<ModelChange> listChanges(
      Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets) {
    List<ModelChange> changes = new ArrayList<>();
    new TreeMap<>(startOffsets)
        .forEach(
            (bucket, start) ->
                changes.addAll(
                    logs.get(bucket).subList(start.intValue(), endOffsets.get(bucket).intValue())));
    return changes;
  }

  public List<ModelChange> listRetainedChanges() {
    return listChanges(getEarliestOffsets(), getEndOffsets());
  }

  /** Returns the changes of the buckets in {@code endOffsets}, expired ones included. */
  public List<ModelChange> listChangesBelow(Map<Integer, Long> endOffsets) {
    return listChanges(Maps.transformValues(endOffsets, _ -> 0L), endOffsets);
  }

  /** Replays the buckets in {@code endOffsets}, and returns each live row as an insert. */
  public List<ModelChange> computeSnapshot(Map<Integer, Long> endOffsets) {
    Map<Map<String, Object>, ModelChange> rows = new LinkedHashMap<>();
    for (ModelChange change : listChangesBelow(endOffsets)) {
      Map<String, Object> key = schema.extractKey(change.getRow());
      // Removing first keeps the rows in version order.
      rows.remove(key);
      if (change.after() != null) {
        rows.put(key, change.toInsert());
      }
    }
    return List.copyOf(rows.values());
  }

  /** Returns a restored copy: the newest schema and the changes below {@code endOffsets}. */
  public TableModel copyUpTo(Map<Integer, Long> endOffsets) {
    var copy = new TableModel(schema);
    listChangesBelow(endOffsets).forEach(copy::appendChange);
    copy.expireChangesBelow(earliestOffsets);
    copy.markAllTiered();
    copy.ttl = ttl;
    copy.hasEverHadTtl = hasEverHadTtl;
    return copy;
  }

  void appendChange(ModelChange change) {
    logs.get(change.bucket()).add(change);
    lastChanges.put(schema.extractKey(change.getRow()), change);
  }

  private Map<Integer, Long> computeOffsets(ToLongFunction<List<ModelChange>> getOffset) {
    return Maps.toMap(schema.listBuckets(), bucket -> getOffset.applyAsLong(logs.get(bucket)));
  }
}
