package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.List;

/** The configurations in a log, and the quorum that the latest one implies. */
final class Membership {
  /** The configuration at the log start, followed by those in the log. Never empty. */
  private final List<Configuration> configurations = new ArrayList<>();

  private final RaftContext context;
  private List<Integer> voters = List.of();
  private int quorumSize;

  /** The index of {@link #getLatest}, which is three cache misses away. */
  private long latestIndex;

  /** The hosts that are not lost. Empty unless some host is. */
  private List<Integer> survivors = List.of();

  private long survivorsPlacementVersion;

  Membership(RaftLog log, RaftContext context) {
    this.context = context;
    configurations.add(log.getStart().configuration());
    configurations.addAll(log.listConfigurations());
    updateQuorum();
  }

  Configuration getLatest() {
    return configurations.getLast();
  }

  long getLatestIndex() {
    return latestIndex;
  }

  /** Returns the configuration in effect after entry {@code index}. */
  Configuration getAt(long index) {
    int position = configurations.size() - 1;
    while (position > 0 && configurations.get(position).index() > index) {
      position--;
    }
    return configurations.get(position);
  }

  /** A leader appends a configuration only after the one before it has committed. */
  Configuration getCommitted(long commitIndex) {
    return getAt(Math.max(commitIndex, getLatest().index() - 1));
  }

  /** Returns the {@linkplain #listEffectiveVoters effective voters} of the latest configuration. */
  List<Integer> getVoters() {
    return voters;
  }

  int getQuorumSize() {
    return quorumSize;
  }

  /** Returns true if lost nodes have lowered the quorum below a majority of the voters. */
  boolean isQuorumReduced() {
    return quorumSize <= getLatest().voters().size() / 2
        || !getLatest().voters().containsAll(voters);
  }

  List<Integer> getSurvivors() {
    return survivors;
  }

  /** Returns true if this changes the effective voters. */
  boolean setSurvivors(List<Integer> nodeIds, long placementVersion) {
    List<Integer> previousVoters = voters;
    survivors = List.copyOf(nodeIds);
    survivorsPlacementVersion = placementVersion;
    updateQuorum();
    return !voters.equals(previousVoters);
  }

  boolean hasLostMember(long commitIndex) {
    return isQuorumReduced()
        || context.getLostNodes().stream()
            .anyMatch(
                nodeId ->
                    getLatest().isMember(nodeId) || getCommitted(commitIndex).isMember(nodeId));
  }

  void add(Configuration configuration) {
    if (!configurations.isEmpty()) {
      checkState(
          configuration.index() > getLatest().index()
              && configuration.epoch() >= getLatest().epoch(),
          "%s cannot follow %s",
          configuration,
          getLatest());
    }
    configurations.add(configuration);
    updateQuorum();
  }

  void truncateSuffix(long fromIndex) {
    while (configurations.size() > 1 && getLatest().index() >= fromIndex) {
      configurations.removeLast();
    }
    updateQuorum();
  }

  void compact(long startIndex) {
    while (configurations.size() > 1 && configurations.get(1).index() <= startIndex) {
      configurations.removeFirst();
    }
  }

  void reset(Configuration configuration) {
    configurations.clear();
    add(configuration);
  }

  void updateQuorum() {
    latestIndex = getLatest().index();
    voters = listEffectiveVoters(getLatest());
    quorumSize =
        hasLostMajority(getLatest())
            ? Math.max(1, voters.size())
            : getLatest().voters().size() / 2 + 1;
  }

  /**
   * Returns the nodes that can vote and be elected. Lost nodes change the quorum only when the
   * other voters are no majority. It is then all surviving members, so that the most complete log
   * always wins; that may be a learner's.
   */
  List<Integer> listEffectiveVoters(Configuration configuration) {
    return hasLostMajority(configuration)
        ? removeDepartedNodes(configuration, configuration.listMembers())
        : removeLostNodes(configuration.voters());
  }

  /**
   * Returns true if {@code configuration} has lost its majority, and the placement shows that its
   * member {@code nodeId}, which is not lost, has left the group since.
   */
  boolean hasDeparted(Configuration configuration, int nodeId) {
    return !context.getLostNodes().contains(nodeId)
        && hasLostMajority(configuration)
        && removeDepartedNodes(configuration, List.of(nodeId)).isEmpty();
  }

  boolean hasDepartedMember(long commitIndex) {
    Configuration committed = getCommitted(commitIndex);
    return committed.listMembers().stream().anyMatch(nodeId -> hasDeparted(committed, nodeId));
  }

  private boolean hasLostMajority(Configuration configuration) {
    return removeDepartedNodes(configuration, configuration.voters()).size()
        <= configuration.voters().size() / 2;
  }

  /**
   * Also removes the members that have deleted their replica, after a move that this one missed and
   * that only lost nodes may know of. They would never vote.
   */
  private List<Integer> removeDepartedNodes(Configuration configuration, List<Integer> nodeIds) {
    boolean isPlacementKnown =
        !survivors.isEmpty() && configuration.placementVersion() <= survivorsPlacementVersion;
    return removeLostNodes(nodeIds).stream()
        .filter(nodeId -> !isPlacementKnown || survivors.contains(nodeId))
        .toList();
  }

  List<Integer> removeLostNodes(List<Integer> nodeIds) {
    return nodeIds.stream().filter(nodeId -> !context.getLostNodes().contains(nodeId)).toList();
  }
}
