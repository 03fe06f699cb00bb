package io.lodestar.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private CpuAffinity() {}

  public static List<Integer> readAllowedCores() {
    try {
      Matcher matcher = ALLOWED_CORES.matcher(Files.readString(Path.of("/proc/self/status")));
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

  /** Moves all threads of this process to {@code cores}. */
  public static void pinProcess(List<Integer> cores) {
    runTaskset("-apc", cores, Path.of("/proc/self"));
  }

  /** Moves the calling thread, and the threads that it starts later, to {@code cores}. */
  static void pinCurrentThread(List<Integer> cores) {
    runTaskset("-pc", cores, Path.of("/proc/thread-self"));
  }

  private static void runTaskset(String flags, List<Integer> cores, Path procLink) {
    String list = formatCoreList(cores);
    String output = "";
    try {
      String id = procLink.toRealPath().getFileName().toString();
      // taskset fails if a thread exits while it goes through them.
      for (int attempt = 0; attempt < 5; attempt++) {
        Process taskset =
            new ProcessBuilder("taskset", flags, list, id)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        output = new String(taskset.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        if (taskset.onExit().join().exitValue() == 0) {
          return;
        }
      }
    } catch (IOException e) {
      output = e.toString();
    }
    throw new IllegalStateException(
        "cannot pin the generator to cores " + list + ": " + output.strip());
  }
}
