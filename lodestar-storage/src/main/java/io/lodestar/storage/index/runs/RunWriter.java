package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.RowIterator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes the runs of one flush or merge job. Small runs share a file and so an fsync; a large run
 * gets a file of its own, whose space is freed as soon as the run is merged.
 */
final class RunWriter implements AutoCloseable {
  private static final long MAX_SHARED_FILE_LENGTH = 4 << 20;

  /**
   * The runs of one flush of fully cached buckets are superseded together, so more share a file.
   */
  private static final long MAX_UNCACHED_FILE_LENGTH = 64 << 20;

  private static final int WRITE_LENGTH = DiskScheduler.REQUEST_LENGTH;

  private static final int BLOCK_LENGTH = RunDescriptor.PAGE_LENGTH;

  /** Aligned blocks halve the pages that a lookup reads. Long rows would waste too much space. */
  private static final int MAX_PADDING_LENGTH = 512;

  private static final byte[] PADDING = new byte[MAX_PADDING_LENGTH];

  private final RunDirectory directory;
  private final boolean bypassesCache;
  private final BlockIndexCache blockIndexes;
  private final long initialDiskBytes;
  private final ByteWriter buffer = new ByteWriter(4096);
  private final CRC32C checksum = new CRC32C();
  private final LongArrayList lastSortKeys = new LongArrayList();
  private final LongArrayList blockEnds = new LongArrayList();
  private final List<Run> runs = new ArrayList<>();
  private @Nullable RunFile file;

  private long writtenLength;

  private long runPosition;
  private int targetBlockLength;
  private long rowCount;
  private @Nullable BloomFilter filter;
  private int blockOffset;

  /** The offset in the buffer that the rows of the current block should not exceed. */
  private int blockLimit;

  private long lastSortKey;

  /**
   * {@code bypassesCache} saves the page cache's CPU and memory if no lookup will read the runs.
   */
  RunWriter(RunDirectory directory, BlockIndexCache blockIndexes, boolean bypassesCache) {
    this.blockIndexes = blockIndexes;
    initialDiskBytes = directory.getTotalLength();
    this.bypassesCache = bypassesCache;
    this.directory = directory;
  }

  long getWrittenLength() {
    return writtenLength;
  }

  /** Starts a run, with a filter of {@code filterWordCount} words unless that is zero. */
  void beginRun(long expectedLength, int filterWordCount) throws IOException {
    long maxFileLength = bypassesCache ? MAX_UNCACHED_FILE_LENGTH : MAX_SHARED_FILE_LENGTH;
    if (file != null && getPosition() + expectedLength > maxFileLength) {
      finishFile();
    }
    if (file == null) {
      file = directory.createFile(bypassesCache);
    }
    runPosition = getPosition();
    targetBlockLength = blockIndexes.chooseBlockLength(initialDiskBytes + expectedLength);
    rowCount = 0;
    filter = filterWordCount == 0 ? null : new BloomFilter(filterWordCount, 0);
    lastSortKeys.clear();
    blockEnds.clear();
  }

  /** Appends the current row of {@code source}. */
  void addRow(RowIterator source) throws IOException {
    long sortKey = source.getSortKey();
    int length = source.getLength();
    checkState(
        rowCount == 0 || sortKey >= lastSortKey,
        "sortKey=%s follows lastSortKey=%s",
        sortKey,
        lastSortKey);
    if (rowCount == 0) {
      beginBlock(length);
    } else if (buffer.getLength() + length > blockLimit && sortKey != lastSortKey) {
      endBlock();
      long position = getPosition();
      buffer.writeBytes(
          PADDING,
          0,
          (int) (RunDescriptor.alignBlockStart(position, MAX_PADDING_LENGTH) - position));
      beginBlock(length);
    }
    buffer.writeBytes(source.getArray(), source.getOffset(), length);
    lastSortKey = sortKey;
    rowCount++;
    if (filter != null) {
      filter.addHash(BloomFilter.hashSortKey(sortKey));
    }
  }

  void endRun(byte[] state, long generation, @Nullable KeyRange range) throws IOException {
    if (rowCount > 0) {
      endBlock();
    }
    long dataLength = getPosition() - runPosition;
    writeWords(lastSortKeys.elements(), lastSortKeys.size());
    writeWords(blockEnds.elements(), blockEnds.size());
    long[] filterWords = filter == null ? new long[0] : filter.getWords();
    writeWords(filterWords, filterWords.length);
    int stateOffset = buffer.getLength();
    buffer.writeBytes(state);
    endSection(stateOffset);
    RunFile runFile = requireNonNull(file);
    RunDescriptor descriptor =
        new RunDescriptor(
            runFile.getId(),
            runPosition,
            dataLength,
            rowCount,
            blockEnds.size(),
            filterWords.length,
            state.length,
            MAX_PADDING_LENGTH,
            range);
    BlockIndex blockIndex =
        BlockIndex.create(runFile, descriptor, lastSortKeys.elements(), blockEnds.elements());
    runs.add(new Run(runFile, descriptor, generation, blockIndex, filter));
  }

  /** Syncs the runs and returns them in order. The caller takes over their references. */
  List<Run> finish() throws IOException {
    if (file != null) {
      finishFile();
    }
    List<Run> finishedRuns = List.copyOf(runs);
    runs.clear();
    return finishedRuns;
  }

  /** Deletes what {@link #finish} has not returned. */
  @Override
  public void close() {
    runs.forEach(Run::release);
    runs.clear();
    if (file != null) {
      file.release();
      file = null;
    }
  }

  private long getPosition() {
    return requireNonNull(file).getLength() + buffer.getLength();
  }

  /** Starts a block that ends at a page boundary. */
  private void beginBlock(int firstRowLength) {
    blockOffset = buffer.getLength();
    long minEnd = getPosition() + firstRowLength + RunFile.CHECKSUM_LENGTH;
    long end =
        RunDescriptor.alignBlockStart(minEnd, BLOCK_LENGTH) + targetBlockLength - BLOCK_LENGTH;
    blockLimit = blockOffset + (int) (end - getPosition()) - RunFile.CHECKSUM_LENGTH;
  }

  private void endBlock() throws IOException {
    endSection(blockOffset);
    lastSortKeys.add(lastSortKey);
    blockEnds.add(getPosition());
  }

  private void endSection(int offset) throws IOException {
    RunFile runFile = requireNonNull(file);
    checksum.reset();
    checksum.update(buffer.getArray(), offset, buffer.getLength() - offset);
    buffer.writeInt(runFile.finishChecksum(checksum, runFile.getLength() + offset));
    if (buffer.getLength() >= WRITE_LENGTH) {
      writeBuffer();
    }
  }

  private void writeWords(long[] words, int wordCount) throws IOException {
    long position = getPosition();
    checksum.reset();
    for (int i = 0; i < wordCount; ) {
      if (buffer.getLength() >= WRITE_LENGTH) {
        writeBuffer();
      }
      int offset = buffer.getLength();
      while (i < wordCount && buffer.getLength() < WRITE_LENGTH) {
        buffer.writeLong(words[i++]);
      }
      checksum.update(buffer.getArray(), offset, buffer.getLength() - offset);
    }
    buffer.writeInt(requireNonNull(file).finishChecksum(checksum, position));
  }

  private void writeBuffer() throws IOException {
    RunFile runFile = requireNonNull(file);
    runFile.append(buffer.getArray(), buffer.getLength());
    writtenLength += buffer.getLength();
    buffer.clear();
    runFile.writeBack();
  }

  private void finishFile() throws IOException {
    RunFile runFile = requireNonNull(file);
    writeBuffer();
    runFile.sync();
    if (bypassesCache) {
      directory.reopenFile(runFile);
    }
    file = null;
    runFile.release();
  }
}
