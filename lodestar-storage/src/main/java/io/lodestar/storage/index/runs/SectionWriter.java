package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.disk.DiskScheduler;
import java.io.IOException;
import java.util.zip.CRC32C;

/** Appends checksummed sections to a new run file, in requests that end at block boundaries. */
final class SectionWriter {
  private static final int WRITE_LENGTH = DiskScheduler.REQUEST_LENGTH;

  private final RunFile file;
  private final ByteWriter buffer = new ByteWriter(4096);
  private final CRC32C checksum = new CRC32C();
  private long sectionPosition;

  /** The bytes of the buffer before this offset belong to earlier sections, or are checksummed. */
  private int uncheckedOffset;

  SectionWriter(RunFile file) {
    this.file = file;
  }

  RunFile getFile() {
    return file;
  }

  /** Returns the buffer, to which the caller appends the current section. */
  ByteWriter getBuffer() {
    return buffer;
  }

  long getPosition() {
    return file.getLength() + buffer.getLength();
  }

  /** Appends zeros that belong to no section. The current section must be empty. */
  void skipBytes(int count) {
    buffer.writeZeros(count);
    beginSection();
  }

  void writeSection(byte[] content) throws IOException {
    buffer.writeBytes(content);
    endSection();
  }

  void writeWordSection(long[] words) throws IOException {
    for (long word : words) {
      buffer.writeLong(word);
      writeBlocksIfFull();
    }
    endSection();
  }

  void endSection() throws IOException {
    updateChecksum();
    buffer.writeInt(file.finishChecksum(checksum, sectionPosition));
    beginSection();
    writeBlocksIfFull();
  }

  /** Writes the rest, and makes the file durable. */
  void finish() throws IOException {
    writeBuffer(buffer.getLength());
    file.sync();
  }

  private void beginSection() {
    checksum.reset();
    sectionPosition = getPosition();
    uncheckedOffset = buffer.getLength();
  }

  private void updateChecksum() {
    checksum.update(buffer.getArray(), uncheckedOffset, buffer.getLength() - uncheckedOffset);
    uncheckedOffset = buffer.getLength();
  }

  private void writeBlocksIfFull() throws IOException {
    if (buffer.getLength() >= WRITE_LENGTH) {
      updateChecksum();
      writeBuffer(buffer.getLength() & -PagedBlockIndex.BLOCK_LENGTH);
    }
  }

  private void writeBuffer(int length) throws IOException {
    file.append(buffer.getArray(), length);
    file.writeBack();
    uncheckedOffset = buffer.getLength() - length;
    System.arraycopy(buffer.getArray(), length, buffer.getArray(), 0, uncheckedOffset);
    buffer.truncate(uncheckedOffset);
  }
}
