package io.lodestar.history.blob;

import static java.util.Objects.requireNonNull;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.DiskScheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.iceberg.io.PositionOutputStream;

/** Writes a temporary file; closing fsyncs it, renames it and fsyncs the directory. */
final class DurableOutputStream extends PositionOutputStream {
  private final Disk disk;
  private final Path file;
  private final Path temporaryFile;
  private final DiskFile output;
  private long position;
  private long writtenBackPosition;
  private boolean isClosed;

  DurableOutputStream(Disk disk, Path file) throws IOException {
    this.disk = disk;
    this.file = file;
    // Two controller leaders can write the same commit marker at once.
    temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
    output = disk.createFile(temporaryFile);
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] array, int offset, int length) throws IOException {
    try {
      for (int total = 0; total < length; ) {
        long requestEnd = writtenBackPosition + DiskScheduler.REQUEST_LENGTH;
        int count = (int) Math.min(length - total, requestEnd - position);
        output.write(position, array, offset + total, count);
        total += count;
        position += count;
        if (position == requestEnd) {
          DiskScheduler.runRequest(output::writeBack);
          writtenBackPosition = position;
        }
      }
    } catch (IOException e) {
      discardFile();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    if (isClosed) {
      return;
    }
    try {
      output.sync();
      disk.renameFile(temporaryFile, file);
      disk.syncDirectory(requireNonNull(file.getParent()));
    } finally {
      discardFile();
    }
  }

  private void discardFile() throws IOException {
    isClosed = true;
    output.close();
    disk.deleteFile(temporaryFile);
  }
}
