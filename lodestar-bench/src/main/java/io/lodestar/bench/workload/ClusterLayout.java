package io.lodestar.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a run starts on this machine, unless it is given servers.
 *
 * @param coresPerNode the number of cores to pin each node to, or 0 for no pinning
 * @param cores the cores for nodes and generator, such as {@code 16-31}, or null for all
 */
public record ClusterLayout(
    int nodes,
    int coresPerNode,
    @Nullable String cores,
    List<String> jvmOptions,
    Map<String, String> settings,
    boolean checkFreeSpace) {
  public ClusterLayout {
    checkArgument(nodes >= 1, "nodes=%s must be at least 1", nodes);
    checkArgument(coresPerNode >= 0, "cores_per_node=%s must not be negative", coresPerNode);
  }
}
