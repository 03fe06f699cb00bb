package io.lodestar.bench.lodestar;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.lodestar.bench.workload.ClusterLayout;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides the machine's cores between the nodes of a local cluster and the load generator. */
record CoreAllocation(List<Integer> cores, int nodeCount, int coresPerNode) {
  private static final Pattern ALLOWED_CORES = Pattern.compile("Cpus_allowed_list:\\s*(\\S+)");
  private static final Pattern CORE_RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  static CoreAllocation createAllocation(ClusterLayout layout) {
    String list = layout.cores() == null ? readAllowedCores() : layout.cores();
    return new CoreAllocation(parseCoreList(list), layout.nodes(), layout.coresPerNode());
  }

  /** Returns whether the nodes get cores of their own, which must leave one for the generator. */
  boolean isPinned() {
    return coresPerNode > 0 && nodeCount * coresPerNode < cores.size();
  }

  int getServerCoreCount() {
    return isPinned() ? nodeCount * coresPerNode : Runtime.getRuntime().availableProcessors();
  }

  String getNodeCores(int nodeId) {
    return formatCores((nodeId - 1) * coresPerNode, nodeId * coresPerNode);
  }

  /** Moves all threads of this process to the cores that no node has. */
  void pinGenerator() throws IOException, InterruptedException {
    String list = formatCores(nodeCount * coresPerNode, cores.size());
    String pid = Long.toString(ProcessHandle.current().pid());
    String output = "";
    // taskset fails if a thread exits while it goes through them.
    for (int attempt = 0; attempt < 5; attempt++) {
      Process taskset =
          new ProcessBuilder("taskset", "--all-tasks", "--pid", "--cpu-list", list, pid)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      output = new String(taskset.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
      if (taskset.waitFor() == 0) {
        return;
      }
    }
    throw new IOException("cannot pin the generator to cores " + list + ": " + output.strip());
  }

  private String formatCores(int fromIndex, int toIndex) {
    return cores.subList(fromIndex, toIndex).stream()
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }

  private static String readAllowedCores() {
    try {
      Matcher matcher = ALLOWED_CORES.matcher(Files.readString(Path.of("/proc/self/status")));
      return matcher.find() ? matcher.group(1) : "0";
    } catch (IOException e) {
      // Without /proc there is no pinning either, which a single core expresses.
      return "0";
    }
  }

  private static List<Integer> parseCoreList(String list) {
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
}
