package io.lodestar.history.restore;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangelogReader;
import io.lodestar.parquet.RangeSource;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Gives a new table its own copy of another's history, by replaying it as commits with markers. The
 * controller adopts the last marker when the table is created. Blocks.
 */
public final class HistoryCopier {
  private static final int COPY_BUFFER_BYTES = 8 << 20;

  private final RangeIndex source;
  private final Head sourceHead;
  private final TableStore target;
  private final TableInfo table;
  private final long baseMinChanges;
  private final long nowMicros;
  private final RandomGenerator random;
  private final ObjectNames names;
  private final byte[] buffer = new byte[COPY_BUFFER_BYTES];

  /** Creates a copier to the table {@code table}, whose directory is {@code target}. */
  public HistoryCopier(
      RangeIndex source,
      TableStore target,
      TableInfo table,
      long baseMinChanges,
      long nowMicros,
      long seed) {
    this.source = source;
    this.target = target;
    this.table = table;
    this.baseMinChanges = baseMinChanges;
    this.nowMicros = nowMicros;
    sourceHead = source.getHead();
    random = new SplittableRandom(seed);
    names = new ObjectNames(0, random.nextLong());
  }

  /**
   * Copies the tiered changes whose timestamps are at most {@code maxTimestamp}, and their bases.
   *
   * @throws IllegalArgumentException if the table's state at that time has expired
   */
  public Head copyHistory(long maxTimestamp) throws IOException {
    long[] endOffsets = new long[table.bucketCount()];
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      endOffsets[bucket] = findEndOffset(bucket, maxTimestamp);
    }
    Head head = commitUpdate(createStartHead(), new HistoryUpdate.AppendFiles(List.of()));
    for (Segment segment : sourceHead.segments()) {
      List<ChangelogFile> files = copyFiles(segment, endOffsets);
      if (!files.isEmpty()) {
        head = commitUpdate(head, new HistoryUpdate.AppendFiles(files, segment.compacted()));
      }
    }
    for (int pageNumber : sourceHead.basePages().keySet()) {
      List<Base> bases = new ArrayList<>();
      for (Base base : source.getStore().readBasePage(sourceHead, pageNumber).bases()) {
        if (base.endOffset() <= endOffsets[base.bucket()]) {
          bases.add(copyBase(base));
        }
      }
      head = commitUpdate(head, new HistoryUpdate.AddBases(bases));
    }
    checkState(
        Arrays.equals(head.tiered().offsets(), endOffsets),
        "the copy of table '%s' does not end at the expected offsets",
        sourceHead.table().name());
    return head;
  }

  private long findEndOffset(int bucket, long maxTimestamp) throws IOException {
    if (sourceHead.tiered().timestamps()[bucket] <= maxTimestamp) {
      return sourceHead.tiered().offsets()[bucket];
    }
    Base earliestBase = source.findEarliestBase(bucket);
    if (earliestBase != null && earliestBase.timestamp() > maxTimestamp) {
      throw new IllegalArgumentException(
          String.format(
              "retention has removed the history of bucket %d before %s",
              bucket, Timestamps.toInstant(earliestBase.timestamp())));
    }
    FileRange range = requireNonNull(source.findEntryByTime(bucket, maxTimestamp + 1)).range();
    if (range.minTimestamp() > maxTimestamp) {
      return range.startOffset();
    }
    var offsets = new OffsetRange(bucket, range.startOffset(), range.endOffset());
    return ChangelogReader.findOffset(
        source.createOpener(), source.findSlices(offsets).getFirst(), maxTimestamp + 1);
  }

  /** Returns an empty history that ends where the source's oldest segment starts. */
  private Head createStartHead() {
    long[] offsets = sourceHead.tiered().offsets().clone();
    if (!sourceHead.segments().isEmpty()) {
      Segment oldest = sourceHead.segments().getFirst();
      offsets = source.getStore().readFrontier(oldest).offsets().clone();
      for (ChangelogFile file : source.getStore().readIndex(oldest).getFiles()) {
        for (FileRange range : file.ranges()) {
          offsets[range.bucket()] -= range.countChanges();
        }
      }
    }
    long[] timestamps = new long[offsets.length];
    for (int bucket = 0; bucket < offsets.length; bucket++) {
      Base base = source.findEarliestBase(bucket);
      timestamps[bucket] =
          base != null && base.endOffset() == offsets[bucket] ? base.timestamp() : 0;
    }
    return Head.createEmpty(
        table, sourceHead.earliestOffsets(), new Frontier(offsets, timestamps), nowMicros);
  }

  private List<ChangelogFile> copyFiles(Segment segment, long[] endOffsets) throws IOException {
    List<ChangelogFile> copies = new ArrayList<>();
    for (ChangelogFile file : source.getStore().readIndex(segment).getFiles()) {
      List<OffsetRange> kept = new ArrayList<>();
      for (FileRange range : file.ranges()) {
        long endOffset = Math.min(range.endOffset(), endOffsets[range.bucket()]);
        if (endOffset > range.startOffset()) {
          kept.add(new OffsetRange(range.bucket(), range.startOffset(), endOffset));
        }
      }
      String name = names.newChangelogName();
      if (kept.stream().mapToLong(OffsetRange::countChanges).sum() == file.countChanges()) {
        copyObject(file.name(), file.length(), name);
        copies.add(new ChangelogFile(name, file.length(), 0, file.ranges()));
      } else if (!kept.isEmpty()) {
        copies.add(ChangelogFileWriter.copyRanges(source, kept, target, name));
      }
    }
    return copies;
  }

  private Base copyBase(Base base) throws IOException {
    List<Base.BaseFile> copies = new ArrayList<>();
    for (Base.BaseFile file : base.files()) {
      String name = names.newBaseName();
      copyObject(file.name(), file.length(), name);
      copies.add(
          new Base.BaseFile(
              name, file.length(), file.rowCount(), file.startOffset(), file.endOffset()));
    }
    return new Base(base.bucket(), base.endOffset(), base.timestamp(), 0, copies);
  }

  private void copyObject(String sourceName, long length, String targetName) throws IOException {
    try (RangeSource input = source.createOpener().open(sourceName, length);
        OutputStream output = target.getBlobStore().create(target.getBlobName(targetName))) {
      for (long position = 0; position < length; position += buffer.length) {
        int count = (int) Math.min(buffer.length, length - position);
        input.readFully(position, buffer, 0, count);
        output.write(buffer, 0, count);
      }
    }
  }

  private Head commitUpdate(Head parent, HistoryUpdate update) {
    var context =
        new Commit.Context(target, baseMinChanges, table, Set.of(), nowMicros, random.nextLong());
    Commit commit = Commit.write(parent, update, context);
    target.writeMarker(commit.createMarker());
    return commit.head();
  }
}
