package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file with one large run, many small ones or a symbol table. It is deleted when its last
 * reference goes.
 */
final class RunFile {
  static final int CHECKSUM_LENGTH = Integer.BYTES;

  private final RunDirectory directory;
  private final long id;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** The total length of the runs that still exist. */
  private final AtomicLong liveLength = new AtomicLong();

  /** The handle through which the file was written or recovered. */
  private final DiskFile file;

  private final boolean isDirect;

  /** The handle that has the opposite of {@link #isDirect}, once the file is complete. */
  private volatile @Nullable DiskFile secondHandle;

  private volatile long length;

  /** Whether an erasure waits for the deletion of the file. Confined to the merge executor. */
  boolean mustBeVacated;

  /** The caller holds the first reference. */
  RunFile(RunDirectory directory, long id, DiskFile file, boolean isDirect, long length) {
    this.isDirect = isDirect;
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

  /** Returns the handle for the reads of lookups. */
  DiskFile getDiskFile() {
    return getHandle(directory.usesDirectIo());
  }

  DiskFile getFirstHandle() {
    return file;
  }

  boolean isFirstHandleDirect() {
    return isDirect;
  }

  @Nullable DiskFile getSecondHandle() {
    return secondHandle;
  }

  void setSecondHandle(DiskFile handle) {
    secondHandle = handle;
  }

  /** Adds a reference. The caller holds another one. */
  void retain() {
    referenceCount.incrementAndGet();
  }

  /** Adds a reference, unless the file is already deleted. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void addRun(RunDescriptor run) {
    retain();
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
    // A file that was written past the page cache does not enter it for a merge or a copy.
    boolean isBulkRead = isDirect && count >= DiskScheduler.REQUEST_LENGTH / 2;
    try (var _ = directory.getCalls().beginCall()) {
      getHandle(isBulkRead || directory.usesDirectIo()).read(position, target, 0, count);
    } catch (IOException e) {
      throw new CorruptIndexException(
          "cannot read " + count + " bytes at position " + position + " of " + this, e);
    }
  }

  /** Reads and verifies a section of {@code count} bytes. */
  byte[] readSection(long position, int count) throws CorruptIndexException {
    byte[] section = new byte[count + CHECKSUM_LENGTH];
    read(position, section, section.length);
    verifySection(position, section, 0, count);
    return Arrays.copyOf(section, count);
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

  private DiskFile getHandle(boolean prefersDirectIo) {
    return prefersDirectIo == isDirect ? file : Objects.requireNonNullElse(secondHandle, file);
  }

  @Override
  public String toString() {
    return directory.getPath(id).toString();
  }
}
