package io.lodestar.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Invokes Linux system calls by number. A negative result is a failure. */
public final class SystemCalls {
  private static final String ARCHITECTURE = System.getProperty("os.arch", "");
  private static final boolean IS_X86 = ARCHITECTURE.equals("amd64");

  public static final boolean IS_SUPPORTED =
      "Linux".equals(System.getProperty("os.name")) && (IS_X86 || ARCHITECTURE.equals("aarch64"));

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

  private SystemCalls() {}

  /** Returns this machine's value of a constant. */
  public static int selectConstant(int x86Value, int armValue) {
    return IS_X86 ? x86Value : armValue;
  }

  /** Requires {@link #IS_SUPPORTED}. */
  @CanIgnoreReturnValue
  public static long invokeCall(
      long number, long first, long second, long third, long fourth, long fifth) {
    try {
      return (long) Handles.SYSCALL.invokeExact(number, first, second, third, fourth, fifth);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot invoke system call " + number, e);
    }
  }
}
