package io.lodestar.storage.disk;

import java.io.Closeable;
import java.io.IOException;

/** An open file with positional, blocking, thread-safe access. */
public interface DiskFile extends Closeable {
  /** Reads exactly {@code length} bytes, or throws {@link java.io.EOFException}. */
  void read(long position, byte[] target, int offset, int length) throws IOException;

  /** Writes all {@code length} bytes. After a failure, such as a full disk, any part is written. */
  void write(long position, byte[] source, int offset, int length) throws IOException;

  /**
   * Makes the content and the size durable ({@code fdatasync}). After a failure the unsynced writes
   * may be lost even if a later call succeeds, so the caller must not retry.
   */
  void sync() throws IOException;

  /**
   * Sends the unsynced writes to the device, without making them durable. A bulk writer calls it
   * after each request, so that its {@link #sync} has little left to put ahead of the WAL's.
   */
  default void writeBack() {}

  long getSize() throws IOException;

  /** Shortens the file to {@code size}. Does nothing if it is not longer. */
  void truncate(long size) throws IOException;
}
