package io.lodestar.server.frontend;

import io.lodestar.core.protocol.ConfirmationAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The open confirmation links of other nodes to any network thread of this one. Thread-safe. */
final class ResponderRegistry {
  private record LeaderThread(int nodeId, long threadIndex) {}

  private final Map<LeaderThread, ConfirmationResponder> responders = new ConcurrentHashMap<>();

  void addResponder(int nodeId, long threadIndex, ConfirmationResponder responder) {
    responders.put(new LeaderThread(nodeId, threadIndex), responder);
  }

  void removeResponder(ConfirmationResponder responder) {
    responders.values().remove(responder);
  }

  /** Returns null if the leader's thread has no link. It then expects no terms. */
  @Nullable ConfirmationResponder findResponder(ConfirmationAddress leader) {
    return responders.get(new LeaderThread(leader.nodeId(), leader.threadIndex()));
  }
}
