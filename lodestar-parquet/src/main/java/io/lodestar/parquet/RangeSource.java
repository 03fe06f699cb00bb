package io.lodestar.parquet;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;

/** Positional reads of one immutable file. One thread uses it at a time. */
@FunctionalInterface
public interface RangeSource extends Closeable {
  /** Reads exactly {@code length} bytes at {@code position}, or fails. */
  void readFully(long position, byte[] array, int offset, int length) throws IOException;

  /** Returns the number of unneeded bytes that are cheaper to read than a separate request. */
  default int getMaxGapBytes() {
    return 512 << 10;
  }

  @Override
  default void close() throws IOException {}

  /** Returns a source for a file in memory. */
  static RangeSource wrap(byte[] file) {
    return (position, array, offset, length) -> {
      if (position < 0 || position + length > file.length) {
        throw new EOFException(
            "cannot read "
                + length
                + " bytes at position "
                + position
                + " of a file of "
                + file.length
                + " bytes");
      }
      System.arraycopy(file, (int) position, array, offset, length);
    };
  }
}
