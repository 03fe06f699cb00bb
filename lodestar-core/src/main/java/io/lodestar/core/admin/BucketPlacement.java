package io.lodestar.core.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes of one Raft group.
 *
 * @param replicas the target replica set; the first node is the preferred leader
 * @param leaving nodes that keep their replica until the group has reached its target
 * @param voters the newest committed configuration that the controller has recorded, from which a
 *     replica without local state starts; the group's own log may hold a newer one
 * @param configurationIndex the log index of that configuration; 0 for the initial one
 * @param version the metadata version of the last change
 */
public record BucketPlacement(
    List<Integer> replicas,
    List<Integer> leaving,
    List<Integer> voters,
    long configurationIndex,
    long version) {
  public BucketPlacement {
    replicas = List.copyOf(replicas);
    leaving = List.copyOf(leaving);
    voters = List.copyOf(voters);
  }

  /** Returns the placement of a new group. */
  public static BucketPlacement createInitial(List<Integer> replicas, long version) {
    return new BucketPlacement(replicas, List.of(), replicas, 0, version);
  }

  /** Returns whether {@code nodeId} must run a replica of the group. */
  public boolean isHostedBy(int nodeId) {
    return replicas.contains(nodeId) || leaving.contains(nodeId);
  }

  /** Returns {@code replicas}, then {@code leaving}. */
  @JsonIgnore
  public List<Integer> getHosts() {
    return leaving.isEmpty()
        ? replicas
        : Stream.concat(replicas.stream(), leaving.stream()).toList();
  }

  /** Returns whether the group has yet to reach its target. */
  @JsonIgnore
  public boolean isMoving() {
    return !leaving.isEmpty() || voters.size() != replicas.size() || !voters.containsAll(replicas);
  }
}
