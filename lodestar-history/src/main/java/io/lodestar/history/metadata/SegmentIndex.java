package io.lodestar.history.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.Checksums;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The range index of a {@link Segment}: for each bucket, its contiguous ranges and their files.
 * Ranges stay encoded until their bucket is read, so a cached index costs about its stored size.
 *
 * <pre>
 * index    = frontier body
 * frontier = version:byte bucketCount:varint (endOffset:varlong timestamp:long)* crc32c:int
 * body     = fileCount:varint (name:string length:varlong sequence:varlong)*
 *            (blockLength:varint block)* crc32c:int
 * block    = [startOffset:varlong (file:varint changeCount:varlong
 *            timestampGap:varlong duration:varlong)+]
 * </pre>
 */
public final class SegmentIndex {
  /** A range, and the file that holds it. */
  public record Entry(String fileName, long fileLength, FileRange range) {}

  /** The stored form, whose first {@code frontierLength} bytes can be decoded alone. */
  public record Encoded(byte[] bytes, int frontierLength) {}

  private record FileEntry(String name, long length, long sequence) {}

  private interface RangeConsumer {
    void accept(int file, FileRange range);
  }

  private static final int FORMAT_VERSION = 1;
  private static final int FILE_ENTRY_BYTES = 120;

  private final byte[] bytes;
  private final List<FileEntry> files = new ArrayList<>();
  private final int[] blockPositions;

  private SegmentIndex(byte[] bytes, int frontierLength) {
    this.bytes = bytes;
    blockPositions = new int[decodeFrontier(bytes, frontierLength).offsets().length];
    ByteReader reader = verifyChecksum(bytes, frontierLength, bytes.length);
    for (int count = reader.readCount(); count > 0; count--) {
      files.add(new FileEntry(reader.readString(), reader.readVarLong(), reader.readVarLong()));
    }
    for (int bucket = 0; bucket < blockPositions.length; bucket++) {
      blockPositions[bucket] = reader.getPosition();
      reader.skip(reader.readVarInt());
    }
  }

  public static SegmentIndex decode(byte[] bytes, int frontierLength) {
    return new SegmentIndex(bytes, frontierLength);
  }

  public static Frontier decodeFrontier(byte[] bytes, int frontierLength) {
    ByteReader reader = verifyChecksum(bytes, 0, frontierLength);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "range index has format version " + version + "; expected " + FORMAT_VERSION);
    }
    Frontier frontier = Frontier.createEmpty(reader.readCount());
    for (int bucket = 0; bucket < frontier.offsets().length; bucket++) {
      frontier.offsets()[bucket] = reader.readVarLong();
      frontier.timestamps()[bucket] = reader.readLong();
    }
    return frontier;
  }

  /** Encodes {@code files}, in any order. Each bucket's ranges must run up to {@code end}. */
  public static Encoded encode(List<ChangelogFile> files, Frontier end) {
    int bucketCount = end.offsets().length;
    var writer = new ByteWriter(1 << 12);
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarInt(bucketCount);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      writer.writeVarLong(end.offsets()[bucket]);
      writer.writeLong(end.timestamps()[bucket]);
    }
    writer.writeInt(computeChecksum(writer.getArray(), 0, writer.getLength()));
    int frontierLength = writer.getLength();

    List<List<NumberedRange>> rangesByBucket = createLists(bucketCount);
    writer.writeVarInt(files.size());
    for (int number = 0; number < files.size(); number++) {
      ChangelogFile file = files.get(number);
      writer.writeString(file.name());
      writer.writeVarLong(file.length());
      writer.writeVarLong(file.sequence());
      for (FileRange range : file.ranges()) {
        rangesByBucket.get(range.bucket()).add(new NumberedRange(number, range));
      }
    }
    var block = new ByteWriter();
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      block.clear();
      encodeBlock(rangesByBucket.get(bucket), end.offsets()[bucket], block);
      writer.writeSizedBytes(block.getArray(), 0, block.getLength());
    }
    writer.writeInt(computeChecksum(writer.getArray(), frontierLength, writer.getLength()));
    return new Encoded(writer.toByteArray(), frontierLength);
  }

  /** Returns the ranges of {@code bucket} in offset order. */
  public List<Entry> getEntries(int bucket) {
    List<Entry> entries = new ArrayList<>();
    decodeBlock(
        bucket,
        (file, range) ->
            entries.add(new Entry(files.get(file).name(), files.get(file).length(), range)));
    return entries;
  }

  public List<String> getFileNames() {
    return Lists.transform(files, FileEntry::name);
  }

  /** Returns the files that were encoded, in the same order. */
  public List<ChangelogFile> getFiles() {
    List<List<FileRange>> rangesByFile = createLists(files.size());
    for (int bucket = 0; bucket < blockPositions.length; bucket++) {
      decodeBlock(bucket, (file, range) -> rangesByFile.get(file).add(range));
    }
    List<ChangelogFile> result = new ArrayList<>();
    for (int number = 0; number < files.size(); number++) {
      FileEntry file = files.get(number);
      result.add(
          new ChangelogFile(file.name(), file.length(), file.sequence(), rangesByFile.get(number)));
    }
    return result;
  }

  byte[] getBytes() {
    return bytes;
  }

  int estimateMemoryBytes() {
    return bytes.length + files.size() * FILE_ENTRY_BYTES + blockPositions.length * Integer.BYTES;
  }

  private record NumberedRange(int file, FileRange range) {}

  private static void encodeBlock(List<NumberedRange> ranges, long endOffset, ByteWriter block) {
    if (ranges.isEmpty()) {
      return;
    }
    ranges.sort(Comparator.comparingLong(numbered -> numbered.range().startOffset()));
    long offset = ranges.getFirst().range().startOffset();
    long timestamp = 0;
    block.writeVarLong(offset);
    for (NumberedRange numbered : ranges) {
      FileRange range = numbered.range();
      checkArgument(range.startOffset() == offset, "%s does not start at %s", range, offset);
      block.writeVarInt(numbered.file());
      block.writeVarLong(range.countChanges());
      block.writeVarLong(range.minTimestamp() - timestamp);
      block.writeVarLong(range.maxTimestamp() - range.minTimestamp());
      offset = range.endOffset();
      timestamp = range.maxTimestamp();
    }
    checkArgument(
        offset == endOffset, "%s does not end at %s", ranges.getLast().range(), endOffset);
  }

  private void decodeBlock(int bucket, RangeConsumer consumer) {
    int position = blockPositions[bucket];
    var reader = new ByteReader(bytes, position, bytes.length - position);
    int length = reader.readVarInt();
    reader.wrap(bytes, reader.getPosition(), length);
    long offset = length == 0 ? 0 : reader.readVarLong();
    long timestamp = 0;
    while (reader.hasRemaining()) {
      int file = reader.readVarInt();
      long endOffset = offset + reader.readVarLong();
      long minTimestamp = timestamp + reader.readVarLong();
      timestamp = minTimestamp + reader.readVarLong();
      consumer.accept(file, new FileRange(bucket, offset, endOffset, minTimestamp, timestamp));
      offset = endOffset;
    }
  }

  private static <T> List<List<T>> createLists(int count) {
    return IntStream.range(0, count).<List<T>>mapToObj(unused -> new ArrayList<>()).toList();
  }

  /** Returns a reader over {@code bytes[start, end)} without its trailing checksum. */
  private static ByteReader verifyChecksum(byte[] bytes, int start, int end) {
    int contentEnd = end - Integer.BYTES;
    if (contentEnd < start
        || end > bytes.length
        || Bytes.getInt(bytes, contentEnd) != computeChecksum(bytes, start, contentEnd)) {
      throw new MalformedDataException(
          "range index fails its checksum in bytes " + start + ".." + end);
    }
    return new ByteReader(bytes, start, contentEnd - start);
  }

  private static int computeChecksum(byte[] bytes, int start, int end) {
    return Checksums.computeCrc32c(bytes, start, end - start);
  }
}
