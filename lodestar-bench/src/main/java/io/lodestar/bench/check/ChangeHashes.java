package io.lodestar.bench.check;

import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.Digests;

/** The per-column hashes of both images of the most recent change. */
final class ChangeHashes {
  /** Of the after-image, or of the deleted row. */
  final long[] row;

  /** Of the before-image. For an insert they equal {@link #row}. */
  final long[] before;

  ChangeHashes(int columnCount) {
    row = new long[columnCount];
    before = new long[columnCount];
  }

  void hashChange(Change change, int[] columns) {
    for (int column : columns) {
      long hash = Digests.hashColumn(change.getRow(), column);
      row[column] = hash;
      before[column] = hash;
    }
    for (int i = 0; i < change.getChangedColumnCount(); i++) {
      int column = change.getChangedColumn(i);
      before[column] = Digests.hashColumn(change.getOldValues(), column);
    }
  }

  /** Returns a digest of the offset, the type and both images of {@code columns}. */
  long digestChange(Change change, int[] columns) {
    long digest = Digests.hashType(change.getType());
    for (int column : columns) {
      digest += Digests.combineImages(row[column], before[column]);
    }
    return Digests.bindToOffset(digest, change.getOffset());
  }
}
