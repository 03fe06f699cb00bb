package io.lodestar.bench.run;

import io.lodestar.bench.run.ModelStore.Defect;
import io.lodestar.bench.store.BucketOffsets;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.ChangeStream;
import io.lodestar.bench.store.LookupListener;
import io.lodestar.bench.store.ReplicaSummary;
import io.lodestar.bench.store.Row;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.store.TableDefinition;
import io.lodestar.bench.store.Threshold;
import io.lodestar.bench.store.Update;
import io.lodestar.bench.store.WriteListener;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A table of {@link ModelStore}: a map and one list of changes per bucket, under one lock. */
final class ModelTable implements StoreTable {
  /** Values are null, a Long or a ByteBuffer. */
  private record StoredChange(Object[] before, Object[] after) {}

  private record Version(int bucket, long offset, Object[] values, Version previous) {}

  private final ModelStore store;
  private final TableDefinition definition;
  private final int[] allColumns;
  private final List<List<StoredChange>> buckets = new ArrayList<>();
  private final Map<List<Object>, Version> versions = new HashMap<>();

  ModelTable(ModelStore store, TableDefinition definition) {
    this.store = store;
    this.definition = definition;
    allColumns = IntStream.range(0, definition.getColumnCount()).toArray();
    IntStream.range(0, definition.bucketCount()).forEach(_ -> buckets.add(new ArrayList<>()));
  }

  @Override
  public synchronized void upsertRow(Row row, WriteListener listener) {
    applyChange(readKey(row), readValues(row, allColumns, new Object[allColumns.length]), listener);
  }

  @Override
  public synchronized void updateRow(Row row, Update update, WriteListener listener) {
    List<Object> key = readKey(row);
    Object[] before = findValues(key);
    Threshold condition = update.condition();
    if (condition != null) {
      boolean holds = before != null && satisfies(before, condition);
      if (holds
          ? store.triggers(Defect.SPURIOUS_CONDITION_FAILURE)
          : !store.triggers(Defect.IGNORED_CONDITION)) {
        listener.onConditionFailed();
        return;
      }
    }
    Object[] after =
        before == null ? Arrays.copyOf(key.toArray(), allColumns.length) : before.clone();
    readValues(row, update.setColumns(), after);
    for (int i = 0; i < update.addColumns().length; i++) {
      int column = update.addColumns()[i];
      long amount = update.addAmounts()[i] * (store.triggers(Defect.DOUBLE_INCREMENT) ? 2 : 1);
      after[column] = (after[column] == null ? 0 : (Long) after[column]) + amount;
    }
    if (store.triggers(Defect.LOST_COLUMN)) {
      after[allColumns.length - 1] = null;
    }
    applyChange(key, after, listener);
  }

  @Override
  public synchronized void deleteRow(Row key, WriteListener listener) {
    if (findValues(readKey(key)) == null || store.triggers(Defect.SPURIOUS_NOT_FOUND)) {
      listener.onNotFound();
    } else {
      applyChange(readKey(key), null, listener);
    }
  }

  private void applyChange(List<Object> key, Object[] after, WriteListener listener) {
    int bucket = Math.floorMod(HashCommon.mix(key.hashCode()), buckets.size());
    long offset = buckets.get(bucket).size();
    if (store.triggers(Defect.LOST_WRITE)) {
      listener.onApplied(bucket, offset);
      return;
    }
    boolean unknown = store.drawsUnknownOutcome();
    if (unknown && offset % 2 == 0) {
      listener.onUnknown("the request was lost");
      return;
    }
    appendChange(key, bucket, after);
    if (after != null
        && store.triggers(unknown ? Defect.DUPLICATE_UNKNOWN_WRITE : Defect.DUPLICATE_WRITE)) {
      appendChange(key, bucket, after);
    }
    if (unknown) {
      listener.onUnknown("the reply was lost");
    } else if (store.triggers(Defect.APPLIED_REJECTED_WRITE)) {
      listener.onRejected("refused");
    } else {
      listener.onApplied(bucket, store.triggers(Defect.REORDERED_WRITE) ? 0 : offset);
    }
  }

  private void appendChange(List<Object> key, int bucket, Object[] after) {
    Version current = versions.get(key);
    Object[] before = findValues(key);
    if (before != null
        && current.previous() != null
        && current.previous().values() != null
        && after == null
        && store.triggers(Defect.STALE_BEFORE_IMAGE)) {
      before = current.previous().values();
    }
    versions.put(key, new Version(bucket, buckets.get(bucket).size(), after, current));
    buckets.get(bucket).add(new StoredChange(before, after));
  }

  @Override
  public synchronized void lookupRow(Row key, LookupListener listener) {
    Version version = versions.get(readKey(key));
    if (version != null && version.previous() != null && store.triggers(Defect.STALE_LOOKUP)) {
      version = version.previous();
    }
    if (version == null || version.values() == null || store.triggers(Defect.ABSENT_LOOKUP)) {
      listener.onAbsent();
      return;
    }
    Row row = writeValues(version.values(), allColumns, new Row(allColumns.length));
    if (store.triggers(Defect.CORRUPT_LOOKUP)) {
      row.setLong(definition.keyColumnCount(), -1);
    }
    long offset = store.triggers(Defect.UNCOMMITTED_LOOKUP) ? 1 << 30 : version.offset();
    listener.onFound(version.bucket(), offset, row);
  }

  @Override
  public synchronized List<BucketOffsets> getBucketOffsets() {
    return buckets.stream().map(log -> new BucketOffsets(0, log.size(), log.size())).toList();
  }

  @Override
  public synchronized long[] getEndOffsets() {
    return buckets.stream().mapToLong(List::size).toArray();
  }

  @Override
  public List<ReplicaSummary> summarizeReplicas(int bucket) {
    long endOffset = getEndOffsets()[bucket];
    long followerDigest = store.hasDefect(Defect.STALE_FOLLOWER_INDEX) ? 0 : endOffset;
    return List.of(
        new ReplicaSummary(1, endOffset, 1, endOffset),
        new ReplicaSummary(2, endOffset, 1, followerDigest));
  }

  @Override
  public ChangeStream openStream(Map<Integer, Long> startOffsets, int[] columns) {
    Defect corruption = columns.length < allColumns.length ? Defect.CORRUPT_PROJECTION : null;
    return new ModelStream(startOffsets, Map.of(), columns, corruption);
  }

  @Override
  public ChangeStream openHistoryStream(
      Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets, int[] columns) {
    return new ModelStream(startOffsets, endOffsets, columns, Defect.CORRUPT_COLD_STREAM);
  }

  @Override
  public synchronized void scanRows(
      long[] endOffsets, int[] columns, Threshold filter, Consumer<Row> consumer) {
    for (Version latest : versions.values()) {
      Version version = latest;
      while (version != null && version.offset() >= endOffsets[version.bucket()]) {
        version = version.previous();
      }
      if (version == null || version.values() == null) {
        continue;
      }
      if (filter == null
          || (satisfies(version.values(), filter) && !store.triggers(Defect.INCOMPLETE_QUERY))) {
        Row row = writeValues(version.values(), columns, new Row(allColumns.length));
        if (filter == null && store.triggers(Defect.CORRUPT_HISTORY_ROW)) {
          row.setLong(definition.keyColumnCount(), -1);
        }
        consumer.accept(row);
      }
    }
  }

  private Object[] findValues(List<Object> key) {
    return versions.containsKey(key) ? versions.get(key).values() : null;
  }

  private List<Object> readKey(Row row) {
    int count = definition.keyColumnCount();
    return List.of(readValues(row, Arrays.copyOf(allColumns, count), new Object[count]));
  }

  private static boolean satisfies(Object[] values, Threshold threshold) {
    return values[threshold.column()] instanceof Long value && value >= threshold.minimum();
  }

  private static Object[] readValues(Row row, int[] columns, Object[] values) {
    for (int column : columns) {
      if (row.hasBytes(column)) {
        int offset = row.getOffset(column);
        values[column] =
            ByteBuffer.wrap(
                Arrays.copyOfRange(row.getArray(column), offset, offset + row.getLength(column)));
      } else {
        values[column] = row.getLong(column);
      }
    }
    return values;
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  private static Row writeValues(Object[] values, int[] columns, Row row) {
    for (int column : columns) {
      switch (values[column]) {
        case Long number -> row.setLong(column, number);
        case ByteBuffer bytes -> row.setBytes(column, bytes.array(), 0, bytes.remaining());
        case null, default -> row.setNull(column);
      }
    }
    return row;
  }

  private final class ModelStream implements ChangeStream {
    private final Map<Integer, Long> positions;
    private final Map<Integer, Long> endOffsets;
    private final int[] columns;
    private final Defect corruption;
    private final Change change = new Change(allColumns.length);

    ModelStream(
        Map<Integer, Long> startOffsets,
        Map<Integer, Long> endOffsets,
        int[] columns,
        Defect corruption) {
      positions = new TreeMap<>(startOffsets);
      this.endOffsets = endOffsets;
      this.columns = columns;
      this.corruption = corruption;
    }

    @Override
    public void pollChanges(Duration timeout, Consumer<Change> consumer)
        throws InterruptedException {
      Thread.sleep(10);
      for (Map.Entry<Integer, Long> position : positions.entrySet()) {
        int bucket = position.getKey();
        List<StoredChange> changes;
        synchronized (ModelTable.this) {
          List<StoredChange> log = buckets.get(bucket);
          long end = endOffsets.getOrDefault(bucket, (long) log.size());
          changes = List.copyOf(log.subList(position.getValue().intValue(), (int) end));
        }
        for (int i = 0; i < changes.size(); i++) {
          if (i + 1 == changes.size() || corruption == null || !store.triggers(Defect.STREAM_GAP)) {
            consumer.accept(decodeChange(changes.get(i), bucket, position.getValue() + i));
          }
        }
        position.setValue(position.getValue() + changes.size());
      }
    }

    private Change decodeChange(StoredChange stored, int bucket, long offset) {
      if (stored.after() == null) {
        change.reset(Change.Type.DELETE, bucket, offset);
        writeValues(stored.before(), columns, change.getRow());
        return change;
      }
      change.reset(
          stored.before() == null ? Change.Type.INSERT : Change.Type.UPDATE, bucket, offset);
      writeValues(stored.after(), columns, change.getRow());
      if (stored.before() != null) {
        writeValues(stored.before(), columns, change.getOldValues());
        Arrays.stream(columns)
            .filter(column -> !Objects.equals(stored.before()[column], stored.after()[column]))
            .forEach(change::addChangedColumn);
      }
      if (corruption != null && store.triggers(corruption)) {
        change.getRow().setLong(columns[columns.length - 1], -1);
      }
      return change;
    }

    @Override
    public void close() {}
  }
}
