package io.lodestar.spark;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.Util;

/**
 * Returns the bytes of a Parquet file's footer and column chunks, each only after its checksum has
 * been verified (docs/reference/formats/parquet.md). It buffers the footer and one chunk.
 */
final class VerifiedParquetStream extends SeekableInputStream {
  /** The footer's length and the magic number. */
  private static final int TRAILER_LENGTH = 8;

  /** Reading this much of the file's end usually gets the footer in one request. */
  private static final int TAIL_LENGTH = 64 << 10;

  private record Chunk(int length, int checksum, String description) {}

  /** Verified bytes from the file's position {@code start}. */
  private record Block(long start, byte[] content) {
    boolean contains(long position) {
      return position >= start && position < start + content.length;
    }
  }

  private final InputFile file;
  private final SeekableInputStream source;
  private final NavigableMap<Long, Chunk> chunksByStart = new TreeMap<>();
  private Block footer = new Block(0, new byte[0]);
  private Block lastChunk = footer;
  private long position;

  VerifiedParquetStream(InputFile file) {
    this.file = file;
    source = file.newStream();
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void seek(long newPosition) {
    position = newPosition;
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, target.length);
    if (length == 0 || position >= file.getLength()) {
      return length == 0 ? 0 : -1;
    }
    Block block = loadBlock();
    int blockOffset = (int) (position - block.start());
    int byteCount = Math.min(length, block.content().length - blockOffset);
    System.arraycopy(block.content(), blockOffset, target, offset, byteCount);
    position += byteCount;
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  static int computeChecksum(byte[] content, int start, int end) {
    var checksum = new CRC32();
    checksum.update(content, start, end - start);
    return (int) checksum.getValue();
  }

  private Block loadBlock() throws IOException {
    if (footer.content().length == 0) {
      footer = readFooter();
    }
    if (footer.contains(position)) {
      return footer;
    }
    if (!lastChunk.contains(position)) {
      Map.Entry<Long, Chunk> entry = chunksByStart.floorEntry(position);
      if (entry == null || position >= entry.getKey() + entry.getValue().length()) {
        // Only the leading magic number and the footer's checksum are in no chunk.
        return new Block(position, readRange(position, 1));
      }
      Chunk chunk = entry.getValue();
      byte[] content = readRange(entry.getKey(), chunk.length());
      if (computeChecksum(content, 0, content.length) != chunk.checksum()) {
        throw newDamageException(chunk.description() + " fails the checksum");
      }
      lastChunk = new Block(entry.getKey(), content);
    }
    return lastChunk;
  }

  /** Returns the footer and the trailer, and fills {@link #chunksByStart}. */
  private Block readFooter() throws IOException {
    long fileLength = file.getLength();
    int tailLength = (int) Math.min(fileLength, TAIL_LENGTH);
    byte[] tail = readRange(fileLength - tailLength, tailLength);
    int footerLength =
        tailLength < TRAILER_LENGTH ? -1 : getInteger(tail, tailLength - TRAILER_LENGTH);
    long requiredLength = (long) Integer.BYTES + footerLength + TRAILER_LENGTH;
    if (footerLength < 0 || requiredLength > Math.min(fileLength, Integer.MAX_VALUE)) {
      throw newDamageException("the footer's length exceeds the file");
    }
    if (requiredLength > tailLength) {
      tail = readRange(fileLength - requiredLength, (int) requiredLength);
    }
    int end = tail.length - TRAILER_LENGTH;
    int start = end - footerLength;
    if (computeChecksum(tail, start, end) != getInteger(tail, start - Integer.BYTES)) {
      throw newDamageException("the footer fails the checksum");
    }
    indexChunks(Util.readFileMetaData(new ByteArrayInputStream(tail, start, footerLength)));
    byte[] content = Arrays.copyOfRange(tail, start, tail.length);
    return new Block(fileLength - content.length, content);
  }

  private void indexChunks(FileMetaData metadata) throws IOException {
    byte[] index =
        metadata.getKey_value_metadata().stream()
            .filter(entry -> entry.getKey().equals("lodestar.index"))
            .map(KeyValue::getValue)
            .map(Base64.getDecoder()::decode)
            .findFirst()
            .orElseThrow(() -> newDamageException("the footer has no entry lodestar.index"));
    int chunkCount =
        metadata.getRow_groups().stream().mapToInt(group -> group.getColumnsSize()).sum();
    int checksumOffset = index.length - Integer.BYTES * chunkCount;
    for (int rowGroup = 0; rowGroup < metadata.getRow_groupsSize(); rowGroup++) {
      for (ColumnChunk chunk : metadata.getRow_groups().get(rowGroup).getColumns()) {
        ColumnMetaData column = chunk.getMeta_data();
        chunksByStart.put(
            column.getDictionary_page_offset() > 0
                ? column.getDictionary_page_offset()
                : column.getData_page_offset(),
            new Chunk(
                Math.toIntExact(column.getTotal_compressed_size()),
                getInteger(index, checksumOffset),
                "column '" + column.getPath_in_schema().get(0) + "' of row group " + rowGroup));
        checksumOffset += Integer.BYTES;
      }
    }
  }

  private byte[] readRange(long start, int length) throws IOException {
    source.seek(start);
    byte[] content = new byte[length];
    if (source.readNBytes(content, 0, length) < length) {
      throw newDamageException("the file is shorter than " + file.getLength() + " bytes");
    }
    return content;
  }

  private static int getInteger(byte[] content, int offset) {
    return ByteBuffer.wrap(content).order(LITTLE_ENDIAN).getInt(offset);
  }

  private IOException newDamageException(String reason) {
    return new IOException(file.location() + ": " + reason);
  }
}
