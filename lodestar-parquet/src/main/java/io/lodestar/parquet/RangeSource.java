package io.lodestar.parquet;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Positional reads of one immutable file. Without an executor, one thread uses it at a time. */
@FunctionalInterface
public interface RangeSource extends Closeable {
  /** Reads exactly {@code length} bytes at {@code position}, or fails. */
  void readFully(long position, byte[] array, int offset, int length) throws IOException;

  /** Returns the number of unneeded bytes that are cheaper to read than a separate request. */
  default int getMaxGapBytes() {
    return 512 << 10;
  }

  /**
   * Returns the executor on which reads should run, many at a time, or null if a read has too
   * little latency for that to help.
   */
  default @Nullable Executor getExecutor() {
    return null;
  }

  @Override
  default void close() throws IOException {}

  /** Returns a source that runs the reads of thread-safe {@code source} on {@code executor}. */
  static RangeSource withExecutor(RangeSource source, @Nullable Executor executor) {
    return new RangeSource() {
      @Override
      public void readFully(long position, byte[] array, int offset, int length)
          throws IOException {
        source.readFully(position, array, offset, length);
      }

      @Override
      public int getMaxGapBytes() {
        return source.getMaxGapBytes();
      }

      @Override
      public @Nullable Executor getExecutor() {
        return executor;
      }

      @Override
      public void close() throws IOException {
        source.close();
      }
    };
  }

  /** Returns an executor for {@link #withExecutor}, whose threads end when they are idle. */
  static Executor newReadExecutor(int threadCount) {
    var executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder().setNameFormat("lodestar-blob-%d").setDaemon(true).build());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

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
