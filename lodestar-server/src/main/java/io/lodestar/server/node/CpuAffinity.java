package io.lodestar.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.storage.disk.SystemCalls;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads and sets the cores of this process and its threads, on Linux. */
public final class CpuAffinity {
  private static final Pattern ALLOWED_CORES = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");
  private static final Pattern CORE_RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  private static final int SCHED_SETAFFINITY = SystemCalls.selectConstant(203, 122);

  private static final int GETTID = SystemCalls.selectConstant(186, 178);

  private CpuAffinity() {}

  /** Returns Linux's id of the calling thread. */
  static long getCurrentThreadId() {
    return SystemCalls.IS_SUPPORTED ? SystemCalls.invokeCall(GETTID, 0, 0, 0, 0, 0) : 0;
  }

  public static List<Integer> readAllowedCores() {
    try {
      Matcher matcher =
          ALLOWED_CORES.matcher(Files.readString(Path.of("/proc/thread-self/status")));
      return parseCoreList(matcher.find() ? matcher.group(1) : "0");
    } catch (IOException e) {
      // Without /proc there is no pinning either, which a single core expresses.
      return List.of(0);
    }
  }

  public static List<Integer> parseCoreList(String list) {
    Set<Integer> cores = new LinkedHashSet<>();
    for (String range : Splitter.on(',').trimResults().split(list)) {
      Matcher matcher = CORE_RANGE.matcher(range);
      checkArgument(matcher.matches(), "invalid core list '%s'; expected one like 0-3,8", list);
      String last = Objects.requireNonNullElse(matcher.group(2), matcher.group(1));
      IntStream.rangeClosed(Integer.parseInt(matcher.group(1)), Integer.parseInt(last))
          .forEach(cores::add);
    }
    return List.copyOf(cores);
  }

  public static String formatCoreList(List<Integer> cores) {
    return Joiner.on(',').join(cores);
  }

  /** Moves all threads of this process to {@code cores}, or returns false if the system refuses. */
  @CanIgnoreReturnValue
  public static boolean pinProcess(List<Integer> cores) {
    String[] threadIds = new File("/proc/self/task").list();
    if (threadIds == null || !pinCurrentThread(cores)) {
      return false;
    }
    for (String threadId : threadIds) {
      // It fails only for a thread that has exited.
      pinThread(Long.parseLong(threadId), cores);
    }
    return true;
  }

  /** Moves the calling thread, and the threads that it starts later, to {@code cores}. */
  @CanIgnoreReturnValue
  public static boolean pinCurrentThread(List<Integer> cores) {
    return pinThread(0, cores);
  }

  @CanIgnoreReturnValue
  static boolean pinThread(long threadId, List<Integer> cores) {
    var bits = new BitSet();
    cores.forEach(bits::set);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(ValueLayout.JAVA_LONG, bits.toLongArray());
      return SystemCalls.IS_SUPPORTED
          && SystemCalls.invokeCall(
                  SCHED_SETAFFINITY, threadId, mask.byteSize(), mask.address(), 0, 0)
              == 0;
    }
  }
}
