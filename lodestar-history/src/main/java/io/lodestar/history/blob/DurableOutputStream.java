package io.lodestar.history.blob;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.security.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.io.PositionOutputStream;

/** Writes a temporary file; closing fsyncs it, renames it and fsyncs the directory. */
final class DurableOutputStream extends PositionOutputStream {
  /** Bounds the direct buffer that the JDK keeps per thread for heap-buffer I/O. */
  static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** One fsync of a whole large file would delay the WAL's on the same device for as long. */
  private static final int MAX_UNSYNCED_BYTES = 2 << 20;

  private final Path file;
  private final Path temporaryFile;
  private final FileChannel channel;
  private long position;
  private long syncedPosition;

  DurableOutputStream(Path file) throws IOException {
    this.file = file;
    // Two controller leaders can write the same commit marker at once.
    temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
    channel =
        PrivateFiles.openChannel(
            temporaryFile, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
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
        int count = Math.min(length - total, MAX_TRANSFER_BYTES);
        int writtenCount = channel.write(ByteBuffer.wrap(array, offset + total, count));
        total += writtenCount;
        position += writtenCount;
        if (position - syncedPosition >= MAX_UNSYNCED_BYTES) {
          channel.force(false);
          syncedPosition = position;
        }
      }
    } catch (IOException e) {
      discardFile();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    if (!channel.isOpen()) {
      return;
    }
    try {
      channel.force(true);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(requireNonNull(file.getParent()));
    } finally {
      discardFile();
    }
  }

  private void discardFile() throws IOException {
    channel.close();
    Files.deleteIfExists(temporaryFile);
  }
}
