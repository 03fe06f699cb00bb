package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A file with one large run or many small ones. It is deleted when its last reference goes. */
final class RunFile {
  static final int CHECKSUM_LENGTH = Integer.BYTES;

  private final RunDirectory directory;
  private final long id;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** The total length of the runs that still exist. */
  private final AtomicLong liveLength = new AtomicLong();

  private volatile DiskFile file;

  /** If the file was written past the page cache, its bulk reads bypass that too. */
  private volatile @Nullable DiskFile uncachedFile;

  private volatile long length;

  /** The caller holds the first reference. */
  RunFile(RunDirectory directory, long id, DiskFile file, long length) {
    this.directory = directory;
    this.id = id;
    this.file = file;
    this.length = length;
  }

  long getId() {
    return id;
  }

  long getLength() {
    return length;
  }

  long getLiveLength() {
    return liveLength.get();
  }

  DiskFile getDiskFile() {
    return file;
  }

  @Nullable DiskFile getUncachedFile() {
    return uncachedFile;
  }

  /** Makes short reads use {@code cachedFile} instead of the file that was written. */
  void addCachedFile(DiskFile cachedFile) {
    uncachedFile = file;
    file = cachedFile;
  }

  void addRun(RunDescriptor run) {
    referenceCount.incrementAndGet();
    liveLength.addAndGet(run.getTotalLength());
  }

  void removeRun(RunDescriptor run) {
    liveLength.addAndGet(-run.getTotalLength());
    release();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      directory.deleteFile(this);
    }
  }

  void append(byte[] source, int count) throws IOException {
    long position = length;
    directory.getCalls().runCall(() -> file.write(position, source, 0, count));
    length = position + count;
  }

  void writeBack() throws IOException {
    directory.getCalls().runCall(file::writeBack);
  }

  void sync() throws IOException {
    directory.getCalls().runCall(file::sync);
  }

  void read(long position, byte[] target, int count) throws CorruptIndexException {
    DiskFile bulkFile = count >= DiskScheduler.REQUEST_LENGTH / 2 ? uncachedFile : null;
    try (var _ = directory.getCalls().beginCall()) {
      (bulkFile != null ? bulkFile : file).read(position, target, 0, count);
    } catch (IOException e) {
      throw new CorruptIndexException(
          "cannot read " + count + " bytes at position " + position + " of " + this, e);
    }
  }

  /** Verifies the section that was read from {@code position}, and is followed by its checksum. */
  void verifySection(long position, byte[] array, int offset, int count)
      throws CorruptIndexException {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, count);
    verifyChecksum(checksum, position, Bytes.getInt(array, offset + count));
  }

  /** Binds a checksum to its section's location, so that intact but misplaced bytes fail it. */
  int finishChecksum(CRC32C checksum, long position) {
    return (int) (checksum.getValue() ^ HashCommon.murmurHash3((id << 40) + position));
  }

  void verifyChecksum(CRC32C checksum, long position, int expected) throws CorruptIndexException {
    if (finishChecksum(checksum, position) != expected) {
      throw new CorruptIndexException("checksum mismatch at position " + position + " of " + this);
    }
  }

  @Override
  public String toString() {
    return directory.getPath(id).toString();
  }
}
