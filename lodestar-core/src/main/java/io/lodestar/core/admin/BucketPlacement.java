package io.lodestar.core.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The nodes of one Raft group.
 *
 * @param replicas the voters that the group should have; the first is the preferred leader
 * @param leaving former replicas, which stay until the group has reached {@code replicas}
 * @param targetVersion the metadata version at which the set of {@code replicas} last changed
 * @param version the metadata version of the last change to any field
 */
public record BucketPlacement(
    List<Integer> replicas, List<Integer> leaving, Phase phase, long targetVersion, long version) {

  /** What the controller knows about the group's own configuration. */
  public enum Phase {
    /** No leader has been reported yet, so replicas with empty logs may elect one. */
    NEW,
    /** A leader has reported that the committed voters are {@code replicas}, each with an index. */
    STABLE,
    /** The group has yet to reach {@code replicas}. */
    MOVING
  }

  /** Stands for a placement that {@link ClusterMetadata#partial} metadata lacks. */
  public static final BucketPlacement UNKNOWN =
      new BucketPlacement(List.of(), List.of(), Phase.STABLE, 0, 0);

  public BucketPlacement {
    replicas = List.copyOf(replicas);
    leaving = List.copyOf(leaving);
  }

  /** Returns the placement of a new group. */
  public static BucketPlacement createInitial(List<Integer> replicas, long version) {
    return new BucketPlacement(replicas, List.of(), Phase.NEW, version, version);
  }

  /** Returns false for {@link #UNKNOWN}. */
  @JsonIgnore
  public boolean isKnown() {
    return !replicas.isEmpty();
  }

  /** Returns whether {@code nodeId} must run a replica of the group. */
  public boolean isHostedBy(int nodeId) {
    return replicas.contains(nodeId) || leaving.contains(nodeId);
  }

  /** Returns the hosts that are not lost, or nothing if none is lost. */
  public List<Integer> listSurvivors(IntPredicate isLost) {
    List<Integer> survivors = getHosts().stream().filter(nodeId -> !isLost.test(nodeId)).toList();
    return survivors.size() < getHosts().size() ? survivors : List.of();
  }

  /** Returns {@code replicas}, then {@code leaving}. */
  @JsonIgnore
  public List<Integer> getHosts() {
    return leaving.isEmpty()
        ? replicas
        : Stream.concat(replicas.stream(), leaving.stream()).toList();
  }
}
