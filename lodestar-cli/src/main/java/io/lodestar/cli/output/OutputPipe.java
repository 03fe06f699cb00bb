package io.lodestar.cli.output;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.common.base.Throwables;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The kernel's buffer of a pipe or socket on standard output. Linux only. */
final class OutputPipe {
  private static final Path DESCRIPTOR_PATH = Path.of("/proc/self/fd/1");
  private static final int STDOUT_FILENO = 1;
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFSOCK = 0xC000;
  private static final long FIONREAD = 0x541B;
  private static final long SIOCOUTQ = 0x5411;
  private static final int POLLERR = 0x8;
  private static final int REVENTS_OFFSET = 6;

  private final MethodHandle ioctl =
      linkFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private final MethodHandle poll =
      linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private final MemorySegment unreadByteCount = Arena.ofAuto().allocate(JAVA_INT);
  private final MemorySegment pollDescriptor =
      Arena.ofAuto().allocateFrom(JAVA_INT, STDOUT_FILENO, 0);
  private final boolean isSocket;

  private OutputPipe(boolean isSocket) {
    this.isSocket = isSocket;
  }

  /** Returns null unless {@code out} is the process's standard output, and a pipe or socket. */
  static @Nullable OutputPipe find(OutputStream out) {
    try {
      if (!(out instanceof FileOutputStream file)
          || !file.getFD().equals(FileDescriptor.out)
          || !Files.exists(DESCRIPTOR_PATH)) {
        return null;
      }
      int type = (int) Files.getAttribute(DESCRIPTOR_PATH, "unix:mode") & S_IFMT;
      return type == S_IFIFO || type == S_IFSOCK ? new OutputPipe(type == S_IFSOCK) : null;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot inspect standard output: " + e.getMessage(), e);
    }
  }

  /**
   * Returns whether the consumer has read every byte.
   *
   * @throws OutputClosedException if it has closed its end before that
   */
  boolean isDrained() throws IOException {
    boolean isClosed;
    boolean isEmpty;
    try {
      // A closed pipe keeps its unread bytes. A socket discards them, after it has set its error.
      isClosed = hasError();
      isEmpty = countUnreadBytes() == 0 && !(isSocket && hasError());
    } catch (Throwable e) {
      Throwables.throwIfInstanceOf(e, IOException.class);
      throw new IllegalStateException("a system call on standard output threw", e);
    }
    if (isClosed && !isEmpty) {
      throw new OutputClosedException(new IOException("the consumer left output unread"));
    }
    return isEmpty;
  }

  private boolean hasError() throws Throwable {
    return (int) poll.invokeExact(pollDescriptor, 1L, 0) > 0
        && (pollDescriptor.get(JAVA_SHORT, REVENTS_OFFSET) & POLLERR) != 0;
  }

  private int countUnreadBytes() throws Throwable {
    long request = isSocket ? SIOCOUTQ : FIONREAD;
    if ((int) ioctl.invokeExact(STDOUT_FILENO, request, unreadByteCount) != 0) {
      throw new IOException("ioctl request " + request + " failed");
    }
    return unreadByteCount.get(JAVA_INT, 0);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
