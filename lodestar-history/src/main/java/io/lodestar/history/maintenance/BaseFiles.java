package io.lodestar.history.maintenance;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.row.DroppedCellRemover;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.BaseWriter;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.FileSummary;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.RowCursor;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Writes, verifies and recomputes the files of a base. Blocks. */
final class BaseFiles {
  private BaseFiles() {}

  /** Where new files go, and the length at which one ends. */
  record Output(TableStore store, ObjectNames names, long targetFileBytes) {}

  /**
   * Writes and reads back the rows of {@code bucket} as of {@code endOffset}, without the cells of
   * dropped columns.
   */
  static List<Base.BaseFile> writeFiles(
      Schema schema, int bucket, long endOffset, RowCursor source, Output target)
      throws IOException {
    DroppedCellRemover remover = DroppedCellRemover.tryCreate(schema);
    RowCursor rows = remover == null ? source : new DroppedCellCursor(source, remover);
    TableStore store = target.store();
    List<Base.BaseFile> files = new ArrayList<>();
    for (boolean hasRow = rows.next(); hasRow; ) {
      String name = target.names().newBaseName();
      long startOffset = files.isEmpty() ? 0 : files.getLast().endOffset();
      try (OutputStream output = store.getBlobStore().create(store.getBlobName(name));
          var writer = new BaseWriter(schema, output)) {
        writer.beginBucket(bucket, startOffset);
        do {
          writer.append(rows);
          hasRow = rows.next();
        } while (hasRow && !writer.isFull() && writer.getLength() < target.targetFileBytes());
        long fileEndOffset = hasRow ? rows.getVersion() : endOffset;
        writer.endBucket(fileEndOffset);
        FileSummary summary = writer.finish();
        files.add(
            new Base.BaseFile(
                name, summary.length(), summary.rowCount(), startOffset, fileEndOffset));
      }
    }
    verifyFiles(store, bucket, files);
    return files;
  }

  /** Throws {@link UnreadableFileException} unless all {@code files} are intact. */
  static void verifyFiles(TableStore store, int bucket, List<Base.BaseFile> files)
      throws IOException {
    for (FileSlice slice : store.getSlices(bucket, files)) {
      FileVerifier.verifyFile(store.createOpener(), slice);
    }
  }

  /**
   * Writes the rows of {@code base} to {@code target} again, from an older base and the changelog.
   * Those of the earliest base are read from its own files, whose damage may be in a part that
   * scans skip.
   *
   * @throws LostBaseException if those changes have expired, and the rows are unreadable
   */
  static List<Base.BaseFile> recomputeFiles(
      RangeIndex source, Base base, IOException damage, TableStore target, ObjectNames names)
      throws IOException {
    long earliestOffset = source.getHead().earliestOffsets()[base.bucket()];
    if (base.endOffset() < earliestOffset) {
      throw new LostBaseException(damage);
    }
    Schema schema = source.getHead().table().schema();
    boolean isEarliest = base.endOffset() == earliestOffset;
    if (isEarliest) {
      // A failed repair is repeated, and each attempt would leave a partial file.
      try (RowCursor rows = source.openRows(schema, base.bucket(), earliestOffset)) {
        while (rows.next()) {}
      }
    }
    long fileBytes = base.files().size() > 1 ? base.files().getFirst().length() : Long.MAX_VALUE;
    try (RowCursor rows =
        isEarliest
            ? source.openRows(schema, base.bucket(), earliestOffset)
            : source.recomputeRows(base)) {
      List<Base.BaseFile> files =
          writeFiles(
              schema, base.bucket(), base.endOffset(), rows, new Output(target, names, fileBytes));
      long rowCount = files.stream().mapToLong(Base.BaseFile::rowCount).sum();
      checkState(
          rowCount == base.countRows(),
          "the replay of bucket %s to offset %s has %s rows; its base had %s",
          base.bucket(),
          base.endOffset(),
          rowCount,
          base.countRows());

      return files;
    }
  }
}
