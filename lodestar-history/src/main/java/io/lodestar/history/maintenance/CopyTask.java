package io.lodestar.history.maintenance;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.RangeSource;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Copies {@code files} and {@code bases} to the directory of the table {@code targetUuid}. A file
 * that extends beyond the restore point is rewritten without those changes.
 */
public record CopyTask(
    RestorePoint point, UUID targetUuid, List<ChangelogFile> files, List<Base> bases)
    implements MaintenanceTask {
  private static final int BUFFER_BYTES = 8 << 20;

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    RangeIndex source = point.openIndex(reader.getStore());
    TableStore target = reader.getStore().getTable(targetUuid);
    var names = new ObjectNames(0, seed);
    var result = new Result(new ArrayList<>(), new ArrayList<>());
    for (ChangelogFile file : files) {
      List<OffsetRange> kept = findKeptRanges(file);
      String name = names.newChangelogName();
      if (kept.stream().mapToLong(OffsetRange::countChanges).sum() == file.countChanges()) {
        copyObject(source, file.name(), file.length(), target, name);
        result.files().add(new ChangelogFile(name, file.length(), 0, file.ranges()));
      } else if (!kept.isEmpty()) {
        result
            .files()
            .add(
                ChangelogFileWriter.copyRanges(
                    source, kept, target, name, ChangelogFileWriter.NO_RATE_LIMIT));
      }
    }
    for (Base base : bases) {
      List<Base.BaseFile> copies = new ArrayList<>();
      for (Base.BaseFile file : base.files()) {
        String name = names.newBaseName();
        copyObject(source, file.name(), file.length(), target, name);
        copies.add(
            new Base.BaseFile(
                name, file.length(), file.rowCount(), file.startOffset(), file.endOffset()));
      }
      result.bases().add(new Base(base.bucket(), base.endOffset(), base.timestamp(), 0, copies));
    }
    return result;
  }

  private List<OffsetRange> findKeptRanges(ChangelogFile file) {
    List<OffsetRange> kept = new ArrayList<>();
    for (FileRange range : file.ranges()) {
      long endOffset = Math.min(range.endOffset(), point.endOffsets()[range.bucket()]);
      if (endOffset > range.startOffset()) {
        kept.add(new OffsetRange(range.bucket(), range.startOffset(), endOffset));
      }
    }
    return kept;
  }

  private static void copyObject(
      RangeIndex source, String sourceName, long length, TableStore target, String targetName)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(length, BUFFER_BYTES)];
    try (RangeSource input = source.createOpener().open(sourceName, length);
        OutputStream output = target.getBlobStore().create(target.getBlobName(targetName))) {
      for (long position = 0; position < length; position += buffer.length) {
        int count = (int) Math.min(buffer.length, length - position);
        input.readFully(position, buffer, 0, count);
        output.write(buffer, 0, count);
      }
    }
  }
}
