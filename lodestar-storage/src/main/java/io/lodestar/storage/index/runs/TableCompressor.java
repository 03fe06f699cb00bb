package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.SymbolTable;
import io.lodestar.storage.index.engine.ValueFilter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the next runs of one table on one shard are compressed. Writers offer it samples at
 * growing intervals, and it adopts new symbols if they are clearly better. Thread-safe.
 */
final class TableCompressor {
  /** Half of it trains the symbols, and the other half evaluates them. */
  static final int SAMPLE_LENGTH = 256 << 10;

  private static final long MIN_SAMPLING_INTERVAL = 8 << 20;
  private static final long MAX_SAMPLING_INTERVAL = 4L << 30;

  /** Merges must convert the older values, so a small gain is not worth a change. */
  private static final double MAX_ADOPTED_LENGTH_RATIO = 0.9;

  private static final int MAX_IMPORT_COUNT = 32;

  private final boolean isEnabled;
  private final long erasureNumber;
  private final @Nullable ValueFilter filter;

  /** The last symbols that came from peers, so that the ranges of one peer share theirs. */
  private final ArrayDeque<StoredSymbols> imports = new ArrayDeque<>(0);

  private volatile @Nullable StoredSymbols symbols;

  /** The length of the rows that were written since the start. */
  private long totalLength;

  private long nextSampleLength;
  private long recoveredFileId;

  /** A compressor that is not enabled never asks for a sample, and so never has symbols. */
  TableCompressor(boolean isEnabled, long erasureNumber, @Nullable ValueFilter filter) {
    this.erasureNumber = erasureNumber;
    this.filter = filter;
    this.isEnabled = isEnabled;
    nextSampleLength = isEnabled ? 0 : Long.MAX_VALUE;
  }

  /** Returns the number of the shard's last erasure before this compressor's first sample. */
  long getErasureNumber() {
    return erasureNumber;
  }

  /**
   * Returns the compressor for a merge of only some runs of a bucket. If they precede an erasure,
   * so does the output, and their replaced values must not become symbols.
   */
  TableCompressor limitTo(List<Run> inputs) {
    long minNumber = inputs.stream().mapToLong(run -> run.erasureNumber).min().orElseThrow();
    return minNumber >= erasureNumber
        ? this
        : new TableCompressor(/* isEnabled= */ false, minNumber, /* filter= */ null);
  }

  @Nullable ValueFilter getFilter() {
    return filter;
  }

  /** Returns null if new runs are not compressed. */
  @Nullable StoredSymbols getSymbols() {
    return symbols;
  }

  synchronized void adoptSymbols(long fileId, StoredSymbols recoveredSymbols) {
    if (fileId > recoveredFileId) {
      recoveredFileId = fileId;
      symbols = recoveredSymbols;
    }
  }

  /** Returns a peer's symbols for a run of this shard, or null if compression is off. */
  synchronized @Nullable StoredSymbols importSymbols(SymbolTable table) {
    if (!isEnabled) {
      return null;
    }
    for (StoredSymbols imported : imports) {
      if (Arrays.equals(imported.getTable().getSymbols(), table.getSymbols())) {
        return imported;
      }
    }
    if (imports.size() == MAX_IMPORT_COUNT) {
      imports.removeFirst();
    }
    imports.add(new StoredSymbols(table));
    if (symbols == null) {
      symbols = imports.getLast();
    }
    return imports.getLast();
  }

  synchronized boolean needsSample() {
    return totalLength >= nextSampleLength;
  }

  synchronized void recordWrittenRows(long rowLength) {
    totalLength += rowLength;
  }

  /** Takes about 20 ms of CPU time. {@code sample} has {@link #SAMPLE_LENGTH} bytes of values. */
  void evaluateSample(byte[] sample) {
    synchronized (this) {
      nextSampleLength =
          totalLength + Math.clamp(totalLength, MIN_SAMPLING_INTERVAL, MAX_SAMPLING_INTERVAL);
    }
    SymbolTable candidate = SymbolTrainer.trainTable(sample, SAMPLE_LENGTH / 2);
    StoredSymbols current = symbols;
    int currentLength =
        current == null ? SAMPLE_LENGTH / 2 : measureSecondHalf(current.getTable(), sample);
    if (measureSecondHalf(candidate, sample) <= MAX_ADOPTED_LENGTH_RATIO * currentLength) {
      symbols = new StoredSymbols(candidate);
    }
  }

  private static int measureSecondHalf(SymbolTable table, byte[] sample) {
    var output = new ByteWriter(SAMPLE_LENGTH);
    table.encodeValue(sample, SAMPLE_LENGTH / 2, SAMPLE_LENGTH / 2, output);
    return output.getLength();
  }
}
