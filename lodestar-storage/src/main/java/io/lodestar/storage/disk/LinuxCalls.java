package io.lodestar.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * The system calls of Linux's asynchronous I/O, which the JDK lacks. A negative result is a
 * failure.
 */
final class LinuxCalls {
  private static final String ARCHITECTURE = System.getProperty("os.arch", "");
  private static final boolean IS_X86 = ARCHITECTURE.equals("amd64");

  static final boolean IS_SUPPORTED =
      "Linux".equals(System.getProperty("os.name")) && (IS_X86 || ARCHITECTURE.equals("aarch64"));

  private static final int OPENAT = IS_X86 ? 257 : 56;
  private static final int CLOSE = IS_X86 ? 3 : 57;
  private static final int IO_SETUP = IS_X86 ? 206 : 0;
  private static final int IO_SUBMIT = IS_X86 ? 209 : 2;
  private static final int IO_GETEVENTS = IS_X86 ? 208 : 4;
  private static final int AT_FDCWD = -100;
  private static final int O_DIRECT = IS_X86 ? 0x4000 : 0x10000;
  private static final int O_CLOEXEC = 0x80000;

  /** Links on first use, so that other platforms never do. */
  private static final class Handles {
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
  }

  private LinuxCalls() {}

  static int openForDirectReads(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return (int)
          invokeCall(
              OPENAT,
              AT_FDCWD,
              arena.allocateFrom(path.toString()).address(),
              O_DIRECT | O_CLOEXEC,
              0,
              0);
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

  /** Returns how many of the requests were submitted. */
  static int submitRequests(long context, int count, long requestPointersAddress) {
    return (int) invokeCall(IO_SUBMIT, context, count, requestPointersAddress, 0, 0);
  }

  /** Waits for {@code count} events, and returns how many arrived before a signal did. */
  static int awaitEvents(long context, int count, long eventsAddress) {
    return (int) invokeCall(IO_GETEVENTS, context, count, count, eventsAddress, 0);
  }

  @CanIgnoreReturnValue
  private static long invokeCall(
      long number, long first, long second, long third, long fourth, long fifth) {
    try {
      return (long) Handles.SYSCALL.invokeExact(number, first, second, third, fourth, fifth);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot invoke system call " + number, e);
    }
  }
}
