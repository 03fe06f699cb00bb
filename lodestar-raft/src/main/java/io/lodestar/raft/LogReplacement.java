package io.lodestar.raft;

import io.lodestar.raft.Message.RecoveryResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Starts a new log for a group whose only logs were on lost nodes.
 *
 * <p>That needs proof that no surviving host ever had a log. A host that had one may have moved the
 * group to nodes that this replica does not know. The survivor with the lowest id starts the log as
 * the only voter, and then moves the group to its placement like any leader.
 */
final class LogReplacement {

  private final ReplicaState state;

  /** Nodes that may have been told that this replica has no log, and may act on that. */
  private final Set<Integer> requesters = new TreeSet<>();

  /** By node, the lost nodes in its first answer to this process that showed an intact disk. */
  private final Map<Integer, List<Integer>> initialLostNodes = new TreeMap<>();

  LogReplacement(ReplicaState state) {
    this.state = state;
  }

  void onRecoveryRequest(int nodeId) {
    // An answer that names no lost node lets no replica start a log.
    if (!state.context.getLostNodes().isEmpty()) {
      requesters.add(nodeId);
    }
  }

  /** Forgets a requester that answers from the tombstone of a replica without a log. */
  void onRecoveryResponse(int nodeId, RecoveryResponse response) {
    if (!response.dataLost()) {
      initialLostNodes.putIfAbsent(nodeId, response.lostNodes());
    }
    if (response.recreatedVersion() == 0 && response.latest().voters().isEmpty()) {
      requesters.remove(nodeId);
    }
  }

  Set<Integer> getRequesters() {
    return requesters;
  }

  /**
   * Returns true if this replica's lost log is covered by the declared loss. That holds if no other
   * survivor ever had a log, and one of them learned of a lost host only after this process began.
   * The former disk cannot have led since that loss, which needs an answer that names it from every
   * survivor. No answer may contain a configuration.
   */
  boolean isOwnLossDeclared(Map<Integer, RecoveryResponse> answers) {
    List<Integer> survivors = state.membership.getSurvivors();
    List<Integer> others = survivors.stream().filter(nodeId -> nodeId != state.selfId).toList();
    List<Integer> lostHosts =
        Stream.concat(state.placement.voters().stream(), state.placement.leaving().stream())
            .filter(state.context.getLostNodes()::contains)
            .toList();
    return state.dataLost
        && survivors.contains(state.selfId)
        && others.stream().allMatch(nodeId -> hasNeverHadLog(answers, nodeId))
        && others.stream()
            .anyMatch(
                nodeId -> !initialLostNodes.getOrDefault(nodeId, lostHosts).containsAll(lostHosts));
  }

  /** Returns true if this replica must start the log. No answer may contain a configuration. */
  boolean isDue(Map<Integer, RecoveryResponse> answers) {
    List<Integer> survivors = state.membership.getSurvivors();
    return survivors.contains(state.selfId)
        && !state.dataLost
        && survivors.stream()
            .allMatch(nodeId -> nodeId == state.selfId || hasNeverHadLog(answers, nodeId))
        && survivors.stream().allMatch(nodeId -> nodeId >= state.selfId)
        // A requester with a newer placement may be a survivor that is not known here yet.
        && state.membership.removeLostNodes(List.copyOf(requesters)).stream()
            .allMatch(nodeId -> nodeId > state.selfId);
  }

  void startLog() {
    int number = EpochNumbers.chooseForNewLog(state.context.getLostNodes().size());
    state.term = Math.max(state.term, number);
    state.saveHardState();
    var configuration =
        new Configuration(
            0, 0, List.of(state.selfId), List.of(), state.placement.version(), number);
    state.log.reset(LogStart.createInitial(configuration));
    state.membership.reset(configuration);
  }

  private static boolean hasNeverHadLog(Map<Integer, RecoveryResponse> answers, int nodeId) {
    RecoveryResponse answer = answers.get(nodeId);
    return answer != null && !answer.dataLost() && !answer.lostNodes().isEmpty();
  }
}
