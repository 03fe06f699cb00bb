package io.lodestar.history.maintenance;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.RangeSource;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies {@code files} and {@code bases} to the directory of the table {@code targetUuid}. A file
 * that extends beyond the restore point is rewritten without those changes. Every copy is read back
 * and verified, and a damaged base is recomputed.
 */
public record CopyTask(
    RestorePoint point, UUID targetUuid, List<ChangelogFile> files, List<Base> bases)
    implements MaintenanceTask {
  private static final Logger LOG = LoggerFactory.getLogger(CopyTask.class);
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
        FileRange range = file.ranges().getFirst();
        copyFile(
            source.getStore(),
            new FileSlice(
                source.getStore().getLocation(file.name()),
                file.length(),
                range.bucket(),
                range.startOffset(),
                range.endOffset()),
            target,
            name);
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
      List<Base.BaseFile> copies;
      try {
        copies = copyBaseFiles(source.getStore(), base, target, names);
      } catch (UnreadableFileException e) {
        LOG.warn("Cannot copy a base: {}", e.getMessage());
        source
            .getStore()
            .reportUnreadableBases(ImmutableSortedMap.of(base.bucket(), base.endOffset()));
        copies = BaseFiles.recomputeFiles(source, base, e, target, names);
      }
      result.bases().add(base.withFiles(copies));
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

  private static List<Base.BaseFile> copyBaseFiles(
      TableStore source, Base base, TableStore target, ObjectNames names) throws IOException {
    List<FileSlice> slices = source.getSlices(base.bucket(), base.files());
    List<Base.BaseFile> copies = new ArrayList<>();
    for (Base.BaseFile file : base.files()) {
      String name = names.newBaseName();
      copyFile(source, slices.get(copies.size()), target, name);
      copies.add(
          new Base.BaseFile(
              name, file.length(), file.rowCount(), file.startOffset(), file.endOffset()));
    }
    return copies;
  }

  /** Copies and verifies the whole file that holds {@code slice}. */
  private static void copyFile(
      TableStore source, FileSlice slice, TableStore target, String targetName) throws IOException {
    long length = slice.fileLength();
    byte[] buffer = new byte[(int) Math.min(length, BUFFER_BYTES)];
    try {
      try (RangeSource input = source.createOpener().open(slice.location(), length);
          OutputStream output = target.getBlobStore().create(target.getBlobName(targetName))) {
        for (long position = 0; position < length; position += buffer.length) {
          int count = (int) Math.min(buffer.length, length - position);
          input.readFully(position, buffer, 0, count);
          output.write(buffer, 0, count);
        }
      }
      FileVerifier.verifyFile(
          target.createOpener(),
          new FileSlice(
              target.getLocation(targetName),
              length,
              slice.bucket(),
              slice.startOffset(),
              slice.endOffset()));
    } catch (IOException e) {
      // If the original is damaged, the error must name that file and not its copy.
      FileVerifier.verifyFile(source.createOpener(), slice);
      throw new IOException("cannot copy " + slice.getFileName() + ": " + e.getMessage(), e);
    }
  }
}
