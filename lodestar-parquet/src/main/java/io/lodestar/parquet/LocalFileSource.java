package io.lodestar.parquet;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** Reads a file on a mounted file system. */
final class LocalFileSource implements RangeSource {
  private final RandomAccessFile file;

  LocalFileSource(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "r");
  }

  @Override
  public void readFully(long position, byte[] array, int offset, int length) throws IOException {
    file.seek(position);
    file.readFully(array, offset, length);
  }

  @Override
  public int getMaxGapBytes() {
    return 4096;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
