package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.SymbolTable;
import org.jspecify.annotations.Nullable;

/**
 * The location of a run, as the manifest stores it. A run consists of row blocks, the block index,
 * the filter and the bucket's state.
 *
 * @param dataLength the length of the row blocks
 * @param filterWordCount zero if the run has no filter
 * @param range not null for a range run; see {@link RunLists}
 */
record RunDescriptor(
    long fileId,
    long position,
    long dataLength,
    long rowCount,
    int filterWordCount,
    int stateLength,
    @Nullable KeyRange range,
    Layout layout) {

  /** The fields that depend on the run's format. */
  sealed interface Layout {
    /** Returns the length of the block index, with its checksums. */
    long getIndexLength();
  }

  /**
   * Format 4.
   *
   * @param rowLength the length of the rows once they are decoded
   * @param pagesLength the length of the block index's pages, with their checksums
   * @param symbolFileId the file with the values' {@link SymbolTable}, or 0 if they have none
   */
  record PagedLayout(long rowLength, long pagesLength, int directoryLength, long symbolFileId)
      implements Layout {
    @Override
    public long getIndexLength() {
      return pagesLength + directoryLength + RunFile.CHECKSUM_LENGTH;
    }
  }

  /**
   * Formats 1 to 3.
   *
   * @param maxPaddingLength a block starts at the next page if at most this many bytes are skipped
   */
  record LegacyLayout(int blockCount, int maxPaddingLength) implements Layout {
    @Override
    public long getIndexLength() {
      return 2 * getSectionLength(blockCount);
    }
  }

  boolean isLegacy() {
    return layout instanceof LegacyLayout;
  }

  /** Returns the length of the decoded rows. That of a legacy run includes its padding. */
  long getRowLength() {
    return layout instanceof PagedLayout paged ? paged.rowLength() : dataLength;
  }

  long getSymbolFileId() {
    return layout instanceof PagedLayout paged ? paged.symbolFileId() : 0;
  }

  long getIndexPosition() {
    return position + dataLength;
  }

  long getFilterPosition() {
    return getIndexPosition() + layout.getIndexLength();
  }

  long getStatePosition() {
    return getFilterPosition() + getSectionLength(filterWordCount);
  }

  long getTotalLength() {
    return getStatePosition() + stateLength + RunFile.CHECKSUM_LENGTH - position;
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(fileId);
    output.writeVarLong(position);
    output.writeVarLong(dataLength);
    output.writeVarLong(rowCount);
    output.writeVarInt(layout instanceof LegacyLayout legacy ? legacy.blockCount() : 0);
    output.writeVarInt(filterWordCount);
    output.writeVarInt(stateLength);
    output.writeVarInt(layout instanceof LegacyLayout legacy ? legacy.maxPaddingLength() : 0);
    output.writeBoolean(range != null);
    if (range != null) {
      range.write(output);
    }
    output.writeBoolean(!isLegacy());
    if (layout instanceof PagedLayout paged) {
      output.writeVarLong(paged.rowLength());
      output.writeVarLong(paged.pagesLength());
      output.writeVarInt(paged.directoryLength());
      output.writeVarLong(paged.symbolFileId());
    }
  }

  static RunDescriptor readFrom(ByteReader input, int formatVersion) {
    long fileId = input.readVarLong();
    long position = input.readVarLong();
    long dataLength = input.readVarLong();
    long rowCount = input.readVarLong();
    int blockCount = input.readVarInt();
    int filterWordCount = input.readVarInt();
    int stateLength = input.readVarInt();
    int maxPaddingLength = formatVersion == 1 ? 0 : input.readVarInt();
    KeyRange range = formatVersion >= 3 && input.readBoolean() ? KeyRange.read(input) : null;
    Layout layout =
        formatVersion >= 4 && input.readBoolean()
            ? new PagedLayout(
                input.readVarLong(), input.readVarLong(), input.readVarInt(), input.readVarLong())
            : new LegacyLayout(blockCount, maxPaddingLength);
    return new RunDescriptor(
        fileId, position, dataLength, rowCount, filterWordCount, stateLength, range, layout);
  }

  /** Returns the length of {@code wordCount} longs and their checksum. */
  static long getSectionLength(int wordCount) {
    return (long) wordCount * Long.BYTES + RunFile.CHECKSUM_LENGTH;
  }
}
