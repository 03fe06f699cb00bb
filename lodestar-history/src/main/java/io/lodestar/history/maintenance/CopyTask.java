package io.lodestar.history.maintenance;

import com.google.common.collect.ImmutableSortedMap;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.FileSlice;
import io.lodestar.parquet.FileVerifier;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.RangeSource;
import io.lodestar.parquet.UnreadableFileException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies {@code files} and {@code bases} of a restored table into its own directory. Every copy is
 * read back and verified. A damaged base is recomputed.
 *
 * <p>The source's files are pinned, but a cluster of an earlier release ignores another cluster's
 * pins. The changes of a file that it has compacted and collected meanwhile are read through its
 * newest head.
 *
 * @param maxBytesPerSecond the limit on writing, or {@link ChangelogFileWriter#NO_RATE_LIMIT}
 */
public record CopyTask(
    TableInfo table,
    long stamp,
    List<ChangelogFile> files,
    List<Base> bases,
    long maxBytesPerSecond)
    implements MaintenanceTask {
  private static final Logger LOG = LoggerFactory.getLogger(CopyTask.class);
  private static final int BUFFER_BYTES = 8 << 20;

  @Override
  public Result run(HistoryReader reader, long seed) throws IOException {
    TableStore store = reader.getStore().getTable(table.uuid());
    return TaskCheckpoint.runOnce(
        store, stamp, List.of(files, bases), () -> copyFiles(reader, store, seed));
  }

  private Result copyFiles(HistoryReader reader, TableStore store, long seed) throws IOException {
    List<String> targetNames = new ArrayList<>();
    var names = new ObjectNames(stamp, seed, targetNames::add);
    var result = new Result(new ArrayList<>(), new ArrayList<>());
    try {
      for (ChangelogFile file : files) {
        result.files().addAll(copyChangelogFile(reader, store, file, names));
      }
      for (Base base : bases) {
        result.bases().add(base.withFiles(copyBase(reader, store, base, names)));
      }
      return result;
    } catch (IOException | RuntimeException failure) {
      // A preparing restore has no collection, and each retry uses new names.
      try {
        store.delete(targetNames);
      } catch (RuntimeException e) {
        LOG.warn("Cannot delete the files of a failed copy of {}: {}", table.uuid(), e.toString());
      }
      throw failure;
    }
  }

  private List<ChangelogFile> copyChangelogFile(
      HistoryReader reader, TableStore store, ChangelogFile file, ObjectNames names)
      throws IOException {
    FileRange first = file.ranges().getFirst();
    var slice =
        new FileSlice(
            store.getLocation(file.name()),
            file.length(),
            first.bucket(),
            first.startOffset(),
            first.endOffset());
    try {
      String name = names.newChangelogName();
      copyFile(store, slice, name);
      return List.of(file.withName(name));
    } catch (UnreadableFileException e) {
      RangeIndex owner = findOwnerIndex(reader, file.name());
      List<OffsetRange> ranges = file.ranges().stream().map(FileRange::toOffsetRange).toList();
      if (owner == null || !hasChanges(owner, ranges)) {
        throw e;
      }
      return ChangelogFileWriter.copyRanges(owner, ranges, store, names, maxBytesPerSecond);
    }
  }

  private List<Base.BaseFile> copyBase(
      HistoryReader reader, TableStore store, Base base, ObjectNames names) throws IOException {
    List<FileSlice> slices = store.getSlices(base.bucket(), base.files());
    List<Base.BaseFile> copies = new ArrayList<>();
    try {
      for (Base.BaseFile file : base.files()) {
        String name = names.newBaseName();
        copyFile(store, slices.get(copies.size()), name);
        copies.add(file.withName(name));
      }
      return copies;
    } catch (UnreadableFileException damage) {
      LOG.warn("Cannot copy a base: {}", damage.getMessage());
      return recomputeBase(reader, store, base, damage, names);
    }
  }

  private List<Base.BaseFile> recomputeBase(
      HistoryReader reader, TableStore store, Base base, IOException damage, ObjectNames names)
      throws IOException {
    String borrowedName = base.files().getFirst().name();
    reader
        .getStore()
        .getTable(ObjectNames.parseOwner(borrowedName))
        .reportUnreadableBases(ImmutableSortedMap.of(base.bucket(), base.endOffset()));
    try {
      return BaseFiles.recomputeFiles(reader.openIndex(table), base, damage, store, names);
    } catch (LostBaseException | UnreadableFileException e) {
      RangeIndex owner = findOwnerIndex(reader, borrowedName);
      if (owner == null) {
        throw e;
      }
      return BaseFiles.recomputeFiles(owner, base, damage, store, names);
    }
  }

  /**
   * Returns the newest history of the table that holds the file {@code name}, or null. Files are
   * written with its columns, so it is unusable once it has a column that this table lacks.
   */
  private @Nullable RangeIndex findOwnerIndex(HistoryReader reader, String name) {
    TableStore owner = reader.getStore().getTable(ObjectNames.parseOwner(name));
    Head head = owner.findLatestHead();
    return head == null
            || head.table().schema().conflictsWith(table.schema())
            || head.table().schema().getColumnCount() > table.schema().getColumnCount()
        ? null
        : new RangeIndex(owner, head);
  }

  private static boolean hasChanges(RangeIndex index, List<OffsetRange> ranges) {
    return ranges.stream()
        .allMatch(
            range -> range.startOffset() >= index.getHead().earliestOffsets()[range.bucket()]);
  }

  /** Copies and verifies the whole file that holds {@code slice}. */
  private void copyFile(TableStore store, FileSlice slice, String targetName) throws IOException {
    long length = slice.fileLength();
    byte[] buffer = new byte[(int) Math.min(length, BUFFER_BYTES)];
    try {
      try (RangeSource input = store.createOpener().open(slice.location(), length);
          OutputStream output =
              ChangelogFileWriter.createOutput(store, targetName, maxBytesPerSecond)) {
        for (long position = 0; position < length; position += buffer.length) {
          int count = (int) Math.min(buffer.length, length - position);
          input.readFully(position, buffer, 0, count);
          output.write(buffer, 0, count);
        }
      }
      FileVerifier.verifyFile(
          store.createOpener(),
          new FileSlice(
              store.getLocation(targetName),
              length,
              slice.bucket(),
              slice.startOffset(),
              slice.endOffset()));
    } catch (IOException e) {
      // If the original is damaged, the error must name that file and not its copy.
      FileVerifier.verifyFile(store.createOpener(), slice);
      throw new IOException("cannot copy " + slice.getFileName() + ": " + e.getMessage(), e);
    }
  }
}
