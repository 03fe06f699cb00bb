package io.lodestar.server.audit;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.RowCursor;
import io.lodestar.storage.index.IndexRow;
import io.lodestar.storage.index.RowBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Sums the hashes of rows. A change adds its after-image and subtracts its before-image, so a
 * replay needs no memory for the rows, and a wrong before-image leaves a residue. Not thread-safe.
 */
final class DigestBuilder {
  private static final long MAX_LISTED_LENGTH = 20 << 20;
  private static final int LISTED_ROW_OVERHEAD = 100;

  /** Makes the hashed length of short rows reflect their CPU time. */
  private static final int HASHED_ROW_OVERHEAD = 32;

  private final Schema schema;
  private final KeySample sample;
  private final RowReader row;
  private final ChangeReader change = new ChangeReader();
  private final ByteWriter canonicalRow = new ByteWriter();
  private final long[] cellSums;
  private final Long2ObjectLinkedOpenHashMap<Digest.ListedRow> listedRows =
      new Long2ObjectLinkedOpenHashMap<>();
  private long listedLength;
  private long rowCount;
  private long hashedLength;
  private long nextVersion;

  /** {@code schema} must be at least as new as every row. */
  DigestBuilder(Schema schema, KeySample sample) {
    this.schema = schema;
    this.sample = sample;
    row = new RowReader(schema);
    cellSums = new long[sample.countCells()];
  }

  Schema getSchema() {
    return schema;
  }

  void addRows(RowBatch batch) {
    IndexRow source = new IndexRow();
    while (batch.readRow(source)) {
      row.wrapKey(source.getArray(), source.getKeyOffset(), source.getKeyLength());
      row.wrapValue(source.getArray(), source.getValueOffset());
      addRow(
          source.getArray(), source.getKeyOffset(), source.getKeyLength(), source.getVersion(), 1);
    }
  }

  /** Adds at most {@code maxCount} rows, and returns whether {@code rows} may have more. */
  boolean addRows(RowCursor rows, int maxCount) throws IOException {
    for (int i = 0; i < maxCount; i++) {
      if (!rows.next()) {
        return false;
      }
      rows.readRow(row);
      addRow(rows.getArray(), rows.getKeyOffset(), rows.getKeyLength(), rows.getVersion(), 1);
      nextVersion = rows.getVersion() + 1;
    }
    return true;
  }

  /** Returns the version after that of the last row from a {@link RowCursor}, or 0. */
  long getNextVersion() {
    return nextVersion;
  }

  /** Applies about {@code maxCount} changes, and returns whether {@code changes} may have more. */
  boolean applyChanges(ChangelogReader changes, int maxCount) throws IOException {
    for (long count = 0; count < maxCount; ) {
      ChangeBatch batch = changes.readBatch();
      if (batch == null) {
        return false;
      }
      applyChanges(batch);
      count += batch.getEndOffset() - batch.baseOffset();
    }
    return true;
  }

  void applyChanges(ChangeBatch batch) {
    change.wrap(batch);
    while (change.next()) {
      if (change.getType() != ChangeType.INSERT) {
        change.readBefore(row);
        addRow(
            change.getArray(),
            change.getKeyOffset(),
            change.getKeyLength(),
            change.getPreviousOffset(),
            -1);
      }
      if (change.getType() != ChangeType.DELETE) {
        change.readRow(row);
        addRow(
            change.getArray(), change.getKeyOffset(), change.getKeyLength(), change.getOffset(), 1);
      }
    }
  }

  /** Returns the length of the rows and images that were hashed since the last call. */
  long takeHashedLength() {
    long length = hashedLength;
    hashedLength = 0;
    return length;
  }

  Digest build() {
    return new Digest(rowCount, cellSums.clone(), List.copyOf(listedRows.values()));
  }

  private void addRow(byte[] key, int keyOffset, int keyLength, long version, int count) {
    int cell = sample.findCell(Schema.hashKey(key, keyOffset, keyLength));
    if (cell == KeySample.NO_CELL) {
      return;
    }
    // Only cells are hashed: a row from Parquet has null slots for the columns that came later.
    // Dropped columns leave each view at another time.
    canonicalRow.clear();
    canonicalRow.writeLong(version);
    canonicalRow.writeSizedBytes(key, keyOffset, keyLength);
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      int column = schema.getValueColumn(slot);
      if (!row.isNull(column) && !schema.isDropped(column)) {
        canonicalRow.writeVarInt(slot);
        hashCell(column);
      }
    }
    long rowHash = Schema.hashKey(canonicalRow.getArray(), 0, canonicalRow.getLength());
    cellSums[cell] += count * rowHash;
    rowCount += count;
    hashedLength += canonicalRow.getLength() + HASHED_ROW_OVERHEAD;
    if (sample.listsRows()) {
      listRow(Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength), version, rowHash, count);
    }
  }

  /**
   * Hashes a value with the column's first type if it fits, so that no widening alters a digest.
   */
  private void hashCell(int column) {
    if (schema.getReference(column) == column) {
      row.copyCell(column, canonicalRow);
      return;
    }
    for (Schema.Widening widening : schema.getWidenings()) {
      if (widening.column() == column
          && Cells.convert(
              schema.getType(column),
              row.getArray(column),
              row.getCellOffset(column),
              widening.oldType(),
              canonicalRow)) {
        return;
      }
    }
    row.copyCell(column, canonicalRow);
  }

  private void listRow(byte[] key, long version, long rowHash, int count) {
    Digest.ListedRow previous = listedRows.remove(rowHash);
    int totalCount = count;
    if (previous != null) {
      totalCount += previous.count();
      listedLength -= key.length + LISTED_ROW_OVERHEAD;
    }
    if (totalCount != 0) {
      listedRows.put(rowHash, new Digest.ListedRow(key, version, rowHash, totalCount));
      listedLength += key.length + LISTED_ROW_OVERHEAD;
      checkState(
          listedLength <= MAX_LISTED_LENGTH,
          "the candidate keys exceed %s bytes",
          MAX_LISTED_LENGTH);
    }
  }
}
