package io.lodestar.storage.disk;

import static io.lodestar.storage.disk.SystemCalls.invokeCall;
import static io.lodestar.storage.disk.SystemCalls.selectConstant;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.nio.file.Path;

/** The file system calls of Linux that the JDK lacks. A negative result is a failure. */
final class LinuxCalls {

  private static final int OPENAT = selectConstant(257, 56);
  private static final int CLOSE = selectConstant(3, 57);
  private static final int IO_SETUP = selectConstant(206, 0);
  private static final int IO_DESTROY = selectConstant(207, 1);
  private static final int IO_SUBMIT = selectConstant(209, 2);
  private static final int IO_GETEVENTS = selectConstant(208, 4);
  private static final int READAHEAD = selectConstant(187, 213);
  private static final int SYNC_FILE_RANGE = selectConstant(277, 84);
  private static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;
  private static final int AT_FDCWD = -100;
  private static final int O_DIRECT = selectConstant(0x4000, 0x10000);
  private static final int O_NOATIME = 0x40000;
  private static final int O_CLOEXEC = 0x80000;

  private LinuxCalls() {}

  static int openForDirectReads(Path path) {
    // An update of the access time may wait for the journal. Only the file's owner can omit it.
    int descriptor = openDescriptor(path, O_DIRECT | O_NOATIME);
    return descriptor >= 0 ? descriptor : openDescriptor(path, O_DIRECT);
  }

  /** Starts to read exactly this range into the page cache. Ignores failures. */
  static void prefetchRange(Path path, long position, int length) {
    invokeOnFile(path, READAHEAD, position, length, 0);
  }

  /** Writes a file's dirty pages. A failure is left for the fsync of its writer to report. */
  static void writeBack(Path path) {
    invokeOnFile(path, SYNC_FILE_RANGE, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  }

  /** Opens the file again, because a channel hides its descriptor. */
  private static void invokeOnFile(Path path, int call, long second, long third, long fourth) {
    int descriptor = SystemCalls.IS_SUPPORTED ? openDescriptor(path, 0) : -1;
    if (descriptor >= 0) {
      invokeCall(call, descriptor, second, third, fourth, 0);
      closeDescriptor(descriptor);
    }
  }

  private static int openDescriptor(Path path, int flags) {
    try (Arena arena = Arena.ofConfined()) {
      long nameAddress = arena.allocateFrom(path.toString()).address();
      return (int) invokeCall(OPENAT, AT_FDCWD, nameAddress, flags | O_CLOEXEC, 0, 0);
    }
  }

  static void closeDescriptor(int descriptor) {
    invokeCall(CLOSE, descriptor, 0, 0, 0, 0);
  }

  /** Returns a context for {@code eventCount} concurrent reads, or 0 if the kernel has none. */
  static long createContext(int eventCount) {
    try (Arena arena = Arena.ofConfined()) {
      var context = arena.allocate(JAVA_LONG);
      return invokeCall(IO_SETUP, eventCount, context.address(), 0, 0, 0) < 0
          ? 0
          : context.get(JAVA_LONG, 0);
    }
  }

  /** Waits for the context's reads, and frees it. */
  static void destroyContext(long context) {
    invokeCall(IO_DESTROY, context, 0, 0, 0, 0);
  }

  /** Returns how many of the requests were submitted. */
  static int submitRequests(long context, int count, long requestPointersAddress) {
    return (int) invokeCall(IO_SUBMIT, context, count, requestPointersAddress, 0, 0);
  }

  /** Returns how many events it took, without waiting for any. */
  static int takeEvents(long context, int maxCount, long eventsAddress) {
    return (int) invokeCall(IO_GETEVENTS, context, 0, maxCount, eventsAddress, 0);
  }
}
