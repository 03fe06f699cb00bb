package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * The location of a run, as the manifest stores it. A run consists of row blocks, the block index,
 * the filter and the bucket's state, each followed by a checksum.
 *
 * @param dataLength the length of the row blocks with their checksums and padding
 * @param filterWordCount zero if the run has no filter
 * @param maxPaddingLength a block starts at the next page if at most this many bytes are skipped
 * @param range not null for a range run; see {@link RunLists}
 */
record RunDescriptor(
    long fileId,
    long position,
    long dataLength,
    long rowCount,
    int blockCount,
    int filterWordCount,
    int stateLength,
    int maxPaddingLength,
    @Nullable KeyRange range) {

  static final int PAGE_LENGTH = 4096;

  /** Returns where a block starts whose predecessor ends at {@code previousEnd}. */
  static long alignBlockStart(long previousEnd, int maxPaddingLength) {
    long paddingLength = -previousEnd & (PAGE_LENGTH - 1);
    return paddingLength <= maxPaddingLength ? previousEnd + paddingLength : previousEnd;
  }

  long getSortKeysPosition() {
    return position + dataLength;
  }

  long getBlockEndsPosition() {
    return getSortKeysPosition() + getSectionLength(blockCount);
  }

  long getFilterPosition() {
    return getBlockEndsPosition() + getSectionLength(blockCount);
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
    output.writeVarInt(blockCount);
    output.writeVarInt(filterWordCount);
    output.writeVarInt(stateLength);
    output.writeVarInt(maxPaddingLength);
    output.writeBoolean(range != null);
    if (range != null) {
      range.write(output);
    }
  }

  static RunDescriptor readFrom(ByteReader input, int formatVersion) {
    return new RunDescriptor(
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt(),
        input.readVarInt(),
        input.readVarInt(),
        formatVersion == 1 ? 0 : input.readVarInt(),
        formatVersion >= 3 && input.readBoolean() ? KeyRange.read(input) : null);
  }

  private static long getSectionLength(int wordCount) {
    return (long) wordCount * Long.BYTES + RunFile.CHECKSUM_LENGTH;
  }
}
