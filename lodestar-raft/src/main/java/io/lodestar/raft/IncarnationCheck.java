package io.lodestar.raft;

import io.lodestar.raft.Message.RecoveryRequest;
import io.lodestar.raft.Message.RecoveryResponse;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps a replica with a proven disk from taking part until a peer has reported its {@link
 * Incarnations}. The proof holds only for this machine, and a copy of the disk may have run on
 * another. Every quorum of several nodes includes a peer, so the check costs no availability.
 */
final class IncarnationCheck {
  private final ReplicaState state;
  private final Set<Integer> answeredNodes = new TreeSet<>();
  private final Set<Integer> contactedNodes = new TreeSet<>();
  private long nonce;
  private int elapsedTicks;

  /** True until the answers have shown every incarnation that the group knows. */
  private boolean open;

  private boolean passed = true;

  IncarnationCheck(ReplicaState state) {
    this.state = state;
  }

  void start() {
    nonce = state.context.getRandom().nextLong();
    open = true;
    passed = false;
    closeIfAllAnswered();
    sendRequests();
  }

  /** Ends the check, because a recovery round asks all members. */
  void cancel() {
    open = false;
    passed = true;
  }

  boolean isPassed() {
    return passed;
  }

  boolean isOpen() {
    return open;
  }

  void tick() {
    if (!open || ++elapsedTicks % state.options.retryTicks() != 0) {
      return;
    }
    contactedNodes.clear();
    if (!passed) {
      closeIfAllAnswered();
      // The peers that answered have restarted too, and those that could know more are down.
      passed |=
          state.membership.getVoters().stream().filter(this::hasAnswered).count()
              >= state.membership.getQuorumSize();
      sendRequests();
    }
  }

  /** Asks a node that has sent something. It was down, or is a member that this log lacks. */
  void onContact(int nodeId) {
    if (open && contactedNodes.add(nodeId)) {
      sendRequest(nodeId);
    }
  }

  void onResponse(int nodeId, RecoveryResponse response) {
    if (open && response.nonce() == nonce) {
      answeredNodes.add(nodeId);
      if (response.knowsIncarnations()) {
        cancel();
      } else {
        closeIfAllAnswered();
      }
    }
  }

  private void closeIfAllAnswered() {
    if (listMembers().stream().allMatch(this::hasAnswered)) {
      cancel();
    }
  }

  private void sendRequests() {
    listMembers().forEach(this::sendRequest);
  }

  private List<Integer> listMembers() {
    return state.membership.removeLostNodes(state.membership.getLatest().listMembers());
  }

  private boolean hasAnswered(int nodeId) {
    return nodeId == state.selfId || answeredNodes.contains(nodeId);
  }

  private void sendRequest(int nodeId) {
    if (open && !hasAnswered(nodeId)) {
      state.send(
          nodeId,
          new RecoveryRequest(state.term, nonce, /* firstRound= */ false, /* incarnation= */ 0));
    }
  }
}
