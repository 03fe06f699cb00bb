package io.lodestar.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.security.PrivateFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file that bypasses the page cache ({@code O_DIRECT}). Transfers are widened to whole pages. It
 * can be written only by appending to a new file, from one thread at a time.
 */
final class DirectFile implements DiskFile {
  static final int PAGE_LENGTH = 4096;

  private static final int BUFFER_LENGTH = 512 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFER =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BUFFER_LENGTH + PAGE_LENGTH).alignedSlice(PAGE_LENGTH));

  private final Path path;
  private final FileChannel channel;

  /** The content of the last, partial page, which the next append writes again. */
  private byte @Nullable [] tail;

  private volatile long size;

  /** A second descriptor, because a channel hides its own. Opened on first use. */
  private int readDescriptor = -1;

  DirectFile(Path path, Set<? extends OpenOption> options) throws IOException {
    this.path = path;
    Set<OpenOption> directOptions = new HashSet<>(options);
    directOptions.add(getDirectOption());
    channel = PrivateFiles.openChannel(path, directOptions);
    size = channel.size();
    tail = size == 0 ? new byte[0] : null;
  }

  @Override
  public void read(long position, byte[] target, int offset, int length) throws IOException {
    ByteBuffer buffer = BUFFER.get();
    for (int done = 0; done < length; ) {
      int skipped = (int) ((position + done) % PAGE_LENGTH);
      int count = Math.min(length - done, BUFFER_LENGTH - skipped);
      buffer.clear().limit(roundUpToPage(skipped + count));
      if (position + length > size
          || channel.read(buffer, position + done - skipped) < skipped + count) {
        throw new EOFException(
            path + " ends before the " + length + " bytes at position " + position);
      }
      buffer.get(skipped, target, offset + done, count);
      done += count;
    }
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) throws IOException {
    checkArgument(position == size, "position=%s is not the end of %s", position, path);
    ByteBuffer buffer = BUFFER.get();
    for (int done = 0; done < length; ) {
      byte[] oldTail = requireNonNull(tail, "an existing or truncated file cannot be extended");
      int count = Math.min(length - done, BUFFER_LENGTH - oldTail.length);
      int end = oldTail.length + count;
      buffer
          .clear()
          .put(oldTail)
          .put(source, offset + done, count)
          .put(new byte[roundUpToPage(end) - end])
          .flip();
      while (buffer.hasRemaining()) {
        channel.write(buffer, size - oldTail.length + buffer.position());
      }
      tail = new byte[end % PAGE_LENGTH];
      buffer.get(end - tail.length, tail);
      size = position + done + count;
      done += count;
    }
  }

  @Override
  public void sync() throws IOException {
    channel.truncate(size);
    channel.force(false);
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public void truncate(long newSize) throws IOException {
    if (newSize < size) {
      channel.truncate(newSize);
      size = newSize;
      tail = null;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (readDescriptor >= 0) {
      LinuxCalls.closeDescriptor(readDescriptor);
      readDescriptor = -1;
    }
    channel.close();
  }

  /** Returns a descriptor for an {@link AioContext}, or a negative value. */
  synchronized int getReadDescriptor() {
    if (readDescriptor < 0 && channel.isOpen()) {
      readDescriptor = LinuxCalls.openForDirectReads(path);
    }
    return readDescriptor;
  }

  /** The option is exported, but naming it draws a compiler warning that cannot be suppressed. */
  private static OpenOption getDirectOption() throws IOException {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new IOException("this JDK does not support direct I/O", e);
    }
  }

  static int roundUpToPage(int length) {
    return (length + PAGE_LENGTH - 1) & -PAGE_LENGTH;
  }
}
