package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/** A file whose reads run on its source's executor, or at once if the source has none. */
final class OpenFile implements Closeable {
  private final RangeSource source;
  private final FileSlice slice;
  private volatile boolean closed;

  /** Opens the file of {@code slice}. */
  OpenFile(FileOpener opener, FileSlice slice) throws IOException {
    this.slice = slice;
    try {
      source = opener.open(slice.location(), slice.fileLength());
    } catch (IOException e) {
      throw classifyFailure(e);
    }
  }

  /** Waits for a read, and throws the exception that it failed with. */
  @CanIgnoreReturnValue
  static <T> T awaitResult(CompletableFuture<T> read) throws IOException {
    try {
      return read.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading a history file");
    }
  }

  String getName() {
    return slice.getFileName();
  }

  long getLength() {
    return slice.fileLength();
  }

  int getMaxGapBytes() {
    return source.getMaxGapBytes();
  }

  /** Returns whether reads run in the background, so that starting them early saves time. */
  boolean isAsynchronous() {
    return source.getExecutor() != null;
  }

  CompletableFuture<?> startRead(long position, byte[] array, int offset, int length) {
    return submitTask(
        () -> {
          source.readFully(position, array, offset, length);
          return array;
        });
  }

  CompletableFuture<FileFooter> startFooterRead(int expectedLength) {
    return submitTask(() -> FileFooter.read(source, getName(), slice.fileLength(), expectedLength));
  }

  /** Reads that have not begun fail. */
  @Override
  public void close() throws IOException {
    closed = true;
    source.close();
  }

  private <T> CompletableFuture<T> submitTask(Callable<T> read) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            if (closed) {
              throw new IOException(getName() + " is closed");
            }
            result.complete(read.call());
          } catch (IOException e) {
            result.completeExceptionally(classifyFailure(e));
          } catch (Throwable e) {
            result.completeExceptionally(e);
          }
        };
    Executor executor = source.getExecutor();
    if (executor == null) {
      task.run();
    } else {
      executor.execute(task);
    }
    return result;
  }

  private IOException classifyFailure(IOException failure) {
    if (failure instanceof FileNotFoundException) {
      return new UnreadableFileException(
          getName(), "missing file: " + failure.getMessage(), failure);
    }
    return failure instanceof EOFException || failure.getCause() instanceof EOFException
        ? new UnreadableFileException(
            getName(), getName() + " is shorter than its " + slice.fileLength() + " bytes", failure)
        : failure;
  }
}
