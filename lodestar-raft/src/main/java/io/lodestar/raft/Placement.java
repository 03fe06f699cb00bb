package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Set;

/**
 * The voters that a group should have. Its leader moves the {@link Configuration} there one step at
 * a time: it removes an unreachable surplus voter first, adds each new node as a learner, and
 * promotes it: in place of a missing voter once it has the log, otherwise once it can serve too. It
 * removes a reachable surplus voter only when all others can serve, handing over leadership if that
 * is itself.
 *
 * @param version grows with every change of {@code voters}, so that a leader with an outdated
 *     placement cannot undo a newer one
 * @param voters node ids; the first is the preferred leader of a new group
 * @param leaving former voters or learners, which may hold a log until the group has reached {@code
 *     voters}
 * @param bootstrap true if {@code voters} are the voters that the group was created with. Only then
 *     can replicas with empty logs elect a leader. Clearing it once the group has had a leader
 *     keeps a group that has lost all of its disks from starting again empty.
 */
public record Placement(
    long version, List<Integer> voters, List<Integer> leaving, boolean bootstrap) {
  /** Creates a placement that no node is leaving. */
  public Placement(long version, List<Integer> voters, boolean bootstrap) {
    this(version, voters, List.of(), bootstrap);
  }

  public Placement {
    leaving = List.copyOf(leaving);
    voters = List.copyOf(voters);
    checkArgument(
        !voters.isEmpty() && Set.copyOf(voters).size() == voters.size(),
        "voters=%s must be non-empty and distinct",
        voters);
  }
}
