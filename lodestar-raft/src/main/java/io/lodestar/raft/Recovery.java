package io.lodestar.raft;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.raft.Message.RecoveryRequest;
import io.lodestar.raft.Message.RecoveryResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose disk may be old or empty from breaking the promises that it forgot.
 *
 * <p>The replica takes no part until every other member has reported its term and log end. Any
 * entry that the replica helped to commit is then at or before the best of those log ends, the
 * <em>bound</em>, and any term that it voted in is at most the highest of those terms. Learners are
 * asked too, because one may have been promoted by an entry that only it and this replica held.
 *
 * <p>A second round then has all of them store its new {@linkplain Incarnations incarnation}.
 */
final class Recovery {
  private final ReplicaState state;
  private final IncarnationCheck check;
  private final Map<Integer, RecoveryResponse> answers = new TreeMap<>();
  private final Set<Integer> contactedNodes = new TreeSet<>();
  private long nonce;
  private boolean roundOpen;
  private int elapsedTicks;

  /** Null until a round is complete. It is not stored: a restart repeats the round. */
  private @Nullable TermAndIndex bound;

  /** True if a round has been completed since the last node was declared lost. */
  private boolean lostNodesChecked;

  /** True while this replica is its node's first of the group, and has taken no part in it. */
  private boolean isFirstIncarnation;

  /** True until this process has started the incarnation that its disk requires. */
  private boolean needsIncarnation;

  /** The incarnation that this process has started, or 0. */
  private long startedIncarnation;

  /** The last epoch in which a round may have ended without the answer of a lost member, or -1. */
  private int incompleteEpoch = -1;

  Recovery(ReplicaState state) {
    this.state = state;
    check = new IncarnationCheck(state);
    if (state.membership.hasLostMember(state.commitIndex)) {
      // An earlier process may have completed such a round.
      incompleteEpoch = state.membership.getLatest().epoch();
    }
  }

  void start() {
    needsIncarnation = state.recovering;
    if (state.recovering) {
      startRound();
    } else {
      check.start();
    }
  }

  /** Returns false if this replica may have forgotten an entry that only lost nodes still held. */
  boolean isIntact() {
    return state.membership.getCommitted(state.commitIndex).epoch() > incompleteEpoch;
  }

  /** Returns true if the replica may vote, acknowledge and confirm a leader. */
  boolean canParticipate() {
    return state.recovering ? bound != null : check.isPassed();
  }

  boolean reachesBound(TermAndIndex logEnd) {
    return !state.recovering || (bound != null && logEnd.isAtLeast(bound));
  }

  /**
   * Returns true if the replica may campaign as far as lost nodes go. Nodes that were a majority of
   * its configuration may have moved the group elsewhere before they were lost, so a reduced quorum
   * counts only after a round has shown that no newer log exists.
   */
  boolean trustsQuorum() {
    return lostNodesChecked || !state.membership.isQuorumReduced();
  }

  /** Lets the first round end after an election timeout, even if a member has not answered. */
  void markFirstIncarnation() {
    isFirstIncarnation = bound == null;
    if (state.recovering) {
      // Without a configuration, only a recovering replica can replace a lost log.
      state.hasVolatileMark = hasConfiguration();
      state.dataLost = false;
      state.unproven = false;
      state.saveHardState();
    }
  }

  /** Takes an operator's word that an unproven disk is the original. */
  void confirmDisk() {
    if (hasConfiguration()) {
      if (needsIncarnation) {
        startIncarnation();
        sendRequests();
      }
      clearMark();
    } else {
      markFirstIncarnation();
    }
  }

  private boolean hasConfiguration() {
    return !state.membership.getLatest().voters().isEmpty();
  }

  void onLostNodesChanged() {
    lostNodesChecked = false;
    if (roundOpen) {
      startRound();
    }
  }

  void onPlacementCurrent() {
    if (roundOpen) {
      completeRoundIfAnswered();
    }
  }

  /** Starts the round that {@link #trustsQuorum} waits for, unless it has started. */
  void checkReducedQuorum() {
    if (!trustsQuorum() && !roundOpen) {
      restart();
    }
  }

  /** Sets the mark, and takes no part until a new round is complete. */
  void restart() {
    check.cancel();
    state.hasVolatileMark = false;
    state.recovering = true;
    state.saveHardState();
    bound = null;
    startRound();
  }

  /** Returns true if {@code response} shows that a later disk of this node has taken part. */
  boolean showsLaterIncarnation(RecoveryResponse response) {
    // A replica that was removed and added again has forgotten its number without any loss.
    return response.incarnations().getNumber(state.selfId) > state.getOwnIncarnation()
        && (!state.recovering || state.unproven || isFirstIncarnation || state.hasVolatileMark);
  }

  /** Recovers like a disk that is known to be old. */
  void markDataLost() {
    state.dataLost = true;
    state.unproven = false;
    isFirstIncarnation = false;
    needsIncarnation = true;
    restart();
  }

  /** Makes this replica the only voter of an empty log, whose term and epoch exceed the lost. */
  void startNewLog() {
    int number = EpochNumbers.chooseForNewLog(state.context.getLostNodes().size());
    state.term = Math.max(state.term, number);
    state.replaceLog(
        new Configuration(
            0, 0, List.of(state.selfId), List.of(), state.placement.version(), number, 0));
    check.cancel();
    startIncarnation();
    clearMark();
  }

  private void startIncarnation() {
    needsIncarnation = false;
    startedIncarnation = state.getOwnIncarnation() + 1;
    state.mergeIncarnations(Incarnations.of(state.selfId, startedIncarnation));
  }

  private void startRound() {
    nonce = state.context.getRandom().nextLong();
    answers.clear();
    contactedNodes.clear();
    roundOpen = true;
    sendRequests();
    completeRoundIfAnswered();
  }

  void tick() {
    if (!state.recovering) {
      check.tick();
      return;
    }
    elapsedTicks++;
    if (elapsedTicks % state.options.electionTicks() == 0) {
      if (isFirstIncarnation && hasConfiguration()) {
        // It has forgotten nothing. The round only gave the preferred leader time to open.
        isFirstIncarnation = false;
        bound = TermAndIndex.EMPTY;
        clearMarkIfCaughtUp();
      } else if (isFirstIncarnation && canJoinWithoutAllAnswers()) {
        isFirstIncarnation = false;
        roundOpen = false;
        bound = findBestLogEnd(listMembers());
        clearMarkIfCaughtUp();
      } else if (roundOpen) {
        // A node that has answered may since have learned that an awaited one was removed.
        sendRequests();
        completeRoundIfAnswered();
      } else if (state.leaderId == NodeInfo.NO_NODE) {
        // The bound may have come from a replica that has since lost its own disk.
        startRound();
      }
    } else if (roundOpen && elapsedTicks % state.options.retryTicks() == 0) {
      listAwaitedNodes().forEach(this::sendRequest);
    }
  }

  void onRequest(int nodeId, RecoveryRequest request) {
    state.mergeIncarnations(Incarnations.of(nodeId, request.incarnation()));
    state.sendAfterSync(nodeId, createAnswer(request.nonce()));
  }

  /**
   * Asks a node that has sent something. It may have been created after the first request, or be
   * the only way to the group when the whole placement consists of empty replicas.
   */
  void onContact(int nodeId) {
    check.onContact(nodeId);
    if (roundOpen && !answers.containsKey(nodeId) && contactedNodes.add(nodeId)) {
      sendRequest(nodeId);
    }
  }

  /**
   * Returns true if the group has committed an epoch that this log lacks. The disk may have been
   * replaced at that time, and so hold entries as committed that the epoch has overwritten.
   */
  boolean showsMissedEpoch(RecoveryResponse response) {
    return roundOpen
        && response.nonce() == nonce
        && (state.unproven || state.dataLost)
        && state.log.getLastIndex() > 0
        && response.committed().epoch() > state.membership.getLatest().epoch();
  }

  void onResponse(int nodeId, RecoveryResponse response) {
    check.onResponse(nodeId, response);
    if (!roundOpen || response.nonce() != nonce) {
      return;
    }
    Set<Integer> requestedNodes = listKnownNodes();
    answers.put(nodeId, response);
    for (int knownNodeId : listKnownNodes()) {
      if (!requestedNodes.contains(knownNodeId)) {
        sendRequest(knownNodeId);
      }
    }
    completeRoundIfAnswered();
  }

  /** Clears the mark once the fsynced log has reached the bound. */
  void clearMarkIfCaughtUp() {
    if (state.recovering
        && state.durableIndex >= state.log.getStartIndex()
        && reachesBound(state.getPosition(state.durableIndex))) {
      clearMark();
    }
  }

  void clearMark() {
    state.recovering = false;
    state.dataLost = false;
    state.unproven = false;
    state.saveHardState();
    roundOpen = false;
    answers.clear();
  }

  List<Integer> listAwaitedNodes() {
    if (!roundOpen) {
      return List.of();
    }
    Set<Integer> members = listMembers();
    if (members.isEmpty()) {
      members = new TreeSet<>(state.placement.voters());
    }
    List<Integer> silentNodes = members.stream().filter(this::isAwaited).toList();
    return silentNodes.isEmpty() ? listMajorityWithLostData() : silentNodes;
  }

  /** A lost node is skipped only once no other member can lead without starting a new epoch. */
  private boolean isAwaited(int nodeId) {
    return nodeId != state.selfId
        && !answers.containsKey(nodeId)
        && !hasDeparted(nodeId)
        && !(state.context.getLostNodes().contains(nodeId)
            && answers.values().stream().allMatch(answer -> answer.lostNodes().contains(nodeId)));
  }

  /** A learner that was cut off until its removal has no tombstone, and would never answer. */
  private boolean hasDeparted(int nodeId) {
    List<Configuration> memberships =
        listConfigurations().stream()
            .filter(configuration -> configuration.isMember(nodeId))
            .toList();
    return !memberships.isEmpty()
        && memberships.stream()
            .allMatch(configuration -> state.membership.hasDeparted(configuration, nodeId));
  }

  private void completeRoundIfAnswered() {
    Set<Integer> members = listMembers();
    if (members.isEmpty()
        || members.stream().anyMatch(this::isAwaited)
        || needsNewerPlacement(members)
        || !listMajorityWithLostData().isEmpty()) {
      return;
    }
    if (needsIncarnation && !isFirstIncarnation) {
      startIncarnation();
      startRound();
      return;
    }
    if (bound == null && hasMajorityOfPossibleBackups()) {
      state.setAwaitsHistory(true);
    }
    TermAndIndex bestLogEnd = findBestLogEnd(members);
    long highestTerm =
        answers.values().stream().mapToLong(RecoveryResponse::term).reduce(state.term, Math::max);
    if (bound == null || highestTerm > state.term) {
      state.term = highestTerm;
      state.votedFor = HardState.UNKNOWN_VOTE;
      state.saveHardState();
    }
    if (!Collections.disjoint(members, state.context.getLostNodes())) {
      listConfigurations()
          .forEach(
              configuration -> incompleteEpoch = Math.max(incompleteEpoch, configuration.epoch()));
    }
    bound = bestLogEnd;
    isFirstIncarnation = false;
    needsIncarnation = false;
    lostNodesChecked = true;
    roundOpen = false;
    clearMarkIfCaughtUp();
  }

  private TermAndIndex findBestLogEnd(Set<Integer> members) {
    TermAndIndex bestLogEnd = TermAndIndex.EMPTY;
    for (Map.Entry<Integer, RecoveryResponse> answer : answers.entrySet()) {
      RecoveryResponse response = answer.getValue();
      // The log of a node that cannot be elected would be a bound that no replica reaches.
      if (members.contains(answer.getKey())
          && state.membership.listEffectiveVoters(response.latest()).contains(answer.getKey())
          && response.logEnd().isAtLeast(bestLogEnd)) {
        bestLogEnd = response.logEnd();
      }
    }
    return bestLogEnd;
  }

  /** Applies to a replica that has forgotten nothing. A group with a loss needs the whole round. */
  private boolean canJoinWithoutAllAnswers() {
    Set<Integer> members = listMembers();
    return members.contains(state.selfId)
        && Collections.disjoint(members, state.context.getLostNodes())
        && members.stream().noneMatch(this::hasLostData);
  }

  /**
   * Returns the voters that have lost data, if they form a majority. An entry may then be gone from
   * every disk that held it, and only declaring one of them lost, which starts an epoch, goes on.
   */
  private List<Integer> listMajorityWithLostData() {
    return findMajority(this::hasLostData);
  }

  /** An entry may then be gone from all logs, and only history can show that. */
  private boolean hasMajorityOfPossibleBackups() {
    return !findMajority(
            nodeId -> {
              RecoveryResponse answer =
                  nodeId == state.selfId ? createAnswer(nonce) : answers.get(nodeId);
              return answer != null && (answer.mayBeBackup() || answer.dataLost());
            })
        .isEmpty();
  }

  /** Returns the voters that meet {@code condition}, if they are a majority of a configuration. */
  private List<Integer> findMajority(Predicate<Integer> condition) {
    for (Configuration configuration : listConfigurations()) {
      List<Integer> voters = configuration.voters().stream().filter(condition).toList();
      if (voters.size() > configuration.voters().size() / 2) {
        return voters;
      }
    }
    return List.of();
  }

  private boolean hasLostData(int nodeId) {
    RecoveryResponse answer = answers.get(nodeId);
    return nodeId == state.selfId ? state.dataLost : answer != null && answer.dataLost();
  }

  /**
   * Returns the nodes that must answer. A successor of a configuration is always known to another
   * of its members, unless that member is lost or re-created or there is none; the placement then
   * names them.
   */
  private Set<Integer> listMembers() {
    Set<Integer> members = new TreeSet<>();
    listConfigurations().forEach(configuration -> members.addAll(configuration.listMembers()));
    if (members.size() == 1
        || !Collections.disjoint(members, state.context.getLostNodes())
        || findRequiredPlacementVersion() > 0) {
      members.addAll(state.placement.voters());
      members.addAll(state.placement.leaving());
    }
    members.addAll(members.isEmpty() ? List.of() : state.membership.getSurvivors());
    return members;
  }

  /**
   * Returns the version of the placement that must name the group's hosts, or 0 if the known
   * configurations do. A member that was removed and added again has forgotten their successors,
   * but the placement that added it is newer than they are.
   */
  private long findRequiredPlacementVersion() {
    long recreatedVersion = 0;
    long knownVersion = 0;
    for (Configuration configuration : listConfigurations()) {
      knownVersion = Math.max(knownVersion, configuration.placementVersion());
      for (int nodeId : configuration.listMembers()) {
        RecoveryResponse answer = answers.get(nodeId);
        if (nodeId == state.selfId) {
          recreatedVersion = Math.max(recreatedVersion, getRecreatedVersion());
        } else if (answer != null) {
          recreatedVersion = Math.max(recreatedVersion, answer.recreatedVersion());
        }
      }
    }
    return recreatedVersion > knownVersion ? recreatedVersion : 0;
  }

  private long getRecreatedVersion() {
    return state.recovering && !(state.unproven && hasConfiguration())
        ? state.placement.version()
        : 0;
  }

  /** A sole member has only its placement to go by, and an old disk has an old placement too. */
  private boolean needsNewerPlacement(Set<Integer> members) {
    return state.placement.version() < findRequiredPlacementVersion()
        || (members.size() == 1 && state.unproven && !state.context.isPlacementCurrent());
  }

  /** Returns the newest committed configuration and every later one. */
  private List<Configuration> listConfigurations() {
    List<RecoveryResponse> reports = new ArrayList<>(answers.values());
    reports.add(createAnswer(nonce));
    long committedIndex =
        reports.stream().mapToLong(report -> report.committed().index()).max().orElseThrow();
    return reports.stream()
        .flatMap(report -> Stream.of(report.committed(), report.latest()))
        .filter(configuration -> configuration.index() >= committedIndex)
        .toList();
  }

  /** The placement names nodes to ask even if no configuration is known, or only an old one. */
  private Set<Integer> listKnownNodes() {
    Set<Integer> nodeIds = listMembers();
    nodeIds.addAll(state.placement.voters());
    nodeIds.addAll(state.membership.getSurvivors());
    nodeIds.addAll(contactedNodes);
    return nodeIds;
  }

  private void sendRequests() {
    listKnownNodes().forEach(this::sendRequest);
  }

  private void sendRequest(int nodeId) {
    if (nodeId == state.selfId) {
      return;
    }
    var request = new RecoveryRequest(state.term, nonce, bound == null, startedIncarnation);
    if (startedIncarnation == 0) {
      state.send(nodeId, request);
    } else {
      // After a crash, the peer's record would otherwise expose this very disk as an old one.
      state.sendAfterSync(nodeId, request);
    }
  }

  private RecoveryResponse createAnswer(long requestNonce) {
    return new RecoveryResponse(
        state.term,
        requestNonce,
        state.getLogEnd(),
        state.dataLost,
        state.membership.getCommitted(state.commitIndex),
        state.membership.getLatest(),
        state.context.getLostNodes().stream().sorted().toList(),
        getRecreatedVersion(),
        state.incarnations,
        canParticipate() && !check.isOpen(),
        state.unproven || state.awaitsHistory);
  }
}
