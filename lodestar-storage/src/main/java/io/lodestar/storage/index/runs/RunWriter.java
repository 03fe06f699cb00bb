package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.SymbolTable;
import io.lodestar.storage.index.engine.ValueFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  /** Keeps one large value from being the whole sample. */
  private static final int MAX_SAMPLED_VALUE_LENGTH = 8 << 10;

  private final RunDirectory directory;
  private final boolean bypassesCache;
  private final ByteWriter encodedValue = new ByteWriter(0);
  private final ByteWriter filteredValue = new ByteWriter(0);
  private final ByteWriter decodedRow = new ByteWriter(0);
  private final List<Run> runs = new ArrayList<>();
  private @Nullable SectionWriter output;
  private long writtenLength;

  // The state of the current run.
  private @Nullable BlockWriter blocks;
  private @Nullable BloomFilter filter;
  private @Nullable SymbolTable symbols;
  private @Nullable RunFile symbolFile;
  private @Nullable TableCompressor compressor;
  private @Nullable ValueFilter valueFilter;

  /** Not null while {@link #compressor} needs a sample, which may span the runs of its table. */
  private @Nullable ByteWriter sample;

  /**
   * {@code bypassesCache} saves the page cache's CPU and memory if no lookup will read the runs.
   */
  RunWriter(RunDirectory directory, boolean bypassesCache) {
    this.bypassesCache = bypassesCache;
    this.directory = directory;
  }

  /** Returns the length of the finished files. */
  long getWrittenLength() {
    return writtenLength;
  }

  /**
   * Starts a run, with a filter of {@code filterWordCount} words unless that is zero.
   *
   * @param runSymbols the current or earlier symbols of {@code tableCompressor}
   */
  void beginRun(
      long expectedLength,
      int filterWordCount,
      TableCompressor tableCompressor,
      @Nullable StoredSymbols runSymbols)
      throws IOException {
    long maxFileLength = bypassesCache ? MAX_UNCACHED_FILE_LENGTH : MAX_SHARED_FILE_LENGTH;
    if (output != null && output.getPosition() + expectedLength > maxFileLength) {
      finishFile();
    }
    symbols = runSymbols == null ? null : runSymbols.getTable();
    symbolFile = runSymbols == null ? null : runSymbols.retainFile(directory);
    if (output == null) {
      output = new SectionWriter(directory.createFile(bypassesCache));
    }
    blocks = new BlockWriter(output);
    filter = filterWordCount == 0 ? null : new BloomFilter(filterWordCount, 0);
    if (sample == null || !tableCompressor.equals(compressor)) {
      sample = tableCompressor.needsSample() ? new ByteWriter(0) : null;
    }
    compressor = tableCompressor;
    valueFilter = tableCompressor.getFilter();
  }

  /** Appends a row in {@link RowLayout}. */
  void addRow(byte[] array, int offset) throws IOException {
    int keyOffset = offset + RowLayout.HEADER_LENGTH;
    int keyLength = RowLayout.getKeyLength(array, offset);
    int length = RowLayout.getValueLength(array, offset);
    long sortKey = RowLayout.getSortKey(array, offset);
    // Readers compute the low half again.
    checkArgument(
        (int) sortKey == (int) RowLayout.hashKey(array, keyOffset, keyLength),
        "sortKey=%s is not that of its key",
        sortKey);
    filteredValue.clear();
    if (valueFilter != null
        && length > 0
        && valueFilter.tryFilterValue(array, keyOffset + keyLength, filteredValue)) {
      encodeRow(array, offset, filteredValue.getArray(), 0, filteredValue.getLength());
    } else {
      encodeRow(array, offset, array, keyOffset + keyLength, length);
    }
  }

  private void encodeRow(byte[] row, int offset, byte[] value, int valueOffset, int length)
      throws IOException {
    if (sample != null) {
      sampleValue(sample, value, valueOffset, length);
    }
    if (symbols == null || length == 0) {
      appendRow(row, offset, value, valueOffset, length, length);
    } else {
      encodedValue.clear();
      symbols.encodeValue(value, valueOffset, length, encodedValue);
      appendRow(row, offset, encodedValue.getArray(), 0, encodedValue.getLength(), length);
    }
  }

  /** Like {@link #addRow}, for a row whose value is already encoded with the run's symbols. */
  void addEncodedRow(byte[] array, int offset) throws IOException {
    int length = RowLayout.getValueLength(array, offset);
    if (symbols == null || length == 0) {
      addRow(array, offset);
    } else if (valueFilter != null) {
      decodedRow.clear();
      symbols.decodeRow(array, offset, decodedRow);
      addRow(decodedRow.getArray(), 0);
    } else {
      int valueOffset = offset + RowLayout.getLength(array, offset) - length;
      int decodedLength = SymbolTable.getDecodedLength(array, valueOffset);
      appendRow(array, offset, array, valueOffset, length, decodedLength);
    }
  }

  void endRun(byte[] state, long generation, @Nullable KeyRange range) throws IOException {
    SectionWriter sections = requireNonNull(output);
    BlockWriter runBlocks = requireNonNull(blocks);
    RunDescriptor.PagedLayout layout =
        runBlocks.finish(symbolFile == null ? 0 : symbolFile.getId());
    long[] filterWords = filter == null ? new long[0] : filter.getWords();
    sections.writeWordSection(filterWords);
    sections.writeSection(state);
    var descriptor =
        new RunDescriptor(
            sections.getFile().getId(),
            runBlocks.getPosition(),
            runBlocks.getDataLength(),
            runBlocks.getRowCount(),
            filterWords.length,
            state.length,
            range,
            layout);
    runs.add(
        new Run(
            sections.getFile(),
            descriptor,
            generation,
            runBlocks.createIndex(descriptor),
            filter,
            symbols,
            symbolFile));
    runs.getLast().erasureNumber = requireNonNull(compressor).getErasureNumber();
    compressor.recordWrittenRows(layout.rowLength());
    releaseSymbolFile();
  }

  /** Syncs the runs and returns them in order. The caller takes over their references. */
  List<Run> finish() throws IOException {
    if (output != null) {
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
    releaseSymbolFile();
    if (output != null) {
      output.getFile().release();
      output = null;
    }
  }

  private void appendRow(
      byte[] row, int offset, byte[] value, int valueOffset, int valueLength, int decodedLength)
      throws IOException {
    requireNonNull(blocks).addRow(row, offset, value, valueOffset, valueLength, decodedLength);
    if (filter != null) {
      filter.addHash(BloomFilter.hashSortKey(RowLayout.getSortKey(row, offset)));
    }
  }

  private void sampleValue(ByteWriter values, byte[] array, int offset, int length) {
    values.writeBytes(array, offset, Math.min(length, MAX_SAMPLED_VALUE_LENGTH));
    if (values.getLength() >= TableCompressor.SAMPLE_LENGTH) {
      sample = null;
      requireNonNull(compressor).evaluateSample(values.getArray());
    }
  }

  private void releaseSymbolFile() {
    if (symbolFile != null) {
      symbolFile.release();
      symbolFile = null;
    }
  }

  private void finishFile() throws IOException {
    RunFile file = requireNonNull(output).getFile();
    output.finish();
    directory.openHandles(file);
    writtenLength += file.getLength();
    output = null;
    file.release();
  }
}
